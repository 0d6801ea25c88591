package localnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

// The files that localnet adds to a node's directory.
const (
	// LogFile receives the standard error of every run of the node.
	LogFile = "node.log"

	// pidFile holds the process ID. The process inherits an exclusive lock on
	// it, which the kernel releases at exit, so a reused ID is never signalled.
	pidFile = "node.pid"
	// pausedFile exists while the process is stopped by SIGSTOP.
	pausedFile      = "paused"
	backupDirectory = "backup"
)

// logTailBytes bounds the log excerpt in the error about a process that exited.
const logTailBytes = 1024

// ErrNotRunning reports that a node has no live process.
var ErrNotRunning = errors.New("process is not running")

// Node is one process of a local network. Its Directory is absolute.
type Node struct {
	testnet.Node
}

// GetPath returns the path of a file in the node's directory, such as LogFile or testnet.TraceFile.
func (n Node) GetPath(name string) string {
	return filepath.Join(n.Directory, name)
}

// Admin returns a client of the node's admin listener.
func (n Node) Admin() admin.Client {
	return admin.Client{Address: n.Addresses.Admin}
}

// IsRunning reports whether the node has a live process, which may be paused.
func (n Node) IsRunning() bool {
	file, err := os.Open(n.GetPath(pidFile))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// FindProcessID returns the ID of the node's process, or ErrNotRunning.
func (n Node) FindProcessID(ctx context.Context) (processID int, err error) {
	// The file is empty between the lock and the end of a concurrent start.
	err = async.PollUntil(ctx, processPollInterval, func() (bool, error) {
		if !n.IsRunning() {
			return false, ErrNotRunning
		}
		text, err := os.ReadFile(n.GetPath(pidFile))
		if err != nil || len(text) == 0 {
			return false, err
		}
		processID, err = strconv.Atoi(string(text))
		return processID > 0, err
	})
	return processID, err
}

func (n Node) isPaused() bool {
	_, err := os.Stat(n.GetPath(pausedFile))
	return err == nil
}

// sendSignal signals the node's process, if it has one.
func (n Node) sendSignal(ctx context.Context, signal syscall.Signal) error {
	processID, err := n.FindProcessID(ctx)
	if err == nil {
		err = syscall.Kill(processID, signal)
	}
	if errors.Is(err, ErrNotRunning) || errors.Is(err, syscall.ESRCH) {
		return nil
	}
	return err
}

func (n Node) waitForExit(ctx context.Context) error {
	return async.PollUntil(ctx, processPollInterval, func() (bool, error) { return !n.IsRunning(), nil })
}

// describeExit returns ErrNotRunning with the last lines of the node's log.
func (n Node) describeExit() error {
	var tail []byte
	if file, err := os.Open(n.GetPath(LogFile)); err == nil {
		defer file.Close()
		_, seekErr := file.Seek(-logTailBytes, io.SeekEnd)
		tail, _ = io.ReadAll(file) // The excerpt is optional.
		if seekErr == nil {
			_, tail, _ = bytes.Cut(tail, []byte("\n"))
		}
	}
	return fmt.Errorf("%w; %s ends with:\n%s", ErrNotRunning, n.GetPath(LogFile), bytes.TrimSpace(tail))
}

// startProcess starts the process of node, unless it is running.
func (n *Network) startProcess(ctx context.Context, node Node) error {
	lock, err := os.OpenFile(node.GetPath(pidFile), os.O_RDWR|os.O_CREATE, config.PublicFileMode)
	if err != nil {
		return err
	}
	defer lock.Close()
	// A concurrent IsRunning call holds a shared lock for a moment.
	var isLocked bool
	err = async.PollUntil(ctx, processPollInterval, func() (bool, error) {
		err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return node.IsRunning(), nil
		}
		isLocked = err == nil
		return true, err
	})
	if !isLocked {
		return err
	}
	if err := errors.Join(lock.Truncate(0), os.RemoveAll(node.GetPath(pausedFile))); err != nil {
		return err
	}
	log, err := os.OpenFile(node.GetPath(LogFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, config.PublicFileMode)
	if err != nil {
		return err
	}
	defer log.Close()

	command := exec.Command(n.launcher.Executable, "node", "--config", node.GetPath(testnet.ConfigFile))
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(cmp.Or(n.launcher.CoreCount, n.manifest.Load().CoresPerNode)))
	command.Stdout, command.Stderr = log, log
	command.ExtraFiles = []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !n.launcher.Detach {
		// command holds the write end of the pipe until Wait returns or this process exits.
		if _, err := command.StdinPipe(); err != nil {
			return err
		}
		command.Args = append(command.Args, "--exit-on-stdin-close")
	}
	if err := command.Start(); err != nil {
		return err
	}
	// This goroutine reaps the child and ends with it. The log has the cause of an exit.
	go func() { _ = command.Wait() }()
	if _, err := lock.WriteString(strconv.Itoa(command.Process.Pid)); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// The files that Supervise adds to a node's directory.
const (
	LogFile       = "node.log"
	ProcessIDFile = "node.pid"
)

const (
	// The delay before a restart doubles while a node exits within maxRestartDelay.
	minRestartDelay = 500 * time.Millisecond
	maxRestartDelay = 30 * time.Second
	stopTimeout     = 10 * time.Second
)

// Supervise runs the nodes that the layout in directory assigns to host, and
// restarts each one that exits or fails to start, until ctx ends. On a test network it also serves
// the requests of a Controller.
func Supervise(ctx context.Context, executable, directory, host string, logger *slog.Logger) error {
	layout, err := readLayout(directory)
	if err != nil {
		return err
	}
	processes := map[string]*nodeProcess{}
	for _, node := range layout {
		if strings.EqualFold(getHost(node), host) {
			processes[node.String()] = &nodeProcess{
				executable: executable, directory: filepath.Join(directory, node.Directory),
				logger: logger.With("node", node.String()), requests: make(chan stateRequest),
			}
		}
	}
	if len(processes) == 0 {
		return fmt.Errorf("%s assigns no node to host %q; name this machine with --host", LayoutFile, host)
	}
	controller, err := OpenController(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if controller != nil {
		if err := createTestStores(processes); err != nil {
			return err
		}
		server, err := newControlServer(controller, strings.ToLower(host), processes)
		if err != nil {
			return err
		}
		group.Go(func() error { return server.serveRequests(ctx) })
	}
	for _, process := range processes {
		group.Go(func() error { return process.superviseNode(ctx) })
	}
	return group.Wait()
}

// createTestStores creates the directory stores of a test network's archives on this host.
func createTestStores(processes map[string]*nodeProcess) error {
	for _, process := range processes {
		configuration, err := config.LoadNode(filepath.Join(process.directory, testnet.ConfigFile))
		if err == nil && configuration.Archive {
			err = historystore.CreateTestDirectories(configuration.History.StoreURLs...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nodeProcess is one supervised node.
type nodeProcess struct {
	executable, directory string
	logger                *slog.Logger
	requests              chan stateRequest
	// processID is 0 while no process runs.
	processID atomic.Int64
}

// stateRequest starts a node, or kills it and suspends its restarts.
type stateRequest struct {
	// signal, if set, is sent to the running process, and replaces the other fields.
	signal    os.Signal
	shouldRun bool
	// afterKill, if set, runs while the node has no process.
	afterKill func() error
	result    chan error
}

// requestState returns once the supervisor has applied request.
func (p *nodeProcess) requestState(ctx context.Context, request stateRequest) error {
	request.result = make(chan error, 1)
	select {
	case p.requests <- request:
		return <-request.result
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *nodeProcess) superviseNode(ctx context.Context) error {
	var run *nodeRun
	defer func() { p.waitForExit(run) }()
	restartTimer, delay := time.NewTimer(0), minRestartDelay
	scheduleRestart := func() {
		restartTimer.Reset(delay)
		run, delay = nil, min(2*delay, maxRestartDelay)
	}
	for {
		var exited <-chan struct{}
		if run != nil {
			exited = run.exited
		}
		var err error
		select {
		case <-ctx.Done():
			return nil
		case <-restartTimer.C:
			if run, err = p.startNode(ctx); err != nil && ctx.Err() == nil {
				p.logger.Error("the start failed, and is repeated", "delay", delay, "error", err)
				scheduleRestart()
			}
		case <-exited:
			p.waitForExit(run)
			if time.Since(run.startTime) > maxRestartDelay {
				delay = minRestartDelay
			}
			scheduleRestart()
		case request := <-p.requests:
			if request.signal != nil {
				request.result <- run.sendSignal(request.signal)
				continue
			}
			restartTimer.Stop()
			run, err = p.applyRequest(ctx, run, request)
			request.result <- err
		}
	}
}

// applyRequest returns the node's process after request, or nil.
func (p *nodeProcess) applyRequest(ctx context.Context, run *nodeRun, request stateRequest) (*nodeRun, error) {
	switch {
	case request.shouldRun && run == nil:
		return p.startNode(ctx)
	case request.shouldRun:
		return run, nil
	case run != nil:
		if err := run.process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return run, err
		}
		p.waitForExit(run)
	}
	if request.afterKill != nil {
		return nil, request.afterKill()
	}
	return nil, nil
}

// nodeRun is one process of a node. exitErr is set before exited is closed.
type nodeRun struct {
	process   *os.Process
	startTime time.Time
	exited    chan struct{}
	exitErr   error
}

// sendSignal accepts a nil receiver.
func (r *nodeRun) sendSignal(signal os.Signal) error {
	if r == nil {
		return errors.New("the node is not running")
	}
	return r.process.Signal(signal)
}

func (p *nodeProcess) waitForExit(run *nodeRun) {
	if run != nil {
		<-run.exited
		p.processID.Store(0)
		p.logger.Warn("exited", "error", run.exitErr, "log", filepath.Join(p.directory, LogFile))
	}
}

// startNode holds the node's standard input open, so that the node exits if the supervisor is killed.
func (p *nodeProcess) startNode(ctx context.Context) (*nodeRun, error) {
	p.logger.Info("starting")
	log, err := os.OpenFile(filepath.Join(p.directory, LogFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, config.PublicFileMode)
	if err != nil {
		return nil, err
	}
	// Only the node writes to the log, through its own descriptor.
	defer log.Close()
	command := exec.CommandContext(ctx, p.executable, "node", "--config", filepath.Join(p.directory, testnet.ConfigFile), "--exit-on-stdin-close")
	command.Stderr, command.WaitDelay = log, stopTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p.processID.Store(int64(command.Process.Pid))
	writeErr := os.WriteFile(filepath.Join(p.directory, ProcessIDFile), []byte(strconv.Itoa(command.Process.Pid)+"\n"), config.PublicFileMode)
	run := &nodeRun{process: command.Process, startTime: time.Now(), exited: make(chan struct{})}
	go func() {
		run.exitErr = errors.Join(writeErr, command.Wait())
		close(run.exited)
	}()
	return run, nil
}

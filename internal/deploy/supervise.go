package deploy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/config"
	"github.com/corvane-pay/cairn/internal/testnet"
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
// restarts each one that exits, until ctx ends.
func Supervise(ctx context.Context, executable, directory, host string, logger *slog.Logger) error {
	var nodes []testnet.Node
	if err := config.ReadJSON(filepath.Join(directory, LayoutFile), &nodes); err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(node testnet.Node) bool { return !strings.EqualFold(getHost(node), host) })
	if len(nodes) == 0 {
		return fmt.Errorf("%s assigns no node to host %q; name this machine with --host", LayoutFile, host)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error {
			return superviseNode(ctx, executable, filepath.Join(directory, node.Directory), logger.With("node", node.String()))
		})
	}
	return group.Wait()
}

func superviseNode(ctx context.Context, executable, directory string, logger *slog.Logger) error {
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		start := time.Now()
		logger.Info("starting")
		err := runNode(ctx, executable, directory)
		if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited && ctx.Err() == nil {
			return fmt.Errorf("start the node in %s: %w", directory, err)
		}
		if time.Since(start) > maxRestartDelay {
			delay = minRestartDelay
		}
		logger.Warn("exited", "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
	}
}

// runNode holds the node's standard input open, so that the node exits if the supervisor is killed.
func runNode(ctx context.Context, executable, directory string) (err error) {
	log, err := os.OpenFile(filepath.Join(directory, LogFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, config.PublicFileMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	command := exec.CommandContext(ctx, executable, "node", "--config", filepath.Join(directory, testnet.ConfigFile), "--exit-on-stdin-close")
	command.Stderr, command.WaitDelay = log, stopTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	err = os.WriteFile(filepath.Join(directory, ProcessIDFile), []byte(strconv.Itoa(command.Process.Pid)+"\n"), config.PublicFileMode)
	return errors.Join(err, command.Wait())
}

package localnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

// Start starts those of nodes that are not running. It does not wait for readiness.
func (n *Network) Start(ctx context.Context, nodes []Node) error {
	return applyToNodes(nodes, func(node Node) error { return n.startProcess(ctx, node) })
}

// Kill sends SIGKILL to all nodes at once and waits for them to exit.
func (n *Network) Kill(ctx context.Context, nodes []Node) error {
	return stopProcesses(ctx, nodes, syscall.SIGKILL)
}

// Terminate sends SIGTERM to nodes, and kills those that do not exit in time.
func (n *Network) Terminate(ctx context.Context, nodes []Node) error {
	shutdownContext, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	if stopProcesses(shutdownContext, nodes, syscall.SIGTERM, syscall.SIGCONT) == nil {
		return nil
	}
	return n.Kill(ctx, nodes)
}

func stopProcesses(ctx context.Context, nodes []Node, signals ...syscall.Signal) error {
	for _, signal := range signals {
		if err := applyToNodes(nodes, func(node Node) error { return node.sendSignal(ctx, signal) }); err != nil {
			return err
		}
	}
	return applyToNodes(nodes, func(node Node) error { return node.waitForExit(ctx) })
}

// Pause sends SIGSTOP to nodes.
func (n *Network) Pause(ctx context.Context, nodes []Node) error {
	return applyToNodes(nodes, func(node Node) error {
		if err := os.WriteFile(node.GetPath(pausedFile), nil, config.PublicFileMode); err != nil {
			return err
		}
		return node.sendSignal(ctx, syscall.SIGSTOP)
	})
}

// Resume sends SIGCONT to nodes, and applies the faults that changed during the pause.
func (n *Network) Resume(ctx context.Context, nodes []Node) error {
	err := applyToNodes(nodes, func(node Node) error {
		return errors.Join(node.sendSignal(ctx, syscall.SIGCONT), os.RemoveAll(node.GetPath(pausedFile)))
	})
	if err != nil {
		return err
	}
	return n.UpdateFaults(ctx, nodes, func(*fault.Settings) {})
}

// Wipe kills all nodes at once, deletes their data and starts them.
func (n *Network) Wipe(ctx context.Context, nodes []Node) error {
	if err := n.EraseData(ctx, nodes); err != nil {
		return err
	}
	return n.Start(ctx, nodes)
}

// EraseData kills all nodes at once and deletes their data. They stay stopped.
func (n *Network) EraseData(ctx context.Context, nodes []Node) error {
	if err := n.Kill(ctx, nodes); err != nil {
		return err
	}
	return applyToNodes(nodes, func(node Node) error { return testnet.ClearDirectory(node.GetPath(testnet.DataDirectory)) })
}

// BackUp copies the data directories of nodes aside for RollBack. Each process is
// paused during its copy, so the backup is what a crash would have left.
func (n *Network) BackUp(ctx context.Context, nodes []Node) error {
	return applyToNodes(nodes, func(node Node) error {
		if node.isPaused() {
			return node.copyDataToBackup()
		}
		if err := node.sendSignal(ctx, syscall.SIGSTOP); err != nil {
			return err
		}
		return errors.Join(node.copyDataToBackup(), node.sendSignal(ctx, syscall.SIGCONT))
	})
}

// RollBack kills nodes, replaces their data with the last backup and starts them.
func (n *Network) RollBack(ctx context.Context, nodes []Node) error {
	for _, node := range nodes {
		if _, err := os.Stat(node.GetPath(backupDirectory)); err != nil {
			return fmt.Errorf("%s has no backup: %w", node, err)
		}
	}
	if err := n.EraseData(ctx, nodes); err != nil {
		return err
	}
	err := applyToNodes(nodes, func(node Node) error {
		return os.CopyFS(node.GetPath(testnet.DataDirectory), os.DirFS(node.GetPath(backupDirectory)))
	})
	if err != nil {
		return err
	}
	return n.Start(ctx, nodes)
}

// copyDataToBackup replaces the previous backup once the new copy is complete.
func (n Node) copyDataToBackup() error {
	backup := n.GetPath(backupDirectory)
	partial := backup + ".partial"
	copyData := func() error {
		return errors.Join(os.RemoveAll(partial), os.CopyFS(partial, os.DirFS(n.GetPath(testnet.DataDirectory))))
	}
	err := copyData()
	if errors.Is(err, fs.ErrNotExist) {
		// SIGSTOP does not interrupt a deletion that is in progress.
		err = copyData()
	}
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(backup), os.Rename(partial, backup))
}

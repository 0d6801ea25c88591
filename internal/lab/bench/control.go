package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// nodeController acts on the process and the disk of a node. deploy.Controller documents the methods.
type nodeController interface {
	Kill(ctx context.Context, node netdir.Node) error
	EraseData(ctx context.Context, node netdir.Node) error
	Start(ctx context.Context, node netdir.Node) error
	Pause(ctx context.Context, node netdir.Node) error
	Resume(ctx context.Context, node netdir.Node) error
	MeasureUsage(ctx context.Context, node netdir.Node) (deploy.Usage, error)
	MeasurePlainCopy(ctx context.Context, node netdir.Node, byteCount int64) (time.Duration, error)
	CaptureProfiles(ctx context.Context, node netdir.Node) (map[string][]byte, error)
}

// localController is the nodeController of a network on this machine.
type localController struct{ network *localnet.Network }

func (c localController) Kill(ctx context.Context, node netdir.Node) error {
	return c.network.Kill(ctx, c.selectNode(node))
}

func (c localController) EraseData(ctx context.Context, node netdir.Node) error {
	return c.network.EraseData(ctx, c.selectNode(node))
}

func (c localController) Start(ctx context.Context, node netdir.Node) error {
	return c.network.Start(ctx, c.selectNode(node))
}

func (c localController) Pause(ctx context.Context, node netdir.Node) error {
	return c.network.Pause(ctx, c.selectNode(node))
}

func (c localController) Resume(ctx context.Context, node netdir.Node) error {
	return c.network.Resume(ctx, c.selectNode(node))
}

func (c localController) MeasureUsage(ctx context.Context, node netdir.Node) (usage deploy.Usage, _ error) {
	for _, local := range c.selectNode(node) {
		if processID, err := local.FindProcessID(ctx); err == nil {
			usage = deploy.MeasureUsage(processID)
		}
	}
	return usage, nil
}

// MeasurePlainCopy copies from memory, so no copy to that disk is faster.
func (c localController) MeasurePlainCopy(_ context.Context, _ netdir.Node, byteCount int64) (time.Duration, error) {
	return deploy.MeasurePlainCopy(c.network.Path, func(output io.Writer) error { return deploy.WriteRandomBytes(output, byteCount) })
}

func (c localController) CaptureProfiles(ctx context.Context, node netdir.Node) (map[string][]byte, error) {
	selected := c.selectNode(node)
	if len(selected) == 0 {
		return nil, fmt.Errorf("the local network has no node with the API address %s", node.APIAddress)
	}
	return selected[0].Admin().CaptureProfiles(ctx)
}

func (c localController) selectNode(node netdir.Node) []localnet.Node {
	return slices.DeleteFunc(c.network.ListNodes(), func(local localnet.Node) bool { return local.Addresses.API != node.APIAddress })
}

// applyToNodes calls action for all nodes at once. One failure does not cancel the other calls.
func applyToNodes(ctx context.Context, nodes []netdir.Node, action func(context.Context, netdir.Node) error) error {
	_, err := collectFromNodes(ctx, nodes, func(ctx context.Context, node netdir.Node) (struct{}, error) { return struct{}{}, action(ctx, node) })
	return err
}

// collectFromNodes is applyToNodes for an action with a result.
func collectFromNodes[T any](ctx context.Context, nodes []netdir.Node, action func(context.Context, netdir.Node) (T, error)) ([]T, error) {
	results, errs := make([]T, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			var err error
			if results[index], err = action(ctx, node); err != nil {
				errs[index] = fmt.Errorf("%s at %s: %w", node.Name, node.APIAddress, err)
			}
		})
	}
	group.Wait()
	return results, errors.Join(errs...)
}

// measureUsage returns the total CPU time of nodes and the highest peak memory of
// any one. It omits the nodes that are stopped, unreachable or not controlled.
func (s *Session) measureUsage(ctx context.Context, nodes []netdir.Node) (total deploy.Usage) {
	if s.controller == nil {
		return total
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	usages, err := collectFromNodes(ctx, nodes, s.controller.MeasureUsage)
	if err != nil {
		s.printStep("The CPU time and memory omit %v", err)
	}
	for _, usage := range usages {
		total.CPUSeconds += usage.CPUSeconds
		total.PeakMemoryBytes = max(total.PeakMemoryBytes, usage.PeakMemoryBytes)
	}
	return total
}

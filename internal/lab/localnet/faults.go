package localnet

import (
	"context"
	"errors"
	"io/fs"
	"net/url"
	"slices"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

// UpdateFaults calls change, concurrently, on the fault settings of each node. It
// returns when every running node has applied the result. A stopped or paused
// node applies it when it starts or resumes.
func (n *Network) UpdateFaults(ctx context.Context, nodes []Node, change func(*fault.Settings)) error {
	return applyToNodes(nodes, func(node Node) error {
		lock, err := lockDirectory(node.Directory)
		if err != nil {
			return err
		}
		defer lock.Close()
		settings, err := node.readFaults()
		if err != nil {
			return err
		}
		change(&settings)
		if err := settings.Validate(); err != nil {
			return err
		}
		if err := config.WriteJSON(node.GetPath(testnet.FaultFile), settings, config.PublicFileMode); err != nil {
			return err
		}
		return node.callAdmin(ctx, func(ctx context.Context) error { return node.Admin().SetFaults(ctx, settings) })
	})
}

func (n Node) readFaults() (settings fault.Settings, err error) {
	if err = config.ReadJSON(n.GetPath(testnet.FaultFile), &settings); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return settings, err
}

// callAdmin skips a stopped or paused process, and retries while one is starting.
func (n Node) callAdmin(ctx context.Context, call func(context.Context) error) error {
	return async.PollUntil(ctx, statusPollInterval, func() (bool, error) {
		if !n.IsRunning() || n.isPaused() {
			return true, nil
		}
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		err := call(requestContext)
		if _, isUnreachable := errors.AsType[*url.Error](err); isUnreachable {
			return false, nil
		}
		return true, err
	})
}

// Isolate cuts nodes off, in both directions, from every validator and archive
// that has no node among them. Clients can still reach them.
func (n *Network) Isolate(ctx context.Context, nodes []Node) error {
	others := slices.DeleteFunc(n.ListNodes(), func(other Node) bool {
		return slices.ContainsFunc(nodes, func(node Node) bool { return node.Key == other.Key })
	})
	return n.UpdateFaults(ctx, nodes, func(settings *fault.Settings) {
		for _, other := range others {
			if !slices.Contains(settings.CutPeers, other.Key) {
				settings.CutPeers = append(settings.CutPeers, other.Key)
			}
		}
	})
}

// Reconnect ends the effect of Isolate on nodes.
func (n *Network) Reconnect(ctx context.Context, nodes []Node) error {
	return n.UpdateFaults(ctx, nodes, func(settings *fault.Settings) { settings.CutPeers = nil })
}

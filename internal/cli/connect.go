package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Default values of --timeout.
const (
	readTimeout = 10 * time.Second
	// operationTimeout exceeds the default time to live, so that an operation that
	// cannot execute is reported as expired instead of unknown.
	operationTimeout = 90 * time.Second
)

// connection is a network directory and a client for its network.
type connection struct {
	*client.Client
	directory *netdir.Directory
	command   *cobra.Command
	timeout   time.Duration
}

// applyTimeout returns a context that ends after the value of --timeout.
func (c *connection) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.timeout)
}

// withConnection adds --network, --json and --timeout to command, and makes it call
// run with a connection and a context that ends at the timeout.
func withConnection(command *cobra.Command, defaultTimeout time.Duration,
	run func(ctx context.Context, network *connection, arguments []string) error,
) *cobra.Command {
	path := addNetworkFlag(command)
	addJSONFlag(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait; 0 means no limit")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		network := &connection{command: command, timeout: *timeout}
		ctx, cancel := network.applyTimeout(command.Context())
		defer cancel()
		if network.directory, err = netdir.Open(*path); err != nil {
			return err
		}
		if network.Client, err = netclient.Connect(ctx, network.directory); err != nil {
			return err
		}
		defer network.Close()
		return run(ctx, network, arguments)
	}
	return command
}

// findValidatorKey resolves a name, or an index among the validators of the nodes
// file. It returns nil for the empty string.
func (c *connection) findValidatorKey(nameOrIndex string) (*protocol.PublicKey, error) {
	if nameOrIndex == "" {
		return nil, nil
	}
	var keys []protocol.PublicKey
	for _, node := range c.directory.Nodes {
		if node.Name == nameOrIndex {
			return &node.Key, nil
		}
		if !node.Archive && !slices.Contains(keys, node.Key) {
			keys = append(keys, node.Key)
		}
	}
	if index, err := strconv.Atoi(nameOrIndex); err == nil && index >= 0 && index < len(keys) {
		return &keys[index], nil
	}
	return nil, fmt.Errorf("validator %q is neither a name in %s nor an index from 0 to %d", nameOrIndex, netdir.NodesFile, len(keys)-1)
}

package cli

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/netdir"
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
}

// withConnection adds --network, --json and --timeout to command, and makes it call
// run with a connection and a context that ends at the timeout.
func withConnection(command *cobra.Command, defaultTimeout time.Duration,
	run func(ctx context.Context, network *connection, arguments []string) error,
) *cobra.Command {
	path := addNetworkFlag(command)
	addJSONFlag(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait; 0 means no limit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		if *timeout != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		directory, err := netdir.Open(*path)
		if err != nil {
			return err
		}
		network, err := client.New(ctx, buildClientConfig(directory))
		if err != nil {
			return err
		}
		defer network.Close()
		return run(ctx, &connection{network, directory, command}, arguments)
	}
	return command
}

// buildClientConfig returns the configuration of a verifying client for directory.
func buildClientConfig(directory *netdir.Directory) client.Config {
	config := client.Config{Genesis: directory.Genesis}
	for _, node := range directory.Nodes {
		config.Nodes = append(config.Nodes,
			client.Node{Name: node.Name, Key: node.Key, Address: node.APIAddress, Partitions: node.Partitions, Archive: node.Archive})
	}
	return config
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

// decimalValue is a flag value. pflag's own integers would read "0100" as octal.
type decimalValue uint64

func addDecimalFlag(command *cobra.Command, name, usage string) *decimalValue {
	value := new(decimalValue)
	command.Flags().Var(value, name, usage)
	return value
}

func (d *decimalValue) String() string { return strconv.FormatUint(uint64(*d), 10) }

func (*decimalValue) Type() string { return "uint" }

func (d *decimalValue) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not a whole number from 0 to %d", text, uint64(math.MaxUint64))
	}
	*d = decimalValue(value)
	return nil
}

func parseChainID(text string) (protocol.ChainID, error) {
	var id decimalValue
	if err := id.Set(text); err != nil {
		return 0, fmt.Errorf("chain ID: %w", err)
	}
	return protocol.ChainID(id), nil
}

// messageJSON encodes an API message with its protobuf field names and zero values.
type messageJSON struct{ proto.Message }

func (m messageJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.Message)
}

// formatEnum returns the name of an API enum value in lower case, without prefix.
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

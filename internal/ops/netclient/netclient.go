// Package netclient configures a client from a network directory. It may import
// client and netdir.
package netclient

import (
	"context"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// Connect returns a verifying client for directory. The caller must close it.
func Connect(ctx context.Context, directory *netdir.Directory) (*client.Client, error) {
	return client.New(ctx, BuildConfig(directory))
}

// BuildConfig returns the configuration of a verifying client for directory.
func BuildConfig(directory *netdir.Directory) client.Config {
	config := client.Config{
		Genesis: directory.Genesis, TrustedEpoch: directory.TrustedEpoch, Token: directory.Credentials.Token, TLS: directory.Credentials.TLS,
	}
	for _, node := range directory.Nodes {
		config.Nodes = append(config.Nodes, ConvertNode(node))
	}
	return config
}

// ConvertNode returns the client's description of node.
func ConvertNode(node netdir.Node) client.Node {
	return client.Node{Name: node.Name, Key: node.Key, Address: node.APIAddress, Partitions: node.Partitions, Archive: node.Archive}
}

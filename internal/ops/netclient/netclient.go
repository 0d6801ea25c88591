// Package netclient configures a client from a network directory. It may import
// client and netdir.
package netclient

import (
	"context"
	"fmt"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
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

// ChainReader is the part of *client.Client that FindOwnerKey uses.
type ChainReader interface {
	GetChain(ctx context.Context, id client.ChainID, options client.ReadOptions) (*cairnv1.GetChainResponse, error)
}

// FindOwnerKey returns the key of keyring that owns chain. That is not the newest one if the change to it has failed,
// so it asks network if there are several. If none is the owner, or with the error of that read, it returns the newest.
func FindOwnerKey(ctx context.Context, network ChainReader, keyring *netdir.Keyring, chain client.ChainID) (netdir.PrivateKey, error) {
	keys := keyring.ListOwnerKeys(chain)
	if len(keys) <= 1 {
		return keyring.FindOwnerKey(chain)
	}
	state, err := network.GetChain(ctx, chain, client.ReadOptions{})
	if err != nil {
		return keys[0], fmt.Errorf("find the owner of chain %d: %w", chain, err)
	}
	for _, key := range keys {
		if key.NewSigner().PublicKey().String() == state.Chain.Owner {
			return key, nil
		}
	}
	return keys[0], nil
}

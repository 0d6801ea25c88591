package cli

import (
	"context"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// privateKeyDetector recognizes the private keys that a command has, or whose public keys it knows.
// A script may have put the prefix of a public key before one.
type privateKeyDetector struct {
	privateKeys map[netdir.PrivateKey]bool
	publicKeys  map[protocol.PublicKey]bool
}

// newPrivateKeyDetector covers keyring, the listed nodes, and the keys of the genesis and the latest epoch.
func (c *connection) newPrivateKeyDetector(ctx context.Context, keyring *netdir.Keyring) *privateKeyDetector {
	detector := &privateKeyDetector{privateKeys: keyring.BuildKeySet(), publicKeys: map[protocol.PublicKey]bool{}}
	_, _ = c.SyncEpochs(ctx, 0) // After a failure, the known epoch still counts.
	for _, record := range []*protocol.EpochRecord{&c.Genesis().Committee, c.LatestEpoch()} {
		detector.publicKeys[record.RegistrarKey] = true
		detector.publicKeys[record.ControllerKey] = true
		for _, key := range record.GovernanceKeys {
			detector.publicKeys[key] = true
		}
		for _, member := range record.Members {
			detector.publicKeys[member.Key] = true
		}
	}
	for _, node := range c.ListNodes() {
		detector.publicKeys[node.Key] = true
	}
	return detector
}

// checkPublicKey returns protocol.ErrPrivateKey if the bytes of key are a known private key.
func (d *privateKeyDetector) checkPublicKey(key protocol.PublicKey) error {
	if d.privateKeys[netdir.PrivateKey(key)] || d.publicKeys[protocol.NewSigner(key).PublicKey()] {
		return protocol.ErrPrivateKey
	}
	return nil
}

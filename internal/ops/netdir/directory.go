// Package netdir reads and writes a network directory: the genesis file, the
// node addresses and the keyring with which commands reach a network. It also
// owns the format of key files. It may import apitls, config and protocol.
package netdir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The names of the files in a network directory. Only the first two are required.
const (
	GenesisFile      = "genesis.json"
	NodesFile        = "nodes.toml"
	TrustedEpochFile = "trusted-epoch.json"
	AccountsFile     = "accounts.bin"
	KeyringFile      = "keyring.toml"
	OwnerKeysFile    = "owner-keys.csv"
	// CredentialsFile lists what nodes accept, and TokenFile holds what commands present.
	CredentialsFile = "credentials.toml"
	TokenFile       = "api.token"
)

// Directory is what a client needs from a network directory.
type Directory struct {
	Path    string
	Genesis *protocol.Genesis
	Nodes   []Node
	// TrustedEpoch, if not nil, replaces the genesis committee as the trust root.
	TrustedEpoch *protocol.EpochRecord
	Credentials  apitls.Credentials
}

// Open reads the directory at path, apart from its keys.
func Open(path string) (*Directory, error) {
	genesis, err := ReadGenesis(filepath.Join(path, GenesisFile))
	if err != nil {
		return nil, err
	}
	nodes, err := ReadNodes(filepath.Join(path, NodesFile), genesis.PartitionCount)
	if err != nil {
		return nil, err
	}
	directory := &Directory{Path: path, Genesis: genesis, Nodes: nodes}
	if directory.TrustedEpoch, err = ReadTrustedEpoch(path); err != nil {
		return nil, err
	}
	if directory.Credentials.Token, err = FindToken(path); err != nil {
		return nil, err
	}
	return directory, nil
}

// ReadTrustedEpoch returns the trusted epoch of the network directory at path, or nil if it has none.
func ReadTrustedEpoch(path string) (record *protocol.EpochRecord, err error) {
	if err := config.ReadJSON(filepath.Join(path, TrustedEpochFile), &record); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return record, nil
}

// ReadGenesis reads and validates the genesis file at path.
func ReadGenesis(path string) (*protocol.Genesis, error) {
	var genesis protocol.Genesis
	if err := config.ReadJSON(path, &genesis); err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &genesis, nil
}

// WriteGenesis writes the genesis file at path.
func WriteGenesis(path string, genesis *protocol.Genesis) error {
	return config.WriteJSON(path, genesis, config.PublicFileMode)
}

// LoadTrustRoot returns a genesis and a verifier that starts from it or, unless
// trustedEpochPath is empty, from the epoch record in that file.
func LoadTrustRoot(genesisPath, trustedEpochPath string) (*protocol.Genesis, *protocol.Verifier, error) {
	genesis, err := ReadGenesis(genesisPath)
	if err != nil {
		return nil, nil, err
	}
	var trusted *protocol.EpochRecord
	if trustedEpochPath != "" {
		if err := config.ReadJSON(trustedEpochPath, &trusted); err != nil {
			return nil, nil, fmt.Errorf("read trusted_epoch_file: %w", err)
		}
	}
	verifier, err := protocol.NewVerifier(genesis, protocol.Ed25519, trusted)
	return genesis, verifier, err
}

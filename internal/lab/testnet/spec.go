// Package testnet writes the files of a test network whose keys and accounts all
// derive from one seed: a network directory, and one directory per node. It
// starts no process, so the nodes can run on any machines. It may import netdir,
// config, genesis, loadgen and the packages below them.
package testnet

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// minDefaultPartitions is the default partition count of unsharded validators.
const minDefaultPartitions = 2

// Spec describes a test network. Start from DefaultSpec.
type Spec struct {
	// Seed determines every key and account. Anyone who knows it owns the network.
	Seed uint64

	Validators        int
	NodesPerValidator int
	// Archives is the number of archives. Each is one node.
	Archives int
	// Partitions is the partition count. Zero selects one per node of a
	// validator, and at least two.
	Partitions int

	// Chains are numbered from 0 to Chains-1.
	Chains         int
	InitialBalance protocol.Amount
	RelayChains    []protocol.ChainID
	// DerivesAccounts gives the chains pseudorandom 64-bit IDs, and the accounts file only what derives them.
	// RelayChains then has indexes in ID order.
	DerivesAccounts bool
	// StateBytes is the total size of the records, spread unevenly over the chains.
	StateBytes config.ByteSize
	// HugeChainBytes is the size of the additional records of chain HugeChain.
	HugeChainBytes config.ByteSize
	HugeChain      protocol.ChainID
	// ProtocolVersion is that of genesis, or 0 for protocol.Version.
	ProtocolVersion uint32
	// PastLoad, if positive, adds the state that so much of the default
	// workload leaves at PastRate. That load ends PastLoadOffset after Generate is called.
	PastLoad, PastLoadOffset time.Duration
	PastRate                 float64

	// These are the genesis parameters of the same names. Zero selects the default.
	CheckpointInterval time.Duration
	SavepointInterval  time.Duration
	LeaderTerm         time.Duration
	OperationTTL       time.Duration
	OutcomeRetention   time.Duration
	EpochGrace         time.Duration
	MaxClockSkew       time.Duration
	RecoveryDelay      time.Duration
	// LaunchWindow is how long after Generate the first launch is accepted.
	LaunchWindow time.Duration

	// Config is the template of each node's configuration. Generate sets the
	// paths, the listen addresses, the partitions and the role.
	Config config.Node
}

// DefaultSpec returns four validators and a hundred chains, with fault injection enabled.
func DefaultSpec() Spec {
	template := config.DefaultNode()
	template.MemoryLimit = 1 << 30
	template.Testing.FaultInjection = true
	template.History.ArchiveQuorum = 0
	return Spec{
		Validators:        4,
		NodesPerValidator: 1,
		Chains:            100,
		InitialBalance:    1_000_000,
		PastRate:          3000,
		LaunchWindow:      10 * time.Minute,
		Config:            template,
	}
}

// BuildNodeConfig returns Config. An ArchiveQuorum of 0 becomes the default, or 1 in a network with one archive.
// An ArchiveQuorum of 1 allows a single copy.
func (s *Spec) BuildNodeConfig() config.Node {
	template := s.Config
	if template.History.ArchiveQuorum == 1 && s.Archives > 1 {
		template.History.AllowSingleCopy = true
	}
	if template.History.ArchiveQuorum == 0 {
		template.History.ArchiveQuorum = config.DefaultArchiveQuorum
		if s.Archives == 1 {
			template.History.ArchiveQuorum = 1
		}
	}
	return template
}

// CountNodes returns the number of processes in the network.
func (s *Spec) CountNodes() int {
	return s.Validators*s.NodesPerValidator + s.Archives
}

// CountPartitions returns Partitions or its default.
func (s *Spec) CountPartitions() int {
	if s.Partitions != 0 {
		return s.Partitions
	}
	return max(minDefaultPartitions, s.NodesPerValidator)
}

// Validate reports the first field that is out of range.
func (s *Spec) Validate() error {
	switch {
	case s.Validators < 1 || s.Validators > protocol.MaxMembers:
		return fmt.Errorf("validator count is %d, expected 1 to %d", s.Validators, protocol.MaxMembers)
	case s.CountPartitions() < 1 || s.CountPartitions() > protocol.MaxPartitions:
		return fmt.Errorf("partition count is %d, expected 1 to %d", s.CountPartitions(), protocol.MaxPartitions)
	case s.NodesPerValidator < 1 || s.NodesPerValidator > s.CountPartitions():
		return fmt.Errorf("nodes per validator is %d, expected 1 to the partition count %d",
			s.NodesPerValidator, s.CountPartitions())
	case s.Archives < 0:
		return fmt.Errorf("archive count is %d, expected at least 0", s.Archives)
	case s.Archives == 0 && len(s.Config.History.StoreURLs) > 0:
		return errors.New("a history store needs an archive that writes to it, but the archive count is 0")
	case s.Chains < 1:
		return fmt.Errorf("chain count is %d, expected at least 1", s.Chains)
	case uint64(s.InitialBalance) > math.MaxUint64/uint64(s.Chains):
		return fmt.Errorf("a supply of %d chains with balance %d does not fit in 64 bits", s.Chains, s.InitialBalance)
	case s.GetProtocolVersion() < protocol.Version3 || s.GetProtocolVersion() > protocol.Version4:
		return fmt.Errorf("protocol version is %d, expected %d or %d", s.ProtocolVersion, protocol.Version3, protocol.Version4)
	case s.PastLoad != 0 && (s.PastLoad < time.Second || s.PastLoad > genesis.GetMaxPastDuration(s.GetProtocolVersion())):
		return fmt.Errorf("past load is %s, expected 0 or 1s to %s", s.PastLoad, genesis.GetMaxPastDuration(s.GetProtocolVersion()))
	case s.RecoveryDelay != 0 && (s.RecoveryDelay < time.Millisecond || s.GetProtocolVersion() < protocol.Version4):
		return fmt.Errorf("recovery delay is %s in protocol version %d, expected at least 1ms and version %d",
			s.RecoveryDelay, s.GetProtocolVersion(), protocol.Version4)
	case s.DerivesAccounts && (s.StateBytes > 0 || s.HugeChainBytes > 0):
		return fmt.Errorf("derived accounts have no records, but state bytes is %s and huge chain bytes is %s: set both to 0", s.StateBytes, s.HugeChainBytes)
	case s.DerivesAccounts && (s.Chains > genesis.MaxDerivedAccounts || len(s.RelayChains) > genesis.MaxDerivedRelays):
		return fmt.Errorf("derived accounts have %d chains and %d relays, expected at most %d and %d",
			s.Chains, len(s.RelayChains), genesis.MaxDerivedAccounts, genesis.MaxDerivedRelays)
	case s.DerivesAccounts && s.GetProtocolVersion() < protocol.Version4:
		return fmt.Errorf("derived accounts need protocol version %d, but it is %d", protocol.Version4, s.GetProtocolVersion())
	case s.LaunchWindow <= 0:
		return errors.New("launch window must be positive")
	}
	if s.PastLoad > 0 {
		profile := s.buildPastProfile()
		profile.Duration = time.Second // The limit of a workload's duration does not apply to a past.
		if err := profile.Validate(); err != nil {
			return fmt.Errorf("past load: %w", err)
		}
	}
	for _, address := range s.Config.History.StoreURLs {
		if err := historystore.CheckURL(address); err != nil {
			return err
		}
	}
	for _, chain := range append([]protocol.ChainID{s.HugeChain}, s.RelayChains...) {
		if chain >= protocol.ChainID(s.Chains) {
			return fmt.Errorf("chain %d does not exist, expected 0 to %d", chain, s.Chains-1)
		}
	}
	return new(s.resolveParameters()).Validate()
}

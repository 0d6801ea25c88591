package protocol

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// maxScale is the largest number of decimal digits that an Amount always holds.
const maxScale = 18

// Parameters are the settings that genesis fixes.
type Parameters struct {
	PartitionCount int `json:"partition_count"`
	// OperationTTL is the largest distance between an operation ID's timestamp
	// and the timestamp of the batch that executes it.
	OperationTTL time.Duration `json:"operation_ttl_ns"`
	// OutcomeRetention is the age at which a checkpoint drops an outcome.
	OutcomeRetention time.Duration `json:"outcome_retention_ns"`
	// CheckpointInterval is the time within which leaders checkpoint a changed chain.
	CheckpointInterval time.Duration `json:"checkpoint_interval_ns"`
	// SavepointInterval is the period of the batches from which nodes restore.
	SavepointInterval time.Duration `json:"savepoint_interval_ns"`
	// MaxClockSkew bounds the distance between a proposal's timestamp and a voter's clock.
	MaxClockSkew time.Duration `json:"max_clock_skew_ns"`
	// EpochGrace is how long message proofs of the previous epoch stay valid.
	EpochGrace time.Duration `json:"epoch_grace_ns"`
}

// DefaultParameters returns the production settings.
func DefaultParameters() Parameters {
	return Parameters{
		PartitionCount:     8,
		OperationTTL:       time.Minute,
		OutcomeRetention:   5 * time.Minute,
		CheckpointInterval: 30 * time.Second,
		SavepointInterval:  5 * time.Second,
		MaxClockSkew:       5 * time.Second,
		EpochGrace:         2 * time.Minute,
	}
}

// Validate reports the first parameter that is out of range.
func (p *Parameters) Validate() error {
	switch {
	case p.PartitionCount < 1 || p.PartitionCount > MaxPartitions:
		return fmt.Errorf("partition count is %d, expected 1 to %d", p.PartitionCount, MaxPartitions)
	case min(p.OperationTTL, p.CheckpointInterval, p.SavepointInterval, p.MaxClockSkew, p.EpochGrace) < time.Millisecond:
		return fmt.Errorf("every interval must be at least 1ms: %+v", *p)
	case p.OutcomeRetention <= p.OperationTTL:
		return fmt.Errorf("outcome retention is %s, expected more than the operation TTL of %s", p.OutcomeRetention, p.OperationTTL)
	}
	return nil
}

// Network is the identity and the parameters of one network.
type Network struct {
	ID Hash
	Parameters
}

// IsSavepoint reports whether the batch of header is the first of a savepoint interval, or the last of Version3.
// Partitions are offset from each other, so that a node does not write all its manifests at once.
func (p *Parameters) IsSavepoint(header *Header, parentTimestamp Timestamp) bool {
	interval := p.SavepointInterval.Milliseconds()
	offset := interval * int64(header.Partition) / int64(p.PartitionCount)
	return header.Converts || (int64(header.Timestamp)+offset)/interval > (int64(parentTimestamp)+offset)/interval
}

// PartitionOf returns the partition of chain. Multiplicative hashing spreads
// consecutive and strided IDs evenly.
func (p *Parameters) PartitionOf(chain ChainID) PartitionID {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := uint64(chain) * multiplier
	mixed = (mixed ^ mixed>>32) * multiplier
	return PartitionID(uint32(mixed>>32) % uint32(p.PartitionCount))
}

// Genesis is the trust root of a network. Its hash is the network ID.
type Genesis struct {
	Name     string `json:"name"`
	Currency string `json:"currency"`
	// Scale is the number of decimal digits of an Amount that follow the decimal point.
	Scale      uint8  `json:"scale"`
	Supply     Amount `json:"supply,string"`
	ChainCount uint64 `json:"chain_count"`
	Parameters
	Timestamp Timestamp `json:"timestamp_ms"`
	// LaunchDeadline is the last time at which the network may start from height 0.
	LaunchDeadline Timestamp    `json:"launch_deadline_ms"`
	Committee      EpochRecord  `json:"committee"`
	ManifestRoots  []merkle.Ref `json:"manifest_roots"`
	// StateRoots has an element for each partition from Version4 on, and is otherwise empty.
	StateRoots []StateRoots `json:"state_roots,omitempty"`
}

// StateRoots holds Header.MessagesRoot and Header.StateHash of one partition at height 0.
type StateRoots struct {
	Streams Hash `json:"streams"`
	State   Hash `json:"state"`
}

// Validate reports the fields that are out of range.
func (g *Genesis) Validate() error {
	switch {
	case g.Scale > maxScale:
		return fmt.Errorf("currency scale is %d, expected at most %d", g.Scale, maxScale)
	case g.Committee.Epoch != 0:
		return fmt.Errorf("genesis committee has epoch %d, expected 0", g.Committee.Epoch)
	case g.Committee.IsDraining():
		return fmt.Errorf("genesis committee has a drain timeout of %s, expected none", g.Committee.GetDrainTimeout())
	case g.LaunchDeadline < g.Timestamp:
		return fmt.Errorf("launch deadline %s is before the genesis time %s", g.LaunchDeadline.Time(), g.Timestamp.Time())
	case len(g.ManifestRoots) != g.PartitionCount:
		return fmt.Errorf("genesis has %d manifest roots for %d partitions", len(g.ManifestRoots), g.PartitionCount)
	case g.Committee.HasVersion(Version4) && len(g.StateRoots) != g.PartitionCount,
		!g.Committee.HasVersion(Version4) && len(g.StateRoots) > 0:
		return fmt.Errorf("genesis of protocol version %d has %d state roots for %d partitions",
			g.Committee.ProtocolVersion, len(g.StateRoots), g.PartitionCount)
	case g.Committee.PartitionCount != 0 && g.Committee.PartitionCount != g.PartitionCount:
		return fmt.Errorf("genesis committee has partition count %d, expected %d", g.Committee.PartitionCount, g.PartitionCount)
	}
	return errors.Join(g.Parameters.Validate(), g.Committee.Validate(),
		checkLength("network name", len(g.Name), 1, MaxNameBytes), checkLength("currency", len(g.Currency), 1, MaxNameBytes))
}

// Network computes the network ID and returns it with the parameters.
func (g *Genesis) Network() *Network {
	buffer := append(codec.AppendString(codec.AppendString(nil, g.Name), g.Currency), g.Scale)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, g.Supply), g.ChainCount)
	buffer = codec.AppendCount(buffer, g.PartitionCount)
	for _, interval := range []time.Duration{
		g.OperationTTL, g.OutcomeRetention, g.CheckpointInterval, g.SavepointInterval, g.MaxClockSkew, g.EpochGrace,
	} {
		buffer = codec.AppendInt64(buffer, interval)
	}
	buffer = codec.AppendInt64(codec.AppendInt64(buffer, g.Timestamp), g.LaunchDeadline)
	buffer = codec.AppendList(g.Committee.AppendTo(buffer), g.ManifestRoots)
	for _, roots := range g.StateRoots {
		buffer = append(append(buffer, roots.Streams[:]...), roots.State[:]...)
	}
	return &Network{ID: computeHash(domainGenesis, buffer), Parameters: g.Parameters}
}

// Certificate returns the certificate of batch height 0, which has no votes and no body.
func (g *Genesis) Certificate(partition PartitionID) *Certificate {
	header := Header{
		Network: g.Network().ID, Partition: partition, Timestamp: g.Timestamp,
		ManifestRoot: g.ManifestRoots[partition], ReplayFrom: 1, EpochStart: g.Timestamp,
	}
	if len(g.StateRoots) > 0 {
		header.ProtocolVersion = g.Committee.ProtocolVersion
		header.MessagesRoot, header.StateHash = g.StateRoots[partition].Streams, g.StateRoots[partition].State
	}
	return &Certificate{Phase: PhaseCommit, Header: header}
}

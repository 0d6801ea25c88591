package offline

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Inspection describes a data directory.
type Inspection struct {
	Network    protocol.Hash         `json:"network"`
	Epoch      protocol.Epoch        `json:"epoch"`
	FreeBytes  uint64                `json:"free_bytes"`
	Partitions []PartitionInspection `json:"partitions"`
}

// PartitionInspection describes the log and the savepoints of a partition.
type PartitionInspection struct {
	Partition protocol.PartitionID `json:"partition"`
	// The log is empty if LastBatchHeight is below FirstBatchHeight.
	FirstBatchHeight protocol.BatchHeight `json:"first_batch_height"`
	LastBatchHeight  protocol.BatchHeight `json:"last_batch_height"`
	LogBytes         uint64               `json:"log_bytes"`
	LogDamaged       bool                 `json:"log_damaged"`
	HasVotingState   bool                 `json:"has_voting_state"`
	// RestartHeight is the first batch that the next start needs.
	RestartHeight protocol.BatchHeight  `json:"restart_height"`
	Savepoints    []SavepointInspection `json:"savepoints"`
}

// SavepointInspection describes a savepoint.
type SavepointInspection struct {
	BatchHeight   protocol.BatchHeight `json:"batch_height"`
	Time          time.Time            `json:"time"`
	ChainCount    uint64               `json:"chain_count"`
	UnsavedChains []protocol.ChainID   `json:"unsaved_chains,omitempty"`
}

// InspectData describes the data directory of a stopped node. It writes nothing.
func (n *Node) InspectData() (*Inspection, error) {
	inspection := &Inspection{Network: n.Verifier.Network().ID}
	err := n.readPartitions(func(partitions []storedPartition) error {
		for _, partition := range partitions {
			described, err := partition.describeData()
			if err != nil {
				return err
			}
			inspection.Partitions = append(inspection.Partitions, described)
		}
		usage, err := storage.MeasureUsage(n.Files, n.Config.DataDirectory)
		inspection.Epoch, inspection.FreeBytes = n.Verifier.LatestEpoch().Epoch, usage.AvailBytes
		return err
	})
	return inspection, err
}

func (p *storedPartition) describeData() (result PartitionInspection, err error) {
	result = PartitionInspection{
		Partition: p.id, LogDamaged: p.recovered.Damaged, HasVotingState: p.recovered.VotingState != nil, RestartHeight: p.findFirstReplayedHeight(),
	}
	result.FirstBatchHeight, result.LastBatchHeight = p.log.Bounds()
	for _, savepoint := range versions.ListSavepoints(p.store) {
		described := describeSavepoint(&savepoint.Header)
		for _, unsaved := range savepoint.Unsaved {
			described.UnsavedChains = append(described.UnsavedChains, unsaved.Chain)
		}
		result.Savepoints = append(result.Savepoints, described)
	}
	result.LogBytes, err = p.log.MeasureSize()
	return result, err
}

func describeSavepoint(header *protocol.Header) SavepointInspection {
	return SavepointInspection{BatchHeight: header.Height, Time: header.Timestamp.Time(), ChainCount: header.ManifestRoot.Count}
}

// findRestartHeight returns the first batch that one of the savepoints needs, or 1 if there is none.
func (p *storedPartition) findRestartHeight() protocol.BatchHeight {
	savepoints := versions.ListSavepoints(p.store)
	if len(savepoints) == 0 {
		return 1
	}
	height := savepoints[0].Header.ReplayFrom
	for _, unsaved := range savepoints[len(savepoints)-1].Unsaved {
		if unsaved.ReplayFrom != 0 {
			height = min(height, unsaved.ReplayFrom)
		}
	}
	return height
}

// findFirstReplayedHeight returns the first batch that the next start replays. That start opens
// the latest savepoint, and fetches an unsaved chain from peers if its batches are pruned.
func (p *storedPartition) findFirstReplayedHeight() protocol.BatchHeight {
	savepoints := versions.ListSavepoints(p.store)
	if len(savepoints) == 0 {
		return 1
	}
	latest := savepoints[len(savepoints)-1]
	height := latest.Header.ReplayFrom
	first, _ := p.log.Bounds()
	for _, unsaved := range latest.Unsaved {
		if unsaved.ReplayFrom >= first {
			height = min(height, unsaved.ReplayFrom)
		}
	}
	return height
}

package audit

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// checkpointModel derives a header's replay_from.
type checkpointModel struct {
	// uncoveredCounts counts the chains by their rowModel.uncoveredFrom.
	uncoveredCounts map[protocol.BatchHeight]int
	// replayFrom is at most the lowest key of uncoveredCounts.
	replayFrom protocol.BatchHeight
}

func newCheckpointModel() checkpointModel {
	return checkpointModel{uncoveredCounts: map[protocol.BatchHeight]int{}}
}

// setUncoveredFrom sets row.uncoveredFrom.
func (c *checkpointModel) setUncoveredFrom(row *rowModel, height protocol.BatchHeight) {
	if previous := row.uncoveredFrom; previous != 0 {
		if c.uncoveredCounts[previous]--; c.uncoveredCounts[previous] == 0 {
			delete(c.uncoveredCounts, previous)
		}
	}
	if row.uncoveredFrom = height; height != 0 {
		c.uncoveredCounts[height]++
		c.replayFrom = min(cmp.Or(c.replayFrom, height), height)
	}
}

func (c *checkpointModel) findReplayFrom(height protocol.BatchHeight) protocol.BatchHeight {
	if len(c.uncoveredCounts) == 0 {
		c.replayFrom = height + 1
	}
	for c.replayFrom <= height && c.uncoveredCounts[c.replayFrom] == 0 {
		c.replayFrom++
	}
	return c.replayFrom
}

// applyCheckpoint checks that a checkpoint records exactly the chain's unacknowledged messages,
// of which earlierCount precede block. block must be the latest of chain.
func (m *version4Model) applyCheckpoint(block *v4.Block, chain *chainModel, earlierCount uint64) {
	row := &chain.row
	if block.Checkpoint == v4.NoCheckpoint {
		if row.uncoveredFrom == 0 {
			m.checkpoints.setUncoveredFrom(row, m.header.Height)
		}
		return
	}
	m.checkpoints.setUncoveredFrom(row, 0)
	row.dropAcked()
	record := make([]v4.Message, len(row.sent))
	for index, message := range row.sent {
		record[index] = message.Message
	}
	slices.SortFunc(record, func(x, y v4.Message) int {
		return cmp.Or(cmp.Compare(m.genesis.PartitionOf(x.Recipient), m.genesis.PartitionOf(y.Recipient)), cmp.Compare(x.Sequence, y.Sequence))
	})
	unfinished := v4.ComputeUnfinishedRef(record)
	if isFlag := block.Checkpoint == v4.CheckpointFlag; isFlag != (earlierCount == 0) || !isFlag && block.Unfinished != unfinished {
		m.addViolation(CheckOutboxes, "checkpoint %d of chain %d does not record its %d unacknowledged messages, of which %d are from earlier blocks",
			block.Height, block.Chain, len(record), earlierCount)
	}
	checkpoint := v4.Checkpoint{
		Chain: block.Chain, Height: block.Height, BatchHeight: m.header.Height,
		BlockHash: chain.blockHash, StateHash: block.StateHash, Unfinished: unfinished,
	}
	row.leaf = checkpoint.ComputeLeaf()
}

type manifestLeaf struct {
	chain protocol.ChainID
	hash  protocol.Hash
}

// checkManifest compares the latest header with each chain's latest checkpoint, if the model has them all.
func (m *version4Model) checkManifest() {
	if !m.hasAccounts || m.header == nil {
		return
	}
	var leaves []manifestLeaf
	for _, id := range slices.Sorted(maps.Keys(m.chains)) {
		if row := &m.chains[id].row; !row.leaf.IsZero() {
			leaves = append(leaves, manifestLeaf{id, row.leaf})
		} else if row.account != nil && row.account.hasUnknownLeaf {
			return
		}
	}
	if root := (merkle.Ref{Hash: computeManifestHash(leaves), Count: uint64(len(leaves))}); m.header.ManifestRoot != root {
		m.addViolation(CheckEqualHashes, "the manifest root of batch %d of partition %d is not that of the %d latest checkpoints",
			m.header.Height, m.id, len(leaves))
	}
}

// computeManifestHash follows docs/internals/rows.md. leaves is in ascending order.
func computeManifestHash(leaves []manifestLeaf) protocol.Hash {
	const tagBucket, tagBranch, maxBucketLeaves, arity = 0x58, 0x59, 8, 4
	if len(leaves) == 0 {
		return protocol.Hash{}
	}
	if len(leaves) <= maxBucketLeaves {
		preimage := []byte{tagBucket}
		for _, leaf := range leaves {
			preimage = append(binary.BigEndian.AppendUint64(preimage, uint64(leaf.chain)), leaf.hash[:]...)
		}
		return merkle.ComputeHash(preimage)
	}
	first := uint64(leaves[0].chain)
	shift := (bits.Len64(first^uint64(leaves[len(leaves)-1].chain)) - 1) &^ 1
	preimage := binary.BigEndian.AppendUint64([]byte{tagBranch, byte(shift)}, first>>(shift+2)<<(shift+2))
	for digit := range protocol.ChainID(arity) {
		count := 0
		for count < len(leaves) && leaves[count].chain>>shift%arity == digit {
			count++
		}
		hash := computeManifestHash(leaves[:count])
		preimage, leaves = append(binary.BigEndian.AppendUint32(preimage, uint32(count)), hash[:]...), leaves[count:]
	}
	return merkle.ComputeHash(preimage)
}

package chain

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Past describes the traffic of a test network's chain before genesis.
type Past struct {
	// CheckpointCount is its length in checkpoint intervals, and is at least 1.
	CheckpointCount int
	// Channels has distinct peers in ascending order.
	Channels []PastChannel
	// OperationIDs holds the operations whose outcomes are retained, in ascending order.
	OperationIDs []protocol.OperationID
}

// PastChannel is a channel that exists at genesis. All its messages are acknowledged.
type PastChannel struct {
	Peer protocol.ChainID
	Channel
	// FirstUseAge and LastUseAge count whole checkpoint intervals, and are below Past.CheckpointCount.
	FirstUseAge, LastUseAge int
}

// AddPast returns c, a result of NewGenesis, with the channels and outcomes of past, and its new checkpoint block.
func (c *Chain) AddPast(past *Past) (*Chain, *protocol.Block, error) {
	aged, e := *c, executorPool.Get().(*executor)
	defer e.release()
	unmovedAge, sweepLength := past.estimateMoves(c.id)
	for _, kind := range []MapKind{MapRecentChannels, MapColdChannels} {
		for index, channel := range past.Channels {
			moveAge := unmovedAge + index*sweepLength/len(past.Channels)
			isRecent := channel.LastUseAge < moveAge
			if kind == MapRecentChannels && isRecent || kind == MapColdChannels && (!isRecent || channel.FirstUseAge >= moveAge) {
				key := encodeChannelKey(channel.Peer)
				e.buffer = channel.appendTo(e.buffer[:0])
				e.batch.Set(key[:], e.buffer)
			}
		}
		if err := e.applyBatch(&aged, kind); err != nil {
			return nil, nil, err
		}
	}
	for _, id := range past.OperationIDs {
		// No operation has this digest, so an accounts file gives the same outcomes in every protocol version.
		e.buffer = NewOutcome(protocol.Version1, protocol.ResultApplied, merkle.ComputeHash(id[:]), 0, 0).appendTo(e.buffer[:0])
		e.batch.Set(id[:], e.buffer)
		aged.state.HighestExecutedID = id
	}
	if err := e.applyBatch(&aged, MapOutcomes); err != nil {
		return nil, nil, err
	}
	return &aged, aged.sealGenesis(), nil
}

// estimateMoves follows moveRecentChannels through the past, on the assumption that all
// periods of one length use equally many channels. It returns the intervals since the last
// move, and the checkpoints that one pass over the recent map takes.
func (p *Past) estimateMoves(id protocol.ChainID) (unmovedAge, sweepLength int) {
	// usedCounts[n] is the number of channels that n intervals use.
	usedCounts := make([]uint64, p.CheckpointCount+1)
	for _, channel := range p.Channels {
		usedCounts[channel.LastUseAge+1]++
	}
	for length := range p.CheckpointCount {
		usedCounts[length+1] += usedCounts[length]
	}
	sweepLength = 1
	for sweepLength < p.CheckpointCount && usedCounts[sweepLength] > uint64(sweepLength)*maxMovedChannels {
		sweepLength++
	}
	for movedAt := 0; ; {
		period, _ := slices.BinarySearch(usedCounts, computeRecentChannelLimit(id, usedCounts[movedAt])+1)
		if movedAt+period > p.CheckpointCount {
			return p.CheckpointCount - movedAt, sweepLength
		}
		movedAt += period
	}
}

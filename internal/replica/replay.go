package replica

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/worker"
)

// replayState makes a replay cheaper. It lasts from the opening of a ledger until that is current.
type replayState struct {
	tailCheckpoints worker.TailCheckpoints
	// isPrefetching delays the first batch.
	isPrefetching bool
}

// prepareReplay prefetches the heads that the tail is likely to need: those within
// it, and those of an equally long period before it.
func (r *Replica) prepareReplay(ledger *worker.Ledger, pivot *protocol.Header) error {
	checkpoints, err := ledger.ListTailCheckpoints()
	if err != nil || len(checkpoints) == 0 {
		return err
	}
	r.startup.replay = replayState{tailCheckpoints: checkpoints, isPrefetching: true}
	tailLength, prefetch := pivot.Height+1-pivot.ReplayFrom, r.config.Store.StartPrefetch()
	isCurrent := func(id protocol.ChainID, height protocol.BatchHeight) bool {
		return height >= checkpoints[id] && height <= pivot.Height
	}
	r.offloadTask(func() {
		err = prefetch.LoadValues(pivot.ReplayFrom-min(tailLength, pivot.ReplayFrom), pivot.Height, isCurrent, r.options.Ledger.CacheBytes/2)
	}, func() {
		if err != nil {
			r.config.Logger.Warn("replaying without a prefetch", "error", err)
		}
		if r.ledger == ledger {
			r.startup.replay.isPrefetching = false
			r.applyNextBatch()
		}
	})
	return nil
}

func (r *Replica) finishReplay() {
	r.startup.replay = replayState{}
	r.config.Store.DiscardPrefetch()
}

// newReplayDecoder returns a decoder for the open ledger. Only the ledger sees a
// batch below the pivot, so the decoder skips what the pivot's checkpoints cover.
func (r *Replica) newReplayDecoder() batchDecoder {
	pivotHeight, checkpoints := r.startup.pivot.Header.Height, r.startup.replay.tailCheckpoints
	return func(certificate *protocol.Certificate, encodedBody []byte) (*protocol.CertifiedBatch, error) {
		height := certificate.Header.Height
		if height >= pivotHeight {
			return r.decodeBatch(certificate, encodedBody)
		}
		body, summary, err := protocol.DecodePartialBody(r.network, &certificate.Header, encodedBody,
			func(id protocol.ChainID) bool { return checkpoints[id] >= height })
		if err != nil {
			return nil, fmt.Errorf("batch %d of partition %d: %w", height, r.config.Partition, err)
		}
		return &protocol.CertifiedBatch{Certificate: certificate, Body: body, Summary: summary}, nil
	}
}

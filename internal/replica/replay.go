package replica

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// replayState is the progress of an open ledger toward its pivot.
type replayState struct {
	tail engine.Tail
	// isBusy is set while offloaded work owns tail.
	isBusy bool
	// epoch is that of the last batch in tail.
	epoch protocol.Epoch
}

// continueReplay reads the log into a tail, and has the ledger execute it. It waits until
// the log reaches the pivot, whose certificate authenticates the batches before it.
func (r *Replica) continueReplay() {
	replay, ledger := &r.startup.replay, r.ledger
	if replay.isBusy || r.log.DurableHeight() < r.startup.pivot.Header.Height {
		return
	}
	if replay.tail == nil {
		replay.tail = ledger.NewTail()
	}
	if !replay.tail.IsComplete() {
		r.readTail(replay.tail)
		return
	}
	if !r.isEpochDurable(replay.epoch) {
		return
	}
	if err := r.checkProtocolVersion(replay.epoch); err != nil {
		r.stopPartition(err)
		return
	}
	replay.isBusy = true
	replay.tail.Replay(func(err error) { r.runTask(func() { r.finishTail(err) }) })
}

func (r *Replica) readTail(tail engine.Tail) {
	first, last := tail.NextHeight(), r.startup.pivot.Header.Height
	var epoch protocol.Epoch
	var committeeBatches []*engine.Batch
	addBatch := func(certificate *protocol.Certificate, body []byte) error {
		epoch = certificate.Header.Epoch
		if concernsCommittee, err := tail.AddBatch(&certificate.Header, body); err != nil || !concernsCommittee {
			return err
		}
		batch, err := r.decodeBatch(certificate, body)
		committeeBatches = append(committeeBatches, batch)
		return err
	}
	r.readForLedger(&r.startup.replay.isBusy, r.readUncheckedBatches, first, last, addBatch, func() {
		r.startup.replay.epoch = epoch
		for _, batch := range committeeBatches {
			r.learnEpochs(batch)
		}
	})
}

func (r *Replica) finishTail(err error) {
	r.startup.replay = replayState{}
	pivot := r.startup.pivot
	if err == nil {
		err = r.checkProtocolVersion(pivot.Header.NextEpoch())
	}
	if err != nil {
		r.stopPartition(fmt.Errorf("replay to batch %d: %w", pivot.Header.Height, err))
		return
	}
	if !r.ledger.IsReplaying() {
		r.advanceMachine(pivot)
	}
	r.applyNextBatch()
}

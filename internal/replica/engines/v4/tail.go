package v4

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// tail implements engine.Tail. It executes each batch as it arrives, and so holds none.
type tail struct {
	executor    *Executor
	restorer    *partition.Restorer
	pivotHeight protocol.BatchHeight
	batch       v4.Batch
}

// IsReplaying implements engine.TailReplayer.
func (x *Executor) IsReplaying() bool { return x.restorer != nil }

// NewTail implements engine.TailReplayer.
func (x *Executor) NewTail() engine.Tail {
	return &tail{executor: x, restorer: x.restorer, pivotHeight: x.certificate.Header.Height}
}

// newReplayProposal needs no epoch record, which a node lacks before its trust root. A replay reads only its number.
func newReplayProposal(header *protocol.Header, batch *v4.Batch) partition.Proposal {
	return partition.Proposal{Header: header, Batch: batch, Epoch: &protocol.EpochRecord{Epoch: header.Epoch}, IsCertified: true}
}

func (t *tail) NextHeight() protocol.BatchHeight { return t.restorer.NextHeight() }
func (t *tail) IsComplete() bool                 { return t.NextHeight() > t.pivotHeight }

func (t *tail) AddBatch(header *protocol.Header, encoded []byte) (concernsCommittee bool, err error) {
	if err := t.batch.Decode(&t.executor.network.Parameters, header.Partition, encoded); err != nil {
		return false, err
	}
	if err := t.restorer.ReplayBatch(newReplayProposal(header, &t.batch)); err != nil {
		return false, translateError(err)
	}
	_, hasAdminBlock := t.batch.FindBlock(protocol.AdminChain)
	return hasAdminBlock || t.batch.EpochChange != nil, nil
}

// Replay rebuilds the streams (F1).
func (t *tail) Replay(done func(error)) {
	x := t.executor
	var opened *partition.Partition
	var err error
	x.config.Loop.Offload(func() { opened, err = t.restorer.Finish() }, func() {
		if !x.isActive() {
			return
		}
		if err == nil {
			x.startPartition(opened)
			x.config.Logger.Info("rebuilt the streams", "messages", x.rebuiltCount, "gaps", len(opened.Streams().ListGaps()))
		}
		done(translateError(err))
	})
}

package v4

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// decodeGroupSize is the number of bodies that a tail decodes concurrently. They then still fit the processors' caches.
const decodeGroupSize = 16

// tail implements engine.Tail and engine.ReadAheadTail. It executes each batch as it arrives.
type tail struct {
	executor    *Executor
	restorer    *partition.Restorer
	pivotHeight protocol.BatchHeight
	// expected has the bodies of the next calls of AddBatch. decoded is a part of group, and has the first of them.
	expected [][]byte
	decoded  []decodedBody
	group    [decodeGroupSize]decodedBody
}

type decodedBody struct {
	batch v4.Batch
	err   error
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

func (t *tail) ExpectBodies(bodies [][]byte) { t.expected, t.decoded = bodies, nil }

// takeDecoded decodes encoded, together with the bodies that are expected after it. The result is valid until the next call.
func (t *tail) takeDecoded(partitionID protocol.PartitionID, encoded []byte) (*v4.Batch, error) {
	if len(t.expected) == 0 || !bytes.Equal(t.expected[0], encoded) {
		t.ExpectBodies([][]byte{encoded})
	}
	if len(t.decoded) == 0 {
		x := t.executor
		t.decoded = t.group[:min(len(t.expected), len(t.group))]
		x.config.Loop.RunParallel(len(t.decoded), func(index int) {
			t.decoded[index].err = t.decoded[index].batch.Decode(&x.network.Parameters, partitionID, t.expected[index])
		})
	}
	taken := &t.decoded[0]
	t.expected, t.decoded = t.expected[1:], t.decoded[1:]
	return &taken.batch, taken.err
}

func (t *tail) AddBatch(header *protocol.Header, encoded []byte) (concernsCommittee bool, err error) {
	batch, err := t.takeDecoded(header.Partition, encoded)
	if err != nil {
		return false, err
	}
	if err := t.restorer.ReplayBatch(newReplayProposal(header, batch)); err != nil {
		return false, translateError(err)
	}
	_, hasAdminBlock := batch.FindBlock(protocol.AdminChain)
	return hasAdminBlock || batch.EpochChange != nil, nil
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

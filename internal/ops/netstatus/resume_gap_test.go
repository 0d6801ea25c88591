package netstatus

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Partition 0 has a savepoint at batch 10, and ends with batch 11, which sends one message and consumes 3. Partition 1 has the gap.
func TestGapIsKeptOnlyIfItsStreamsShowNoLostBatch(t *testing.T) {
	network := protocoltest.NewCommittee(4, 2).Network
	var chains [2]protocol.ChainID
	for id := protocol.ChainID(1); id < 20; id++ {
		chains[network.PartitionOf(id)] = id
	}
	newPayment := func(amount protocol.Amount) *v4.Batch {
		transfer := protocol.Operation{Chain: chains[0], Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: chains[1], Amount: amount}}}
		return &v4.Batch{Body: v4.Body{
			Blocks:   []v4.Block{{Chain: chains[0], Height: 1, Operations: []v4.Executed{{Operation: transfer, Result: protocol.ResultApplied}}}},
			Incoming: []v4.Range{{Partition: 1, Count: 3}}, Outgoing: []v4.Range{{Partition: 1, Count: 1}},
		}}
	}
	computeFrontier := func(amounts ...protocol.Amount) (frontier accumulator.Frontier) {
		for _, amount := range amounts {
			frontier.AppendLeaf(sha256.Sum256(newPayment(amount).Blocks[0].AppendOutgoing(nil)[0].AppendLeafPreimage(nil)))
		}
		return frontier
	}
	for name, test := range map[string]struct {
		saved, consumed               []protocol.Amount
		ackedLength, savedAckedLength uint64
		ackHeight                     protocol.BatchHeight
		epoch                         protocol.Epoch
		hasContinued, isKept          bool
	}{
		"idle":                      {isKept: true},
		"up to the savepoint":       {saved: []protocol.Amount{4}, consumed: []protocol.Amount{4}, hasContinued: true, isKept: true},
		"up to the end":             {saved: []protocol.Amount{4}, consumed: []protocol.Amount{4, 5}, ackedLength: 3, ackHeight: 11, isKept: true},
		"lost message":              {consumed: []protocol.Amount{5, 6}},
		"replaced message":          {consumed: []protocol.Amount{6}},
		"ack of a lost batch":       {ackedLength: 3, ackHeight: 12},
		"ack of a replaced batch":   {ackedLength: 4, ackHeight: 11},
		"later epoch":               {epoch: 1},
		"backlog":                   {saved: []protocol.Amount{3, 4}, consumed: []protocol.Amount{3}, isKept: true},
		"backlog of another stream": {saved: []protocol.Amount{3, 4}, consumed: []protocol.Amount{2}, hasContinued: true},
		"acknowledged backlog":      {saved: []protocol.Amount{3, 4}, consumed: []protocol.Amount{3}, savedAckedLength: 1, hasContinued: true, isKept: true},
	} {
		consumed := computeFrontier(test.consumed...)
		base := &partition.SavedStreams{
			Header: &protocol.Header{Partition: 1, Height: 50, Epoch: test.epoch}, Peers: []v4.Peer{{Height: test.ackHeight}},
			States: []v4.StreamState{{Acked: v4.Prefix{Length: test.ackedLength}, Consumed: v4.Prefix{Length: consumed.Length(), Root: consumed.ComputeRoot()}}},
		}
		saved := &partition.SavedStreams{
			Header: &protocol.Header{Height: 10}, SentFrontiers: []accumulator.Frontier{1: computeFrontier(test.saved...)},
			States: []v4.StreamState{1: {Acked: v4.Prefix{Length: test.savedAckedLength}}},
		}
		source := &protocol.CutSource{MayHaveContinued: test.hasContinued, ReadBatch: func(protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			return &protocol.CertifiedBatch{Body: &protocol.Body{Original: newPayment(5)}}, nil
		}}

		err := checkUsesRetained(network, base, &protocol.Header{Height: 11}, source, []*partition.SavedStreams{saved})

		require.Equal(t, test.isKept, err == nil, "%s: %v", name, err)
		require.Equal(t, !test.isKept, errors.Is(err, errUnprovenGap), name)
		require.Error(t, checkUsesRetained(network, base, &protocol.Header{Height: 9}, source, []*partition.SavedStreams{saved}), name)
	}
}

func TestFailedReadIsNoReasonToDiscardAGap(t *testing.T) {
	errTimeout := errors.New("timeout")
	source := protocol.CutSource{LastHeight: 20, ReadBatch: func(protocol.BatchHeight) (*protocol.CertifiedBatch, error) { return nil, errTimeout }}
	survey := &ResumeSurvey{logs: [][]*recoveryLog{{{
		status:      &cairnv1.PartitionStatus{Log: &cairnv1.LogStatus{FirstBatchHeight: 10, LastBatchHeight: 20}},
		description: &cairnv1.GetRecoveryLogResponse{SavepointRecords: map[uint64][]byte{15: nil}},
	}}}}
	gap := &protocol.CutReadError{Height: 9, Err: protocol.ErrBatchPruned}

	_, err := survey.findCutAfterGap([]protocol.CutSource{source}, gap)
	require.ErrorIs(t, err, errTimeout)
	require.NotErrorIs(t, err, gap)

	base := &partition.SavedStreams{Header: &protocol.Header{Partition: 1}, States: make([]v4.StreamState, 2)}
	saved := &partition.SavedStreams{Header: &protocol.Header{Height: 10}, SentFrontiers: make([]accumulator.Frontier, 2), States: base.States}
	err = checkUsesRetained(protocoltest.NewCommittee(4, 2).Network, base, &protocol.Header{Height: 11}, &source, []*partition.SavedStreams{saved})
	require.ErrorIs(t, err, errTimeout)
	require.NotErrorIs(t, err, errUnprovenGap)
}

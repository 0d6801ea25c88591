package partition_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// rebuildBatch does what a voter does with a draft.
func (d *randomDriver) rebuildBatch(voter *replica, draft []byte, operations []partition.Request) (*protocol.Header, error) {
	header, input, err := voter.DecodeDraft(draft)
	if err != nil {
		return nil, err
	}
	input.Epoch, input.Operations = d.epoch, operations
	if err := voter.Build(&voter.execution, header, input); err != nil {
		return nil, err
	}
	return header, voter.CheckBuiltBatch(voter.execution.Batch, new(v4.Batch))
}

// hasEqualRotations reports whether both nodes would take each recipient's parked messages from the same sender first.
func (d *randomDriver) hasEqualRotations(leader, voter *replica) bool {
	recipients, err := leader.Inbox().ListRecipients(nil)
	require.NoError(d.t, err)
	for _, recipient := range recipients {
		expected, err := leader.Inbox().AppendNext(nil, recipient.Chain, 1)
		require.NoError(d.t, err)
		actual, err := voter.Inbox().AppendNext(nil, recipient.Chain, 1)
		require.NoError(d.t, err)
		if expected[0].Sender != actual[0].Sender {
			return false
		}
	}
	return true
}

// forEachDraft visits, after each step of a random history, a draft of node 0 and another node that can repeat it.
func forEachDraft(t *testing.T, visit func(d *randomDriver, voter *replica, built certifiedBatch, draft []byte, operations []partition.Request)) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		d := newRandomDriver(t, rapid.Uint64().Draw(t, "seed"))
		d.enableAccountRules()
		visitCount := 0
		for range 25 {
			d.runStep()
			if d.random.IntN(2) == 0 {
				d.runRound(nil) // It empties most inboxes.
			}
			d.submitOperations()
			id := protocol.PartitionID(d.random.IntN(len(d.logs)))
			leader, voter, input := d.nodes[0][id], d.nodes[1][id], d.drawInput(id)
			input.Skip, input.Limits.InboxMessages = nil, 0
			input.ServesOldest = d.random.IntN(2) == 0
			if built := d.buildBatch(leader, input); voter.CanRepeatBuild() && d.hasEqualRotations(leader, voter) {
				visitCount++
				visit(d, voter, built, leader.AppendDraft(nil, &built.header, input), input.Operations)
			}
		}
		if visitCount == 0 {
			t.Skip("the voter was never complete")
		}
	})
}

// The nodes are restored at different heights, so their checkpoint schedules differ.
func TestDraftGivesEveryNodeTheBatchOfItsLeader(t *testing.T) {
	forEachDraft(t, func(d *randomDriver, voter *replica, built certifiedBatch, draft []byte, operations []partition.Request) {
		header, err := d.rebuildBatch(voter, draft, operations)

		require.NoError(d.t, err)
		header.Parent = built.header.Parent
		require.Equal(d.t, built.header, *header)
	})
}

func (d *randomDriver) alterBytes(original []byte) []byte {
	altered := slices.Clone(original)
	for range d.random.IntN(3) {
		altered[d.random.IntN(len(altered))] ^= 1 << d.random.IntN(8)
	}
	return altered
}

func TestAlteredDraftGivesOnlyBatchesThatExecuteAccepts(t *testing.T) {
	forEachDraft(t, func(d *randomDriver, voter *replica, _ certifiedBatch, draft []byte, operations []partition.Request) {
		for range 8 {
			altered := slices.Clone(operations)
			for index := range altered {
				if operation, err := codec.Decode[protocol.Operation](d.alterBytes(codec.Encode(altered[index].Operation))); err == nil {
					altered[index].Operation = operation
				}
			}
			header, err := d.rebuildBatch(voter, d.alterBytes(draft), altered)
			require.Empty(d.t, voter.execution.Failures, "a draft must not make a chain unavailable")
			if err != nil {
				continue
			}
			var executed partition.Execution
			rebuilt := certifiedBatch{*header, voter.execution.Batch.Encoded}
			require.NoError(d.t, voter.Execute(&executed, rebuilt.decodeProposal(d.t, d.testNetwork, new(v4.Batch))))
			require.Len(d.t, voter.execution.Authorizations, len(executed.Authorizations))
			for index, expected := range executed.Authorizations {
				actual := voter.execution.Authorizations[index]
				require.True(d.t, expected.Key == actual.Key && expected.Digest == actual.Digest && expected.Operation.Signature == actual.Operation.Signature)
			}
		}
	})
}

package audit

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// fixture is a correct network with its client history and trace, for a test to alter.
// Chain 0 pays 10 and 20 to chain 1, and 30 to chain 3 through relay 2. The last
// payment stays in flight, and the ack of the second is outstanding.
type fixture struct {
	*fakeNetwork
	options  Options
	payments []*loadhistory.Payment
	reads    []*loadhistory.ChainRead
	// records is the trace of validator 0.
	records      []trace.Record
	omitAccounts bool
}

func buildID(number byte) protocol.OperationID {
	return protocol.ComposeOperationID(1000, [16]byte{15: number})
}

func buildTransfer(number byte, leg protocol.Leg) protocol.ExecutedOperation {
	return protocol.ExecutedOperation{
		Operation: protocol.Operation{ID: buildID(number), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{leg}}, Result: protocol.ResultApplied,
	}
}

func buildCredit(number byte, sender, recipient protocol.ChainID, sequence protocol.Sequence) protocol.Message {
	return protocol.Message{
		Kind: protocol.MessageCredit, OperationID: buildID(number), Amount: protocol.Amount(number) * 10, Sender: sender, Recipient: recipient, Sequence: sequence,
	}
}

func buildRead(startedAt int64, batchHeight protocol.BatchHeight, height protocol.BlockHeight, balance protocol.Amount) *loadhistory.ChainRead {
	return &loadhistory.ChainRead{
		Run: "run", ValidatorName: "validator-0", Chain: 1, StartedAt: startedAt, CompletedAt: startedAt + 1,
		BatchHeight: batchHeight, BlockHeight: height, Balance: balance, StateHash: computeStateHash(1, height).String(),
	}
}

func newFixture() *fixture {
	first, second, relayed := buildCredit(1, 0, 1, 1), buildCredit(2, 0, 1, 2), buildCredit(3, 0, 2, 1)
	relayed.HasFinalRecipient, relayed.FinalRecipient = true, 3
	network := newFakeNetwork(4,
		&protocol.Body{Blocks: []protocol.Block{{Chain: 0, Outgoing: []protocol.Message{first, second, relayed}, Operations: []protocol.ExecutedOperation{
			buildTransfer(1, protocol.Leg{Recipient: 1, Amount: 10}),
			buildTransfer(2, protocol.Leg{Recipient: 1, Amount: 20}),
			buildTransfer(3, protocol.Leg{Recipient: 3, Amount: 30, HasVia: true, Via: 2}),
		}}}},
		&protocol.Body{
			Blocks: []protocol.Block{
				{Chain: 1, Consumed: []protocol.Message{first, second}},
				{Chain: 2, Consumed: []protocol.Message{relayed}, Outgoing: []protocol.Message{buildCredit(3, 2, 3, 1)}},
			},
			EmittedAcks: []protocol.Ack{{Sender: 0, Recipient: 1, Sequence: 2}},
		},
		&protocol.Body{IncomingAcks: []protocol.Ack{{Sender: 0, Recipient: 1, Sequence: 1}}},
	)
	return &fixture{
		fakeNetwork: network,
		payments: []*loadhistory.Payment{
			{ID: buildID(1), Recipient: 1, Amount: 10, Status: "credited", BlockHeight: 1, BatchHeight: 1, CreditBlockHeight: 1, CreditBatchHeight: 2},
			{ID: buildID(2), Recipient: 1, Amount: 20, Status: "unknown"},
			{ID: buildID(3), Recipient: 3, Amount: 30, Via: new(protocol.ChainID(2)), Status: "sent", BatchHeight: 1, Validator: "validator-0", SentAt: 50},
			{ID: buildID(4), Recipient: 1, Amount: 40, Status: "expired"},
			{ID: buildID(1), Recipient: 1, Amount: 10, Status: "rejected"},
			{ID: buildID(1), Recipient: 1, Amount: 11, Status: "rejected", Reason: "conflict"},
		},
		reads:   []*loadhistory.ChainRead{buildRead(100, 1, 0, 1000), buildRead(200, 2, 1, 1030)},
		records: []trace.Record{{Start: &trace.Start{}}},
	}
}

// addVote records a vote of a validator at batch 2, received at 3 s.
func (f *fixture) addVote(voter byte, round protocol.Round, phase protocol.Phase, hash protocol.Hash, excluded ...protocol.ChainID) {
	f.records = append(f.records, trace.Record{Time: 3e6, Vote: &trace.Vote{
		Voter: protocol.PublicKey{voter}, Height: 2, Round: round, Phase: phase.String(), HeaderHash: hash, Excluded: excluded,
	}})
}

// addCertifiedVote records the vote of validator 0 for batch 2, which has a block of chain 1.
func (f *fixture) addCertifiedVote(excluded ...protocol.ChainID) {
	f.certifyBodies()
	f.addVote(0, 0, protocol.PhaseCommit, f.batches[1].Certificate.Header.ComputeHash(), excluded...)
}

func (f *fixture) addChainState(microseconds int64, state string) {
	f.records = append(f.records, trace.Record{Time: microseconds, ChainState: &trace.ChainState{Chain: 1, State: state}})
}

func encodeLines[T any](t *testing.T, records []T) []byte {
	var content bytes.Buffer
	for _, record := range records {
		require.NoError(t, json.NewEncoder(&content).Encode(record))
	}
	return content.Bytes()
}

func writeFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func (f *fixture) runAudit(t *testing.T) (*Report, error) {
	if f.batches == nil {
		f.certifyBodies()
	}
	history := []loadhistory.Record{
		{Start: &loadhistory.Start{Version: loadhistory.FormatVersion, Network: f.genesis.Network().ID, Run: "run"}}, {End: &loadhistory.End{Run: "run"}},
	}
	for _, payment := range f.payments {
		history = append(history, loadhistory.Record{Payment: payment})
	}
	for _, read := range f.reads {
		history = append(history, loadhistory.Record{Read: read})
	}
	f.options.HistoryFiles = append(f.options.HistoryFiles, writeFile(t, encodeLines(t, history)))
	f.options.TraceFiles = append(f.options.TraceFiles, writeFile(t, encodeLines(t, f.records)))
	accounts := genesis.IterateSlice(f.accounts)
	if f.omitAccounts {
		accounts = nil
	}
	return auditSource(t.Context(), f.fakeNetwork, accounts, f.options)
}

func (f *fixture) requireCleanAudit(t *testing.T) *Report {
	report, err := f.runAudit(t)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	return report
}

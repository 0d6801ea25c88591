package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type violationCase struct {
	name     string
	check    Check
	expected string
	alter    func(*fixture)
}

func runViolationCases(t *testing.T, options Options, cases []violationCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			f := newFixture()
			f.options = options
			c.alter(f)
			report, err := f.runAudit(t)
			require.NoError(t, err)
			require.False(t, report.OK)
			require.True(t, slices.ContainsFunc(report.Violations, func(v Violation) bool {
				return v.Check == c.check && strings.Contains(v.Message, c.expected)
			}), "%v", report.Err())
		})
	}
}

func (f *fixture) getSenderBlock() *protocol.Block    { return &f.bodies[0].Blocks[0] }
func (f *fixture) getRecipientBlock() *protocol.Block { return &f.bodies[1].Blocks[0] }

// alterListings makes the nodes from firstNode on report chain id changed by alter.
func alterListings(firstNode int, id uint64, alter func(*cairnv1.Chain)) func(*fixture) {
	return func(f *fixture) {
		for _, altered := range f.nodes[firstNode:] {
			altered.alterChain = func(chain *cairnv1.Chain) {
				if chain.Id == id {
					alter(chain)
				}
			}
		}
	}
}

func alterStateHash(chain *cairnv1.Chain) { chain.StateHash = protocol.Hash{9}.String() }

func TestDetectsViolationsInBatches(t *testing.T) {
	runViolationCases(t, Options{}, []violationCase{
		{"duplicate delivery", CheckExactlyOnce, "after message 2", func(f *fixture) {
			f.bodies[2].Blocks = []protocol.Block{{Chain: 1, Consumed: f.getRecipientBlock().Consumed[1:]}}
		}},
		{"unsent message", CheckExactlyOnce, "not in flight", func(f *fixture) {
			f.bodies[2].Blocks = []protocol.Block{{Chain: 1, Consumed: []protocol.Message{buildCredit(5, 0, 1, 3)}}}
		}},
		{"altered message", CheckExactlyOnce, "but chain 0 sent", func(f *fixture) { f.getRecipientBlock().Consumed[0].Data = []byte{1} }},
		{"repeated operation", CheckExactlyOnce, "again", func(f *fixture) {
			f.bodies[2].Blocks = []protocol.Block{{Operations: f.getSenderBlock().Operations[:1], Outgoing: []protocol.Message{buildCredit(1, 0, 1, 3)}}}
		}},
		{"expired operation", CheckExactlyOnce, "time to live", func(f *fixture) {
			f.genesis.OperationTTL = time.Second
			f.bodies[2].Blocks = []protocol.Block{{Operations: []protocol.ExecutedOperation{{Operation: protocol.Operation{ID: buildID(9)}}}}}
		}},
		{"relay keeps a payment", CheckExactlyOnce, "did not forward", func(f *fixture) { f.bodies[1].Blocks[1].Outgoing = nil }},
		{"transfer without a credit", CheckExactlyOnce, "did not send leg", func(f *fixture) { f.getSenderBlock().Outgoing = nil }},
		{"reordered delivery", CheckOrder, "expected 1", func(f *fixture) { slices.Reverse(f.getRecipientBlock().Consumed) }},
		{"sequence gap", CheckOrder, "expected message 1", func(f *fixture) { f.bodies[1].Blocks[1].Outgoing[0].Sequence = 2 }},
		{"forked chain", CheckOrder, "certified block 1", func(f *fixture) {
			f.bodies[2].Blocks = []protocol.Block{{Chain: 1}}
			f.certifyBodies()
			f.bodies[2].Blocks[0].Previous[0]++
		}},
		{"forked partition", CheckOrder, "certified batch 1", func(f *fixture) {
			f.certifyBodies()
			f.batches[1].Certificate.Header.Parent[0]++
		}},
		{"declined transfer pays", CheckConservation, "without a transfer", func(f *fixture) {
			f.getSenderBlock().Operations[2].Result = protocol.ResultInsufficientFunds
		}},
		{"overdraft", CheckConservation, "below 0", func(f *fixture) { f.accounts[0].Balance = 59 }},
		{"ack before consumption", CheckOutboxes, "consumed only 2", func(f *fixture) { f.bodies[1].EmittedAcks[0].Sequence = 3 }},
		{"ack of an unsent message", CheckOutboxes, "sent only 2", func(f *fixture) { f.bodies[2].IncomingAcks[0].Sequence = 3 }},
		{"forged ack", CheckOutboxes, "left the outbox", func(f *fixture) {
			f.bodies[2].IncomingAcks[0] = protocol.Ack{Sender: 2, Recipient: 3, Sequence: 1}
		}},
	})
}

func TestDetectsStateThatDiffersFromBatches(t *testing.T) {
	runViolationCases(t, Options{}, []violationCase{
		{"state hash", CheckEqualHashes, "are certified", alterListings(0, 2, alterStateHash)},
		{"balance", CheckConservation, "its payments give 940", alterListings(0, 0, func(c *cairnv1.Chain) { c.Balance++ })},
		{"outbox not rebuilt", CheckOutboxes, "1 are unacknowledged", alterListings(0, 2, func(c *cairnv1.Chain) { c.OutboxMessages = 0 })},
		{"supply without accounts", CheckConservation, "the supply is", func(f *fixture) {
			f.omitAccounts = true
			alterListings(0, 3, func(c *cairnv1.Chain) { c.Balance++ })(f)
		}},
		{"read of a lost batch", CheckEqualHashes, "ends at batch", func(f *fixture) { f.reads[1].BatchHeight = 9 }},
		{"missing chain", CheckEqualHashes, "does not list chain 2", alterListings(2, 2, func(c *cairnv1.Chain) { c.Id = 3 })},
	})
}

func TestDetectsViolationsWithoutHistory(t *testing.T) {
	runViolationCases(t, Options{StateOnly: true, CompleteHistory: true}, []violationCase{
		{"state hash of one node", CheckEqualHashes, "has state hash", alterListings(2, 2, alterStateHash)},
		{"height of one node", CheckEqualHashes, "but height 0", alterListings(2, 2, func(c *cairnv1.Chain) { c.Height = 0 })},
		{"outbox of one node", CheckOutboxes, "outbox messages", alterListings(2, 0, func(c *cairnv1.Chain) { c.OutboxMessages = 1 })},
		{"outbox of every node", CheckConservation, "the supply is", alterListings(0, 2, func(c *cairnv1.Chain) { c.OutboxMessages = 0 })},
		{"acknowledged and not consumed", CheckOutboxes, "left the outbox", func(f *fixture) {
			for _, altered := range f.nodes {
				altered.alterChannel = func(state *cairnv1.ChannelState) { state.Received = 0 }
			}
		}},
		{"lost payment", CheckClientResults, "were confirmed", func(f *fixture) {
			f.payments = append(f.payments, &loadhistory.Payment{ID: buildID(9), Sender: 1, Recipient: 0, Status: "sent"})
		}},
		{"expired payment applied", CheckClientResults, "chain 1 differs by 20", func(f *fixture) { f.payments[1].Status = "expired" }},
	})
}

func TestDetectsWrongClientResults(t *testing.T) {
	setStatus := func(index int, status string) func(*fixture) {
		return func(f *fixture) { f.payments[index].Status = status }
	}
	runViolationCases(t, Options{}, []violationCase{
		{"lost", CheckClientResults, "no block executed it", setStatus(3, "sent")},
		{"not credited", CheckClientResults, "has not consumed it", setStatus(2, "credited")},
		{"expired", CheckClientResults, "reported as expired", setStatus(1, "expired")},
		{"rejected", CheckClientResults, "reported as not applied", setStatus(1, "rejected")},
		{"declined", CheckClientResults, "reported as declined", setStatus(1, "declined")},
		{"refunded", CheckClientResults, "chain 1 credited it", setStatus(1, "refunded")},
		{"other amount", CheckClientResults, "no block executed it", func(f *fixture) { f.payments[2].Amount++ }},
		{"other block", CheckClientResults, "in block 2", func(f *fixture) { f.payments[0].BlockHeight++ }},
		{"early credit", CheckClientResults, "by batch 1", func(f *fixture) { f.payments[0].CreditBatchHeight-- }},
		{"read below a read", CheckMonotonicReads, "showed batch 2", func(f *fixture) { f.reads = append(f.reads, buildRead(300, 1, 0, 1000)) }},
		{"read below a result", CheckMonotonicReads, "showed batch 1", func(f *fixture) { f.reads[0].BatchHeight = 0 }},
	})
}

func TestDetectsViolationsInTraces(t *testing.T) {
	voteInState := func(state string) func(*fixture) {
		return func(f *fixture) {
			f.addChainState(1e6, state)
			f.addCertifiedVote()
		}
	}
	runViolationCases(t, Options{}, []violationCase{
		{"two votes", CheckConflictingVotes, "validator-1 signed", func(f *fixture) {
			f.addVote(1, 0, protocol.PhasePrepare, protocol.Hash{1})
			f.addVote(1, 0, protocol.PhasePrepare, protocol.Hash{2})
		}},
		{"locking rule", CheckConflictingVotes, "helped to commit", func(f *fixture) {
			for voter := range byte(3) {
				f.addVote(voter, 0, protocol.PhaseCommit, protocol.Hash{1})
			}
			f.addVote(1, 2, protocol.PhasePrepare, protocol.Hash{2})
		}},
		{"reported by a node", CheckConflictingVotes, "received 1", func(f *fixture) { f.nodes[1].equivocations = 1 }},
		{"vote for a stopped chain", CheckFailStop, "which was stopped", voteInState(stateStopped)},
		{"vote for a refused chain", CheckFailStop, "which was refused", voteInState(stateRefused)},
		{"vote in a stopped partition", CheckFailStop, "partition 0 was stopped", func(f *fixture) {
			f.records = append(f.records, trace.Record{Time: 1e6, Failure: &trace.Failure{}})
			f.addCertifiedVote()
		}},
		{"read of a stopped chain", CheckFailStop, "answered a read", func(f *fixture) { f.addChainState(150, stateStopped) }},
		{"resumed without a restart", CheckFailStop, "without a restart", func(f *fixture) {
			f.addChainState(1e6, stateStopped)
			f.addChainState(2e6, stateRunning)
		}},
	})
}

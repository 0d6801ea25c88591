package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	executor "github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The chains of newScriptedNetwork.
const relay, payer, payee, stopped, subscriber, unopened = 0, 2, 3, 4, 5, 9

// newScriptedNetwork has one partition, so each message takes one batch, and its ack another.
//
//  1. payer sends messages 1 to 6: two to payee, two to stopped, one through relay, and one to unopened. A transfer is declined.
//  2. The messages to stopped are parked. relay forwards message 8, and the partition refunds message 9. payer is checkpointed.
//  3. stopped takes message 3. payer takes its refund.
//  4. payer sends message 10, which stays in its stream. Message 4 stays in the inbox.
func newScriptedNetwork(t *testing.T) *streamNetwork {
	n := newStreamNetwork(t, 1, listAccounts(6))
	pay := func(leg protocol.Leg, status string) {
		payment := &loadhistory.Payment{ID: n.submitTransfer(payer, leg), Sender: payer, Recipient: leg.Recipient, Amount: leg.Amount, Status: status}
		if n.payments = append(n.payments, payment); leg.HasVia {
			payment.Via = &leg.Via
		}
	}
	pay(protocol.Leg{Recipient: payee, Amount: 10}, "credited")
	pay(protocol.Leg{Recipient: payee, Amount: 20}, "unknown")
	pay(protocol.Leg{Recipient: stopped, Amount: 30}, "credited")
	pay(protocol.Leg{Recipient: stopped, Amount: 40, Reference: make([]byte, protocol.MaxReferenceBytes)}, "sent")
	pay(protocol.Leg{Recipient: payee, Amount: 50, HasVia: true, Via: relay}, "credited")
	pay(protocol.Leg{Recipient: unopened, Amount: 60}, "refunded")
	pay(protocol.Leg{Recipient: payee, Amount: 1 << 40}, "declined")
	n.submitOperation(protocol.Operation{Chain: subscriber, Kind: protocol.OperationSubscribe, Target: payee})
	n.runRound(nil)
	n.runRound(func(input *executor.Input) {
		input.Skip, input.Checkpoints = func(chain protocol.ChainID) bool { return chain == stopped }, []protocol.ChainID{payer}
	})
	n.runRound(func(input *executor.Input) { input.Limits.Bytes = 600 })
	pay(protocol.Leg{Recipient: payee, Amount: 70}, "sent")
	for range 3 {
		n.runRound(func(input *executor.Input) { input.Arrivals, input.Limits.InboxMessages = nil, -1 })
	}
	return n
}

func (n *streamNetwork) getHeader(height int) *protocol.Header {
	return &n.partitions[0].batches[height-1].Certificate.Header
}

func (n *streamNetwork) getBody(height int) *v4.Batch {
	return v4.FindOriginal(n.partitions[0].batches[height-1].Body)
}

func (n *streamNetwork) getBlock(height int, chain protocol.ChainID) *v4.Block {
	index, found := n.getBody(height).FindBlock(chain)
	require.True(n.t, found, "batch %d has no block of chain %d", height, chain)
	return &n.getBody(height).Blocks[index]
}

func TestScriptedNetworkOfVersion4PassesAndListsWhatIsInFlight(t *testing.T) {
	for _, options := range []Options{{CompleteHistory: true}, {CompleteHistory: true, StateOnly: true}} {
		report := newScriptedNetwork(t).runAudit(options)
		require.NoError(t, report.Err())
		require.Len(t, report.Ledger.InFlight, 2)
		require.EqualValues(t, 40+70, report.Ledger.InFlightTotal)
		require.Len(t, report.Ledger.Balances, 6)
	}
}

type streamViolationCase struct {
	name     string
	check    Check
	expected string
	alter    func(*streamNetwork)
}

func requireViolation(t *testing.T, report *Report, check Check, expected string) {
	require.True(t, slices.ContainsFunc(report.Violations, func(v Violation) bool {
		return v.Check == check && strings.Contains(v.Message, expected)
	}), "%v", report.Err())
}

// runStreamViolationCases alters the network after prepare, which returns the options of the audit.
func runStreamViolationCases(t *testing.T, prepare func(*streamNetwork) Options, cases []streamViolationCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			n := newScriptedNetwork(t)
			options := prepare(n)
			c.alter(n)
			requireViolation(t, n.runAudit(options), c.check, c.expected)
		})
	}
}

func startFromGenesis(*streamNetwork) Options { return Options{} }

// startFromEarlyState makes an audit from state replay batches 2 to 5.
func startFromEarlyState(n *streamNetwork) Options {
	n.statusHeight, n.listHeight = 1, 5
	return Options{StateOnly: true, CompleteHistory: true}
}

// deliveryCases alter batches 2 to 5 in a way that an audit detects from every start.
var deliveryCases = []streamViolationCase{
	{"duplicate arrival", CheckExactlyOnce, "twice, or outside", func(n *streamNetwork) {
		n.getBody(2).Parked = append(n.getBody(2).Parked, n.getBlock(2, payee).Consumed[0].Message)
	}},
	{"dropped arrival", CheckExactlyOnce, "neither consumes nor parks message 4", func(n *streamNetwork) {
		n.getBody(2).Parked = n.getBody(2).Parked[:1]
	}},
	{"message taken twice", CheckExactlyOnce, "consumed message 3 from chain 2", func(n *streamNetwork) {
		n.getBlock(3, stopped).Consumed = slices.Repeat(n.getBlock(3, stopped).Consumed, 2)
	}},
	{"altered forward", CheckExactlyOnce, "but chain 0 sent", func(n *streamNetwork) { n.getBlock(3, payee).Consumed[0].Amount++ }},
	{"altered refund of height 0", CheckExactlyOnce, "but chain 9 sent", func(n *streamNetwork) { n.getBlock(3, payer).Consumed[0].BlockHeight++ }},
	{"message altered in the inbox", CheckExactlyOnce, "but chain 2 sent", func(n *streamNetwork) { n.getBlock(3, stopped).Consumed[0].Amount++ }},
	{"relay keeps a payment", CheckExactlyOnce, "did not forward", func(n *streamNetwork) { n.getBlock(2, relay).Consumed[0].Action = v4.ActionAccept }},
	{"expired operation", CheckExactlyOnce, "time to live", func(n *streamNetwork) { n.getBlock(4, payer).Operations[0].Operation.ID = buildID(1) }},
	{"reordered arrivals", CheckOrder, "after the arrival 2", func(n *streamNetwork) { slices.Reverse(n.getBlock(2, payee).Consumed) }},
	{"reordered inbox", CheckOrder, "while message 3 is parked", func(n *streamNetwork) {
		n.getBlock(3, stopped).Consumed[0].Message = n.getBody(2).Parked[1]
	}},
	{"arrival passes a parked message", CheckOrder, "while message 1 is parked", func(n *streamNetwork) {
		block := n.getBlock(2, payee)
		n.getBody(2).Parked, block.Consumed = append(n.getBody(2).Parked, block.Consumed[0].Message), block.Consumed[1:]
	}},
	{"gap in a stream", CheckOrder, "after message 8, expected 7", func(n *streamNetwork) { n.getBody(3).Incoming[0].Start++ }},
	{"wrong outgoing range", CheckOrder, "outgoing ranges", func(n *streamNetwork) { n.getBody(4).Outgoing[0].Start++ }},
	{"forked partition", CheckOrder, "certified batch 3", func(n *streamNetwork) { n.getHeader(4).Parent[0]++ }},
	{"wrong previous batch", CheckOrder, "as that of its previous block", func(n *streamNetwork) { n.getBlock(4, payer).PreviousBatch-- }},
	{"repeated ack", CheckOrder, "after one of", func(n *streamNetwork) { n.getBody(4).Acks[0].Height-- }},
	{"ack of an unsent message", CheckOutboxes, "sent only 10", func(n *streamNetwork) { n.getBody(5).Acks[0].Length = 11 }},
	{"ack before consumption", CheckOutboxes, "10 messages left the stream", func(n *streamNetwork) { n.getBody(5).Acks[0].Length = 10 }},
	{"unopened chain keeps a payment", CheckConservation, "which is not open", func(n *streamNetwork) {
		n.getBlock(2, unopened).Consumed[0].Action = v4.ActionAccept
	}},
	{"payments root", CheckEqualHashes, "payments root", func(n *streamNetwork) { n.getHeader(3).PaymentsRoot[0]++ }},
	{"invalid operation", CheckLedgerRules, "idempotency key has 0 bytes", func(n *streamNetwork) {
		n.getBlock(4, payer).Operations[0].Operation.Idempotency = &protocol.Idempotency{Lifetime: protocol.MaxIdempotencyLifetime}
	}},
	{"parked payment reported as credited", CheckClientResults, "reported as credited", func(n *streamNetwork) {
		n.payments[3].Status, n.payments[3].BatchHeight = "credited", 2
	}},
	{"refund reported as credited", CheckClientResults, "chain 9 refunded it", func(n *streamNetwork) { n.payments[5].Status = "credited" }},
	{"expired payment executed", CheckClientResults, "reported as expired", func(n *streamNetwork) { n.payments[7].Status = "expired" }},
}

func alterPayer(alter func(*cairnv1.Chain)) func(*streamNetwork) {
	return func(n *streamNetwork) {
		n.alterChain = func(chain *cairnv1.Chain) {
			if chain.Id == payer {
				alter(chain)
			}
		}
	}
}

// modelCases alter batches 2 to 5, or the node's answers, in a way that only a full model detects.
var modelCases = []streamViolationCase{
	{"repeated operation", CheckExactlyOnce, "again", func(n *streamNetwork) { n.getBlock(4, payer).Operations[0].Operation.ID = n.payments[0].ID }},
	{"altered parked message", CheckExactlyOnce, "chain 4 parked", func(n *streamNetwork) { n.getBody(2).Parked[1].Data = []byte{1} }},
	{"forked chain", CheckOrder, "certified block", func(n *streamNetwork) { n.getBlock(4, payer).Previous[0]++ }},
	{"overdraft", CheckConservation, "below 0", func(n *streamNetwork) { n.getBlock(4, payer).Operations[0].Operation.Legs[0].Amount = 1 << 40 }},
	{"listed balance", CheckConservation, "its payments give", alterPayer(func(c *cairnv1.Chain) { c.Balance++ })},
	{"listed state hash", CheckEqualHashes, "are certified", alterPayer(alterStateHash)},
	{"outbox not rebuilt", CheckOutboxes, "1 are unacknowledged", alterPayer(func(c *cairnv1.Chain) { c.OutboxMessages = 0 })},
	{"chain's state hash", CheckEqualHashes, "its inputs give", func(n *streamNetwork) { n.getBlock(2, payee).StateHash[0]++ }},
	{"accumulators", CheckEqualHashes, "its streams give", func(n *streamNetwork) { n.getHeader(5).MessagesRoot[0]++ }},
	{"partition's state hash", CheckEqualHashes, "inbox, refunds and outcomes", func(n *streamNetwork) { n.getHeader(5).StateHash[0]++ }},
	{"congestion hash", CheckEqualHashes, "congestion hash", func(n *streamNetwork) { n.getHeader(5).CongestionHash[0]++ }},
	{"manifest", CheckEqualHashes, "manifest root", func(n *streamNetwork) { n.getHeader(5).ManifestRoot.Hash[0]++ }},
	{"replay_from", CheckOutboxes, "replay_from", func(n *streamNetwork) { n.getHeader(5).ReplayFrom++ }},
	{"peaks of an ack", CheckOutboxes, "size or peaks", func(n *streamNetwork) { n.getBody(3).Acks[0].Peaks[0][0]++ }},
	{"ack of a batch before the consumption", CheckOutboxes, "consumed 7", func(n *streamNetwork) {
		n.getBody(3).Acks = nil
		n.getBody(4).Acks[0].Height = 2
	}},
	{"unfinished record lacks a message", CheckOutboxes, "does not record its 6", func(n *streamNetwork) { n.getBlock(2, payer).Unfinished.Root[0]++ }},
	{"unfinished record omitted", CheckOutboxes, "does not record its 6", func(n *streamNetwork) {
		n.getBlock(2, payer).Checkpoint = v4.CheckpointFlag
	}},
	{"invented congestion", CheckLedgerRules, "other congested chains", func(n *streamNetwork) {
		n.getBody(5).Acks[0].Congestion.Recipients = []protocol.ChainID{payee}
	}},
	{"payment to a congested chain", CheckLedgerRules, "is congested", func(n *streamNetwork) {
		n.getBody(4).Acks[0].Congestion.Recipients = []protocol.ChainID{payee}
	}},
	{"payment through a relay with a full stream", CheckLedgerRules, "is congested", func(n *streamNetwork) {
		n.getBody(4).Acks[0].Congestion.FullStreams = []protocol.PartitionID{0}
		leg := &n.getBlock(4, payer).Operations[0].Operation.Legs[0]
		leg.HasVia, leg.Via = true, relay
	}},
	{"congested subscriber", CheckLedgerRules, "lowest congested subscriber", func(n *streamNetwork) {
		n.getBody(3).Acks[0].Congestion.Recipients = []protocol.ChainID{subscriber}
	}},
	{"funded transfer declined", CheckLedgerRules, "expected applied", func(n *streamNetwork) {
		n.getBlock(4, payer).Operations[0].Result = protocol.ResultInsufficientFunds
	}},
	{"open chain refunds", CheckLedgerRules, "expected accept", func(n *streamNetwork) { n.getBlock(2, payee).Consumed[0].Action = v4.ActionRefund }},
	{"event for no subscriber", CheckLedgerRules, "expected forward with []", func(n *streamNetwork) {
		n.getBlock(2, relay).Consumed[0].Subscribers = []protocol.ChainID{subscriber}
	}},
	{"partition refunds for an open chain", CheckLedgerRules, "but it is open", func(n *streamNetwork) { n.getBlock(2, payee).Height = 0 }},
	{"block of an unopened chain", CheckLedgerRules, "is not open", func(n *streamNetwork) { n.getBlock(2, unopened).Height = 1 }},
}

func TestDetectsViolationsOfVersion4FromGenesis(t *testing.T) {
	runStreamViolationCases(t, startFromGenesis, slices.Concat(deliveryCases, modelCases))
}

func TestDetectsViolationsOfVersion4AfterAClosing(t *testing.T) {
	runStreamViolationCases(t, func(n *streamNetwork) Options {
		payments := n.payments
		n.payments = nil
		defer func() { n.payments = payments }()
		return Options{SincePath: n.saveClosing("", 1)}
	}, slices.Concat(deliveryCases, modelCases))
}

func alterQueues(alter func(isInbox bool, response *cairnv1.ListQueueResponse)) func(*streamNetwork) {
	return func(n *streamNetwork) {
		n.statusHeight = n.listHeight
		n.alterQueue = func(request *cairnv1.ListQueueRequest, response *cairnv1.ListQueueResponse) {
			alter(request.Destination == nil, response)
		}
	}
}

func TestDetectsViolationsOfVersion4FromState(t *testing.T) {
	dropMessages := func(fromInbox bool) func(*streamNetwork) {
		return alterQueues(func(isInbox bool, response *cairnv1.ListQueueResponse) {
			if isInbox == fromInbox {
				response.Messages = nil
			}
		})
	}
	alterStream := func(alter func(*cairnv1.StreamState)) func(*streamNetwork) {
		return alterQueues(func(_ bool, response *cairnv1.ListQueueResponse) { alter(response.Streams[0]) })
	}
	runStreamViolationCases(t, startFromEarlyState, slices.Concat(deliveryCases, []streamViolationCase{
		{"stream not rebuilt", CheckOutboxes, "does not list each", dropMessages(false)},
		{"inbox lacks a payment", CheckConservation, "the supply is", dropMessages(true)},
		{"acked differs from consumed", CheckOutboxes, "but consumed", alterStream(func(s *cairnv1.StreamState) { s.Acked.Bytes++ })},
		{"uncertified streams", CheckEqualHashes, "lists other streams", func(n *streamNetwork) {
			alterStream(func(s *cairnv1.StreamState) { s.Sent.Bytes++ })(n)
			n.statusHeight = 1
		}},
		{"lost block", CheckClientResults, "which the chain does not have", func(n *streamNetwork) { n.payments[0].BlockHeight = 9 }},
		{"lost payments", CheckClientResults, "were confirmed", func(n *streamNetwork) {
			for number := range byte(5) {
				n.payments = append(n.payments, &loadhistory.Payment{ID: buildID(number), Sender: payer, Status: "sent"})
			}
		}},
	}))
}

// The fixture's last batch is replaced by one of version 4.
func TestChangeToVersion4NeedsEmptyOutboxes(t *testing.T) {
	f := newFixture()
	f.certifyBodies()
	f.batches[3].Body.Original = &v4.Batch{}
	f.batches[3].Certificate.Header.ProtocolVersion = protocol.Version4
	for _, node := range f.nodes {
		node.statusHeight, node.listHeight = 4, 4
	}
	f.batches = append(f.batches, &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: protocol.Header{Timestamp: 5000}}})
	report, err := f.runAudit(t)
	require.NoError(t, err)
	requireViolation(t, report, CheckOutboxes, "unacknowledged messages at the change to protocol version 4")
	requireViolation(t, report, CheckOutboxes, "is in flight at the change to protocol version 4")
	requireViolation(t, report, CheckLedgerRules, "does not convert")
}

package receipt

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// version4Network certifies batches of one partition, and builds the receipts of firstLeg from them.
type version4Network struct {
	committee *protocoltest.Committee
	verifier  *protocol.Verifier
}

func newVersion4Network(t testing.TB) *version4Network {
	committee := protocoltest.NewCommittee(1, 1)
	committee.Record.ProtocolVersion = protocol.Version4
	return &version4Network{committee, committee.NewVerifier(t)}
}

// certifyBody returns nil for a malformed body. It does not execute it.
func (n *version4Network) certifyBody(height int, encoded []byte) *protocol.CertifiedBatch {
	batch, parameters := new(v4.Batch), &n.committee.Network.Parameters
	if batch.Decode(parameters, 0, encoded) != nil {
		return nil
	}
	body, summary := batch.Expand(parameters)
	header := protocol.Header{Height: protocol.BatchHeight(height), BodyHash: batch.BodyHash, BlocksRoot: batch.BlocksRoot}
	header.SetVersionFields(&n.committee.Record, body, protocol.Salt{byte(height)})
	return &protocol.CertifiedBatch{Certificate: n.committee.CertifyHeader(header, protocol.PhaseCommit), Body: body, Summary: summary}
}

// buildReceipts returns one receipt with every block of bodies, and one with their entries of firstLeg.
func (n *version4Network) buildReceipts(bodies [][]byte) [2]*cairnv1.Receipt {
	withBlocks := &cairnv1.Receipt{
		Version: VersionBlocks, NetworkId: n.committee.Network.ID.String(), Sender: uint64(firstLeg.Payer), Id: firstLeg.OperationID.String(),
	}
	withEntries := proto.CloneOf(withBlocks)
	withEntries.Version = VersionEntries
	for height, encoded := range bodies {
		batch := n.certifyBody(height+1, encoded)
		for index := 0; batch != nil && index < len(batch.Body.Blocks); index++ {
			withBlocks.Blocks = append(withBlocks.Blocks, codec.Encode(batch.ProveBlock(index)))
			if entry := batch.ProveEntry(batch.Body.Blocks[index].Chain, firstLeg); entry != nil {
				withEntries.Entries = append(withEntries.Entries, codec.Encode(entry))
			}
		}
	}
	return [2]*cairnv1.Receipt{withBlocks, withEntries}
}

// version4Route is a payment with one body for its execution and one for each step.
type version4Route struct {
	bodies [][]byte
	status cairnv1.Status
}

func buildRoute(status cairnv1.Status, executed v4.Executed, actions ...v4.Action) version4Route {
	executed.Operation.Chain, executed.Operation.ID = firstLeg.Payer, firstLeg.OperationID
	route, block := version4Route{status: status}, v4.Block{Chain: firstLeg.Payer, Height: 1, Operations: []v4.Executed{executed}}
	for step := 0; ; step++ {
		batch := v4.Batch{Body: v4.Body{Blocks: []v4.Block{block}}}
		batch.Encode(nil)
		route.bodies = append(route.bodies, batch.Encoded)
		if step == len(actions) {
			return route
		}
		consumed := v4.Consumed{Message: block.AppendOutgoing(nil)[0], Action: actions[step]}
		consumed.Sequence = protocol.Sequence(step + 1)
		block = v4.Block{Chain: consumed.Recipient, Height: protocol.BlockHeight(step + 2), Consumed: []v4.Consumed{consumed}}
		if consumed.Action == v4.ActionRefund {
			block.Height = 0 // The recipient is not open.
		}
	}
}

func listVersion4Routes() []version4Route {
	const credited, refunded = cairnv1.Status_STATUS_CREDITED, cairnv1.Status_STATUS_REFUNDED
	direct := []protocol.Leg{{Recipient: 2, Amount: 5, Reference: []byte("order-1")}}
	newTransfer := func(legs ...protocol.Leg) v4.Executed {
		return v4.Executed{Operation: protocol.Operation{Kind: protocol.OperationTransfer, Legs: legs}, Result: protocol.ResultApplied}
	}
	newPayout := func(operation protocol.Operation) v4.Executed {
		return v4.Executed{Operation: operation, Result: protocol.ResultApplied, Payout: direct}
	}
	relayed, repeated := newTransfer(protocol.Leg{Recipient: 2, Amount: 5, HasVia: true, Via: 3}), newTransfer(direct...)
	repeated.Operation.Idempotency = &protocol.Idempotency{Key: []byte("key")}
	repeated.Result, repeated.FirstID = protocol.ResultRepeated, protocol.ComposeOperationID(1, [16]byte{})
	return []version4Route{
		buildRoute(credited, newTransfer(direct...), v4.ActionAccept),
		buildRoute(credited, newTransfer(protocol.Leg{Recipient: 2, Amount: 5, HasVia: true, Via: firstLeg.Payer}), v4.ActionAccept),
		buildRoute(credited, relayed, v4.ActionForward, v4.ActionAccept),
		buildRoute(refunded, relayed, v4.ActionForward, v4.ActionRefund, v4.ActionAccept),
		buildRoute(credited, newPayout(protocol.Operation{Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: repeated.FirstID}}), v4.ActionAccept),
		buildRoute(refunded, newPayout(protocol.Operation{Kind: protocol.OperationCloseChain, Target: 2}), v4.ActionRefund, v4.ActionAccept),
		buildRoute(cairnv1.Status_STATUS_REPEATED, repeated),
	}
}

func listProofs(receipt *cairnv1.Receipt) [][]byte {
	if receipt.Version == VersionBlocks {
		return receipt.Blocks
	}
	return receipt.Entries
}

// Any change to the bytes of one proof makes a receipt fail.
func FuzzAlteredVersion4Receipt(f *testing.F) {
	var receipts []*cairnv1.Receipt
	var payments []*cairnv1.Payment
	network := newVersion4Network(f)
	for _, route := range listVersion4Routes() {
		for _, receipt := range network.buildReceipts(route.bodies) {
			payment, err := Verify(network.verifier, receipt)
			require.NoError(f, err)
			require.Equal(f, route.status, payment.Status)
			for index, proof := range listProofs(receipt) {
				f.Add(uint8(len(receipts)), uint8(index), uint16(0), uint8(0), []byte(nil))
				f.Add(uint8(len(receipts)), uint8(index), uint16(len(proof)-20), uint8(1), []byte{1})
			}
			receipts, payments = append(receipts, receipt), append(payments, payment)
		}
	}
	f.Fuzz(func(t *testing.T, receiptIndex, proofIndex uint8, offset uint16, removedCount uint8, inserted []byte) {
		altered, expected := proto.CloneOf(receipts[int(receiptIndex)%len(receipts)]), payments[int(receiptIndex)%len(receipts)]
		proofs := listProofs(altered)
		proof := &proofs[int(proofIndex)%len(proofs)]
		original, start := slices.Clone(*proof), int(offset)%len(*proof)
		*proof = slices.Replace(*proof, start, min(start+int(removedCount), len(*proof)), inserted...)
		payment, err := Verify(network.verifier, altered)
		if slices.Equal(original, *proof) {
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, payment))
		} else {
			require.Error(t, err)
		}
	})
}

// Whatever a quorum certifies in place of one batch, verification ends without a panic, and both forms of receipt agree on the leg.
func FuzzCertifiedVersion4Receipt(f *testing.F) {
	network, routes := newVersion4Network(f), listVersion4Routes()
	for routeIndex, route := range routes {
		for bodyIndex, body := range route.bodies {
			f.Add(uint8(routeIndex), uint8(bodyIndex), body)
		}
	}
	f.Fuzz(func(t *testing.T, routeIndex, bodyIndex uint8, body []byte) {
		bodies := slices.Clone(routes[int(routeIndex)%len(routes)].bodies)
		bodies[int(bodyIndex)%len(bodies)] = body
		receipts := network.buildReceipts(bodies)
		fromBlocks, blocksErr := VerifyLeg(network.verifier, receipts[0], new(uint32(0)))
		fromEntries, entriesErr := Verify(network.verifier, receipts[1])
		if entriesErr != nil {
			return
		}
		require.NoError(t, blocksErr)
		if countExecutions(network, bodies) == 1 {
			require.Equal(t, fromBlocks.Kind, fromEntries.Kind)
			expected, actual := fromBlocks.Legs[0], fromEntries.Legs[0]
			require.True(t, expected.Recipient == actual.Recipient && expected.Amount == actual.Amount && slices.Equal(expected.Reference, actual.Reference),
				"the blocks prove %v, and the entries %v", expected, actual)
		}
	})
}

// countExecutions counts the operations with the ID of firstLeg. No valid history has two.
func countExecutions(network *version4Network, bodies [][]byte) (count int) {
	for _, encoded := range bodies {
		var batch v4.Batch
		if batch.Decode(&network.committee.Network.Parameters, 0, encoded) != nil {
			continue
		}
		for _, block := range batch.Blocks {
			for _, executed := range block.Operations {
				if block.Chain == firstLeg.Payer && executed.Operation.ID == firstLeg.OperationID {
					count++
				}
			}
		}
	}
	return count
}

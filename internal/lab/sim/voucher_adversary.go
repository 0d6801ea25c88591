package sim

import (
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

const eventFalseVoucher = "voucher for a forged signature"

const (
	// wireVouchedOperations is the first byte of a payload with forwarded operations and their claims.
	wireVouchedOperations = 19
	// minVouchingCommittee is the smallest committee in which a leader trusts vouchers.
	minVouchingCommittee = 7
)

// vouchForForgedCopy makes the members with vouchesFalsely send every correct node operation with another signature, which they claim to have checked.
func (s *simulation) vouchForForgedCopy(operation *protocol.Operation) {
	if operation.Kind != protocol.OperationTransfer || s.getElapsed() < s.scenario.falseVoucherTime {
		return
	}
	forged, claims := *operation, []mempool.Claim{{Key: findSigningKey(operation)}}
	forged.Signature[0]++
	payload := codec.AppendList(codec.AppendList([]byte{wireVouchedOperations}, claims), []protocol.Operation{forged})
	for _, voucher := range s.listNodes(func(n *node) bool { return !n.isHonest() && n.adversary.vouchesFalsely }) {
		s.counters[eventFalseVoucher]++
		for _, n := range s.listNodes((*node).isHonest) {
			s.transmitMessage(envelope{voucher, n, s.network.PartitionOf(operation.Chain), peer.LaneReplica, payload})
		}
	}
}

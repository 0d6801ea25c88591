package consensus

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// exemption selects the owner signatures that one member skips in a batch without
// SplitsChecks. The eligible members form a ring, and an operation's digest exempts
// quorum-f-1 consecutive ones. Every quorum therefore has f+1 members that check
// the signature, and one of them is correct. The zero value skips nothing.
type exemption struct {
	// ringIndex is the member's index among the ringSize eligible members.
	ringIndex, ringSize int
	// exemptCount is the number of members that skip one signature.
	exemptCount int
}

// computeExemption uses only what a vote signs, so all voters derive the same ring.
// An exemption would save nothing at an inactive member, or at the leader, which
// has checked every operation at admission or rarely casts a prepare vote. Safety holds for any header.Leadership.
func computeExemption(committee *protocol.EpochRecord, header *protocol.Header, self protocol.MemberIndex) (result exemption) {
	for member := range protocol.MemberIndex(len(committee.Members)) {
		if !isActive(header, member) || member == header.Leadership.Leader {
			continue
		}
		if member == self {
			result.ringIndex = result.ringSize
			result.exemptCount = committee.Quorum() - committee.FaultLimit() - 1
		}
		result.ringSize++
	}
	return result
}

func (e exemption) coversOperation(operationDigest protocol.Hash) bool {
	return e.exemptCount > 0 && (int(binary.BigEndian.Uint16(operationDigest[:]))+e.ringIndex)%e.ringSize < e.exemptCount
}

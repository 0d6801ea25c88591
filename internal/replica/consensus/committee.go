package consensus

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// committee is the epoch that certifies the current height. It has no members while the epoch is unknown.
type committee struct {
	epoch  protocol.Epoch
	record *protocol.EpochRecord
	// keys is indexed by member index.
	keys []protocol.PublicKey
	// otherKeys is keys without this node's key.
	otherKeys []protocol.PublicKey
	isMember  bool
	self      protocol.MemberIndex
}

func (e *environment) newCommittee(epoch protocol.Epoch) *committee {
	record, known := e.config.Verifier.FindEpoch(epoch)
	if !known {
		return &committee{epoch: epoch, record: &protocol.EpochRecord{}}
	}
	c := &committee{epoch: epoch, record: record}
	c.self, c.isMember = record.FindMember(e.key)
	for _, member := range record.Members {
		c.keys = append(c.keys, member.Key)
		if member.Key != e.key {
			c.otherKeys = append(c.otherKeys, member.Key)
		}
	}
	return c
}

func (v *view) countMembers(condition func(protocol.MemberIndex) bool) (count int) {
	for member := range protocol.MemberIndex(len(v.committee.keys)) {
		if condition(member) {
			count++
		}
	}
	return count
}

// countInSmallerHalf counts the members that satisfy condition in each half, and
// returns the lower count.
func (v *view) countInSmallerHalf(condition func(protocol.MemberIndex) bool) int {
	var counts [protocol.HalfCount]int
	for member := range protocol.MemberIndex(len(v.committee.keys)) {
		if condition(member) {
			counts[protocol.GetMemberHalf(member)]++
		}
	}
	return slices.Min(counts[:])
}

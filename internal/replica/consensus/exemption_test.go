package consensus

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestEveryQuorumHasCorrectCheckerOfEachSignature(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		committee := &protocol.EpochRecord{Members: make([]protocol.Member, rapid.IntRange(1, 50).Draw(t, "memberCount"))}
		// A Byzantine proposer may name any members, also beyond the committee.
		header := &protocol.Header{Height: 1}
		header.Leadership.Active[0] = ^rapid.Uint64().Draw(t, "inactive")
		header.Leadership.Leader = protocol.MemberIndex(rapid.IntRange(0, 63).Draw(t, "leader"))
		digest, skipCount := rapid.Make[protocol.Hash]().Draw(t, "digest"), 0
		for member := range protocol.MemberIndex(len(committee.Members)) {
			validation := Validation{share: signatureShare{exemption: computeExemption(committee, header, member)}}
			if !validation.MustCheckSignature(digest) {
				skipCount++
			}
		}
		require.Greater(t, committee.Quorum()-skipCount, committee.FaultLimit())
	})
}

func TestExactQuorumChecksHalfOfTheSignatures(t *testing.T) {
	t.Parallel()
	const digestCount = 1 << 16
	committee, header := &protocol.EpochRecord{Members: make([]protocol.Member, 40)}, &protocol.Header{Height: 1}
	for member := range protocol.MemberIndex(committee.Quorum()) {
		header.Leadership.Active.Add(member)
	}
	for member, expectedShare := range map[protocol.MemberIndex]float64{header.Leadership.Leader: 1, 1: 0.5, 14: 0.5, 26: 0.5, 27: 1} {
		validation, checkCount := Validation{share: signatureShare{exemption: computeExemption(committee, header, member)}}, 0
		for prefix := range digestCount {
			var digest protocol.Hash
			binary.BigEndian.PutUint16(digest[:], uint16(prefix))
			if validation.MustCheckSignature(digest) {
				checkCount++
			}
		}
		require.InDelta(t, expectedShare, float64(checkCount)/digestCount, 0.001, "member %d", member)
	}
}

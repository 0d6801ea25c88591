package protocol

// Half is one of the two groups of members that share the owner signatures of a
// batch whose header has SplitsChecks set.
type Half uint8

// HalfCount is the number of Half values.
const HalfCount = 2

// GetMemberHalf returns the half of member. Indexes alternate between the halves,
// because members with adjacent indexes tend to fail together.
func GetMemberHalf(member MemberIndex) Half { return Half(member % HalfCount) }

// GetOperationHalf returns the half that checks the signature over operationDigest.
func GetOperationHalf(operationDigest Hash) Half { return Half(operationDigest[0] % HalfCount) }

// HasEnoughVotes reports whether c.Votes, if they are valid and from distinct
// members of committee, make c a lock or a certificate.
//
// A prepare vote of round 0 for a header with SplitsChecks covers only half of the
// owner signatures. That lock also needs f+1 votes from each half, for every chain,
// so that a correct member has checked each signature.
//
// From version 2, excluded chains matter only in a lock of round 0: a correct member's
// other votes exclude a chain only after it has verified a lock of the same header.
func (c *Certificate) HasEnoughVotes(committee *EpochRecord) bool {
	if committee.HasVersion(Version2) && (c.Round > 0 || c.Phase != PhasePrepare) {
		return len(c.Votes) >= committee.Quorum()
	}
	if !HasQuorum(c.Votes, committee.Quorum()) {
		return false
	}
	if !c.Header.SplitsChecks || c.Round > 0 || c.Phase != PhasePrepare {
		return true
	}
	halves := [HalfCount][]Vote{make([]Vote, 0, len(c.Votes)), make([]Vote, 0, len(c.Votes))}
	for _, vote := range c.Votes {
		half := GetMemberHalf(vote.Member)
		halves[half] = append(halves[half], vote)
	}
	return HasQuorum(halves[0], committee.FaultLimit()+1) && HasQuorum(halves[1], committee.FaultLimit()+1)
}

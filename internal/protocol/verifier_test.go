package protocol_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestQuorumsIntersectInAnHonestMember(t *testing.T) {
	for memberCount := 1; memberCount <= protocol.MaxMembers; memberCount++ {
		record := protocol.EpochRecord{Members: make([]protocol.Member, memberCount)}
		require.Greater(t, 2*record.Quorum()-memberCount, record.FaultLimit())
		require.GreaterOrEqual(t, record.Margin(), record.Quorum())
		require.LessOrEqual(t, record.Margin(), memberCount)
	}
	record := protocol.EpochRecord{Members: make([]protocol.Member, 40)}
	require.Equal(t, []int{13, 27, 31}, []int{record.FaultLimit(), record.Quorum(), record.Margin()})
}

func TestVerifyCertificateRejectsAlterationsOfACachedCertificate(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 2)
	verifier := committee.NewVerifier(t)
	signAgain := func(c *protocol.Certificate) {
		for member := range c.Votes {
			c.Votes[member] = committee.SignVote(c, member)
		}
	}
	for name, alter := range map[string]func(*protocol.Certificate){
		"no quorum":         func(c *protocol.Certificate) { c.Votes = c.Votes[:2] },
		"repeated voter":    func(c *protocol.Certificate) { c.Votes[2] = c.Votes[1] },
		"unordered voters":  func(c *protocol.Certificate) { slices.Reverse(c.Votes) },
		"unknown voter":     func(c *protocol.Certificate) { c.Votes[2].Member = 4 },
		"wrong voter":       func(c *protocol.Certificate) { c.Votes[2].Member = 3 },
		"forged extra vote": func(c *protocol.Certificate) { c.Votes = append(c.Votes, protocol.Vote{Member: 3}) },
		"other round":       func(c *protocol.Certificate) { c.Round++ },
		"other header":      func(c *protocol.Certificate) { c.Header.ReplayFrom++ },
		"other network":     func(c *protocol.Certificate) { c.Header.Network[0]++; signAgain(c) },
		"unknown partition": func(c *protocol.Certificate) { c.Header.Partition = 2; signAgain(c) },
		"signed height 0":   func(c *protocol.Certificate) { c.Header.Height = 0; signAgain(c) },
		"prepare votes":     func(c *protocol.Certificate) { c.Phase--; signAgain(c); c.Phase++ },
		"removed exclusion": func(c *protocol.Certificate) { c.Votes[0].Signature = committee.SignVote(c, 0, 7).Signature },
	} {
		certificate := committee.CertifyHeader(protocol.Header{Height: 5}, protocol.PhaseCommit)
		require.NoError(t, verifier.VerifyCertificate(certificate))
		alter(certificate)
		require.ErrorIs(t, verifier.VerifyCertificate(certificate), protocol.ErrInvalidCertificate, name)
	}
}

func TestEachChainNeedsItsOwnQuorum(t *testing.T) {
	for _, version := range []uint32{protocol.Version1, protocol.Version2} {
		committee := protocoltest.NewCommittee(4, 1)
		committee.Record.ProtocolVersion, committee.Genesis.Committee.ProtocolVersion = version, version
		committee.Network = committee.Genesis.Network()
		for _, phase := range []protocol.Phase{protocol.PhasePrepare, protocol.PhaseCommit} {
			for round := range protocol.Round(2) {
				hasEnoughVotes := func(excluded ...[]protocol.ChainID) bool {
					certificate := committee.CertifyHeader(protocol.Header{Height: 1}, phase)
					certificate.Round, certificate.Votes = round, nil
					for member, chains := range excluded {
						certificate.Votes = append(certificate.Votes, committee.SignVote(certificate, member, chains...))
					}
					isEnough := certificate.HasEnoughVotes(&committee.Record)
					err := committee.NewVerifier(t).VerifyCertificate(certificate)
					require.Equal(t, isEnough && phase == protocol.PhaseCommit, err == nil, "version %d, phase %d, round %d: %v", version, phase, round, err)
					return isEnough
				}
				followsLock := version >= protocol.Version2 && (round > 0 || phase == protocol.PhaseCommit)
				require.True(t, hasEnoughVotes([]protocol.ChainID{1}, []protocol.ChainID{2, 3}, nil, nil))
				require.Equal(t, followsLock, hasEnoughVotes([]protocol.ChainID{3}, []protocol.ChainID{2, 3}, nil, nil))
				require.Equal(t, followsLock, hasEnoughVotes([]protocol.ChainID{1}, nil, nil))
				require.False(t, hasEnoughVotes(nil, nil))
			}
		}
	}
}

func TestLockNeverCertifies(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	verifier, lock := committee.NewVerifier(t), committee.CertifyHeader(protocol.Header{Height: 1}, protocol.PhasePrepare)
	require.NoError(t, verifier.VerifyLock(lock))
	verifier.MarkVerified(lock)
	require.Error(t, verifier.VerifyCertificate(lock))
	require.False(t, verifier.IsCertified(lock.Header.ComputeHash()))
}

func TestGenesisCertificateIsAcceptedOnlyUnaltered(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 2)
	verifier := committee.NewVerifier(t)
	for name, alter := range map[string]func(*protocol.Certificate){
		"manifest": func(c *protocol.Certificate) { c.Header.ManifestRoot.Count++ },
		"round":    func(c *protocol.Certificate) { c.Round++ },
		"votes":    func(c *protocol.Certificate) { c.Votes = []protocol.Vote{{Member: 999}} },
	} {
		certificate := committee.Genesis.Certificate(1)
		require.NoError(t, verifier.VerifyCertificate(certificate))
		alter(certificate)
		require.ErrorIs(t, verifier.VerifyCertificate(certificate), protocol.ErrInvalidCertificate, name)
	}
}

func TestVerifierFollowsEpochChanges(t *testing.T) {
	first := protocoltest.NewCommittee(4, 2)
	second, toSecond := first.ProposeSuccessor()
	third, toThird := second.ProposeSuccessor()
	changes := []*protocol.EpochChange{
		first.CertifyChange(toSecond, protocol.ResultApplied), second.CertifyChange(toThird, protocol.ResultApplied),
	}
	verifier, latest := first.NewVerifier(t), third.CertifyHeader(protocol.Header{Height: 9}, protocol.PhaseCommit)
	require.ErrorIs(t, verifier.VerifyCertificate(latest), protocol.ErrUnknownEpoch)
	require.ErrorIs(t, verifier.AddEpochChange(changes[1]), protocol.ErrUnknownEpoch)

	var partitions sync.WaitGroup
	for range 4 {
		partitions.Go(func() {
			for _, change := range changes {
				assert.NoError(t, verifier.AddEpochChange(change))
			}
			assert.NoError(t, verifier.VerifyCertificate(latest))
		})
	}
	partitions.Wait()
	require.Equal(t, &third.Record, verifier.LatestEpoch())
	for after, expectedCount := range []int{2, 1, 0, 0} {
		require.Len(t, verifier.ListEpochChanges(protocol.Epoch(after)), expectedCount)
	}

	retired := first.CertifyHeader(protocol.Header{Height: 10}, protocol.PhaseCommit)
	require.Error(t, third.NewVerifier(t).VerifyCertificate(retired), "a newer trust root refuses retired keys")
}

func TestAddEpochChangeRejectsInvalidProofs(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 2)
	verifier := committee.NewVerifier(t)
	next, change := committee.ProposeSuccessor()
	require.Error(t, verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultEpochMismatch)), "declined")
	require.Error(t, verifier.AddEpochChange(next.CertifyChange(change, protocol.ResultApplied)), "self-certified")
	altered := committee.CertifyChange(change, protocol.ResultApplied)
	altered.Block.Height++
	require.Error(t, verifier.AddEpochChange(altered), "block is not in the batch")

	conflicting := *change
	conflicting.Record.GovernanceThreshold++
	require.ErrorIs(t, verifier.AddEpochChange(committee.CertifyChange(&conflicting, protocol.ResultApplied)), protocol.ErrUnauthorized)
	require.Zero(t, verifier.LatestEpoch().Epoch)

	require.NoError(t, verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)))
	conflicting.GovernanceSignatures = committee.ApproveDigest(conflicting.Record.ComputeDigest(committee.Network.ID))
	require.ErrorContains(t, verifier.AddEpochChange(committee.CertifyChange(&conflicting, protocol.ResultApplied)), "already certified")
}

func TestVerifyCommitteeChangeRequiresGovernanceAndReadiness(t *testing.T) {
	previous := protocoltest.NewCommittee(4, 2)
	current, previousChange := previous.ProposeSuccessor()
	verifier := current.NewVerifier(t)
	for name, alter := range map[string]func(*protocol.CommitteeChange){
		"below threshold": func(c *protocol.CommitteeChange) { c.GovernanceSignatures = c.GovernanceSignatures[:1] },
		"repeated key":    func(c *protocol.CommitteeChange) { c.GovernanceSignatures[1] = c.GovernanceSignatures[0] },
		"altered record":  func(c *protocol.CommitteeChange) { c.Record.GovernanceThreshold = 1 },
		"retired keys": func(c *protocol.CommitteeChange) {
			c.GovernanceSignatures = previous.ApproveDigest(c.Record.ComputeDigest(current.Network.ID))
		},
		"other network": func(c *protocol.CommitteeChange) {
			c.GovernanceSignatures = current.ApproveDigest(c.Record.ComputeDigest(protocol.Hash{1}))
		},
		"missing partition":  func(c *protocol.CommitteeChange) { c.Readiness = c.Readiness[:1] },
		"repeated partition": func(c *protocol.CommitteeChange) { c.Readiness[1] = c.Readiness[0] },
		"lagging partition":  func(c *protocol.CommitteeChange) { c.Readiness[1] = previousChange.Readiness[1] },
		"forged readiness":   func(c *protocol.CommitteeChange) { c.Readiness[1].Round++ },
	} {
		_, change := current.ProposeSuccessor()
		require.NoError(t, verifier.VerifyCommitteeChange(change))
		alter(change)
		require.Error(t, verifier.VerifyCommitteeChange(change), name)
	}
}

func TestLostDiskStatementIsBoundToMemberAndPeriod(t *testing.T) {
	committee, start := protocoltest.NewCommittee(4, 1), protocoltest.GenesisTime
	verifier := committee.NewVerifier(t)
	statement := protocol.LostDiskStatement{Member: committee.Record.Members[0].Key, NotBefore: start, NotAfter: start.Add(time.Hour)}
	statement.Signatures = committee.ApproveDigest(statement.ComputeDigest(committee.Network.ID))
	require.NoError(t, verifier.VerifyLostDiskStatement(&statement, start))
	require.Error(t, verifier.VerifyLostDiskStatement(&statement, start.Add(-time.Minute)))
	require.Error(t, verifier.VerifyLostDiskStatement(&statement, statement.NotAfter+1))

	otherMember, extended := statement, statement
	otherMember.Member = committee.Record.Members[1].Key
	extended.NotAfter++
	require.ErrorIs(t, verifier.VerifyLostDiskStatement(&otherMember, start), protocol.ErrUnauthorized)
	require.ErrorIs(t, verifier.VerifyLostDiskStatement(&extended, start), protocol.ErrUnauthorized)
}

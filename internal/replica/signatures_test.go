package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

func TestVerdictDependsOnTheExecutedSignatureAndNotOnTheListedOne(t *testing.T) {
	other := protocoltest.NewSigner("other")
	for name, test := range map[string]struct {
		listedOwner, listedSigner, signer protocol.Signer
		expectedLateCount                 int
		expected                          error
	}{
		"listed":                          {ownerSigner, ownerSigner, ownerSigner, 0, nil},
		"listed, forged":                  {ownerSigner, other, other, 0, ErrInvalidSignature},
		"not listed":                      {nil, nil, ownerSigner, 1, nil},
		"not listed, forged":              {nil, nil, other, 1, ErrInvalidSignature},
		"valid under the listed key only": {other, other, other, 1, ErrInvalidSignature},
		"valid only in the list":          {ownerSigner, ownerSigner, other, 1, ErrInvalidSignature},
		"invalid only in the list":        {ownerSigner, other, ownerSigner, 1, nil},
		"listed with a wrong key":         {other, ownerSigner, ownerSigner, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			scheduler, committee := eventloop.NewScheduler(1, time.Unix(0, 0)), protocoltest.NewCommittee(4, 1)
			stage := signatureStage{loop: scheduler.NewLoop(), verifier: committee.NewVerifier(t), onJobDone: func() {}}
			operation := protocol.Operation{Chain: 7, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 1, Amount: 1}}}
			digest := operation.ComputeDigest(committee.Network.ID)
			operation.Signature = test.signer.Sign(digest)
			isVerified := func(protocol.SignatureCheck) bool { return false }
			if test.listedOwner != nil {
				check := protocol.SignatureCheck{Key: test.listedOwner.PublicKey(), Digest: digest, Signature: test.listedSigner.Sign(digest)}
				stage.startEarlyJob(&consensus.SignatureList{Height: 1, Checks: []protocol.SignatureCheck{check}}, isVerified)
			}

			signatures := &proposalSignatures{early: stage.takeEarlyJob(1)}
			authorizations := []chain.Request{{Operation: &operation, Digest: digest, Key: ownerSigner.PublicKey()}}
			stage.startLateJob(signatures, authorizations, func(protocol.Hash) bool { return true }, isVerified)

			require.True(t, scheduler.RunUntil(time.Second, signatures.isDone))
			require.ErrorIs(t, signatures.findError(), test.expected)
			require.Len(t, signatures.late.checks, test.expectedLateCount)
			require.Nil(t, stage.takeEarlyJob(1), "a later round must not get a job that may be canceled")
		})
	}
}

// groupRecorder records the validity of each signature of each group.
type groupRecorder struct {
	protocol.Scheme
	groups [][]bool
}

func (r *groupRecorder) VerifyBatch(checks []protocol.SignatureCheck) (bool, []bool) {
	var group []bool
	for _, check := range checks {
		group = append(group, r.Verify(check.Key, check.Digest, check.Signature))
	}
	r.groups = append(r.groups, group)
	return !slices.Contains(group, false), group
}

func TestPeerThatForwardsInvalidSignaturesSpoilsNoOtherGroup(t *testing.T) {
	const operationCount = 3 * mempool.MaxSuspectRequests
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	leader, forger := c.findLeaderAndVoter()
	forwardForgeries := func(count int) {
		operations := c.newTransfers(count)
		for _, operation := range operations {
			operation.Signature[0]++
		}
		leader.receiveOperations(forger, operations)
	}
	forwardForgeries(1)
	c.RunFor(time.Second)
	recorder := &groupRecorder{Scheme: protocol.Ed25519}
	var err error
	leader.signatures.verifier, err = protocol.NewVerifier(c.committee.Genesis, recorder, nil)
	require.NoError(t, err)

	forwardForgeries(operationCount)
	results := leader.startOperations(c.newTransfers(operationCount)...)
	c.waitUntil("results", func() bool { return len(results) == operationCount && leader.mempool.CountOperations() == 0 })

	require.Len(t, slices.Concat(recorder.groups...), 2*operationCount)
	for _, group := range recorder.groups {
		if slices.Contains(group, false) {
			require.NotContains(t, group, true)
			require.LessOrEqual(t, len(group), mempool.MaxSuspectRequests)
		}
	}
}

func TestSmallPartsOfADraftAreCheckedInOneGroup(t *testing.T) {
	for name, test := range map[string]struct {
		partSizes, expectedSizes []int
		isComplete               bool
	}{
		"small parts":       {[]int{60, 70, 10}, []int{140}, true},
		"a large part":      {[]int{10, minPartialGroup, 20, 30}, []int{10 + minPartialGroup, 50}, true},
		"a lost final part": {[]int{60, 70}, []int{130}, false},
	} {
		t.Run(name, func(t *testing.T) {
			scheduler, recorder := eventloop.NewScheduler(1, time.Unix(0, 0)), &groupRecorder{Scheme: protocol.Ed25519}
			verifier, err := protocol.NewVerifier(protocoltest.NewCommittee(4, 1).Genesis, recorder, nil)
			require.NoError(t, err)
			stage := signatureStage{loop: scheduler.NewLoop(), verifier: verifier, onJobDone: func() {}}
			for part, size := range test.partSizes {
				list := consensus.SignatureList{Height: 1, IsPartial: !test.isComplete || part < len(test.partSizes)-1}
				for index := range size {
					list.Checks = append(list.Checks, protocol.SignatureCheck{Digest: protocol.Hash{byte(part), byte(index)}})
				}
				stage.startEarlyJob(&list, func(protocol.SignatureCheck) bool { return false })
			}

			require.True(t, scheduler.RunUntil(time.Second, stage.takeEarlyJob(1).isDone))

			var sizes []int
			for _, group := range recorder.groups {
				sizes = append(sizes, len(group))
			}
			require.ElementsMatch(t, test.expectedSizes, sizes)
		})
	}
}

package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

func TestVerdictDependsOnTheExecutedKeyAndNotOnThePredictedOne(t *testing.T) {
	other := protocoltest.NewSigner("other")
	for name, test := range map[string]struct {
		predicted, signer protocol.Signer
		expectedLateCount int
		expected          error
	}{
		"right prediction":               {ownerSigner, ownerSigner, 0, nil},
		"right prediction, forged":       {ownerSigner, other, 0, ErrInvalidSignature},
		"no prediction":                  {nil, ownerSigner, 1, nil},
		"no prediction, forged":          {nil, other, 1, ErrInvalidSignature},
		"former owner predicted":         {other, ownerSigner, 1, nil},
		"former owner predicted, signed": {other, other, 1, ErrInvalidSignature},
	} {
		t.Run(name, func(t *testing.T) {
			scheduler, committee := eventloop.NewScheduler(1, time.Unix(0, 0)), protocoltest.NewCommittee(4, 1)
			stage := signatureStage{loop: scheduler.NewLoop(), verifier: committee.NewVerifier(t)}
			operation := protocol.Operation{Chain: 7, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 1, Amount: 1}}}
			digest := operation.ComputeDigest(committee.Network.ID)
			operation.Signature = test.signer.Sign(digest)
			if test.predicted != nil {
				stage.learnKey(&chain.Request{Operation: &operation, Key: test.predicted.PublicKey()})
			}
			body := &protocol.Body{Blocks: []protocol.Block{{Chain: 7, Operations: []protocol.ExecutedOperation{{Operation: operation}}}}}
			signatures := &proposalSignatures{
				isAssigned: func(protocol.Hash) bool { return true }, isVerified: func(chain.Request) bool { return false }, onJobDone: func() {},
			}

			stage.startEarlyJob(signatures, body)
			stage.startLateJob(signatures, []chain.Request{{Operation: &operation, Digest: digest, Key: ownerSigner.PublicKey()}})

			require.True(t, scheduler.RunUntil(time.Second, signatures.isDone))
			require.ErrorIs(t, signatures.findError(), test.expected)
			require.Len(t, signatures.late.requests, test.expectedLateCount)
			require.Equal(t, ownerSigner.PublicKey(), stage.predictedKeys[7])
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

package replica

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

// Signatures are verified in groups, on several cores. A large group costs a third less per
// signature. Where nothing else runs meanwhile, up to maxSmallGroupSignatures are split into
// small groups, which finish sooner.
const (
	smallSignatureGroup, largeSignatureGroup = 64, 512
	maxSmallGroupSignatures                  = 3 * smallSignatureGroup
	// maxPredictedKeys bounds signatureStage.predictedKeys to about 10 MB.
	maxPredictedKeys = 100_000
)

// signatureStage checks owner signatures outside the loop.
type signatureStage struct {
	loop     eventloop.Loop
	verifier *protocol.Verifier
	// predictedKeys holds the key of each chain's latest checked transfer, so that a signature can be
	// checked before the execution names its key. No verdict depends on a prediction.
	predictedKeys map[protocol.ChainID]protocol.PublicKey
}

// signatureJob is one offloaded check. Its results may be read once isDone is set.
type signatureJob struct {
	requests []chain.Request
	results  []error
	isDone   bool
}

// proposalSignatures is the check of one proposal. The early job runs beside
// the execution, with predicted keys. The late job has what that one lacks.
type proposalSignatures struct {
	// isAssigned reports this voter's share of the digests, and isVerified what admission has checked.
	isAssigned func(protocol.Hash) bool
	isVerified func(chain.Request) bool
	// onJobDone runs on the loop.
	onJobDone func()

	early, late signatureJob
	// confirmedIndexes lists the early requests that the execution turned out to need.
	confirmedIndexes []int
	isCanceled       atomic.Bool
}

// verifyRequests returns, for each request, nil or why it is not authorized. Any goroutine may call it.
func (s *signatureStage) verifyRequests(requests []chain.Request) []error {
	groupSize := largeSignatureGroup
	if len(requests) <= maxSmallGroupSignatures {
		groupSize = smallSignatureGroup
	}
	return s.verifyInGroups(requests, groupSize, new(atomic.Bool))
}

// verifyCheck is verifyRequests for the mempool's operations. It also validates the keys of those that are authorized.
func (s *signatureStage) verifyCheck(check *mempool.Check) []error {
	results := append(s.verifyAdmitted(check.Requests[:check.FirstSuspect]), s.verifyAdmitted(check.Requests[check.FirstSuspect:])...)
	for index := range results {
		if results[index] != nil {
			continue
		}
		if err := check.Requests[index].Operation.ValidateKeys(); err != nil {
			results[index] = fmt.Errorf("%w: %w", ErrInvalidOperation, err)
		}
	}
	return results
}

// verifyAdmitted is verifyRequests, except that a committee change must first pass checkApprovals.
func (s *signatureStage) verifyAdmitted(requests []chain.Request) []error {
	if !slices.ContainsFunc(requests, func(request chain.Request) bool { return request.Operation.Change != nil }) {
		return s.verifyRequests(requests)
	}
	results := make([]error, len(requests))
	var remaining []chain.Request
	var indexes []int
	for index, request := range requests {
		if change := request.Operation.Change; change != nil {
			results[index] = s.checkApprovals(change)
		}
		if results[index] == nil {
			remaining, indexes = append(remaining, request), append(indexes, index)
		}
	}
	for position, err := range s.verifyRequests(remaining) {
		results[indexes[position]] = err
	}
	return results
}

// checkApprovals refuses a change whose first signature under a governance key is invalid, so that a change without an
// approval costs one signature check, like any other operation. Voters ignore such a signature, and must not call this.
func (s *signatureStage) checkApprovals(change *protocol.CommitteeChange) error {
	previous, isKnown := s.verifier.FindEpoch(change.Record.Epoch - 1)
	if !isKnown {
		return nil
	}
	for _, signed := range change.GovernanceSignatures {
		if !slices.Contains(previous.GovernanceKeys, signed.Key) {
			continue
		}
		if !previous.SelectScheme(s.verifier.Scheme()).Verify(signed.Key, change.Record.ComputeDigest(s.verifier.Network().ID), signed.Signature) {
			return fmt.Errorf("%w: %w: the signature of governance key %s is not for this committee", ErrInvalidSignature, protocol.ErrUnauthorized, signed.Key)
		}
		break
	}
	return nil
}

// verifyInGroups gives ErrInterrupted for the groups that have not begun when isCanceled is set.
func (s *signatureStage) verifyInGroups(requests []chain.Request, groupSize int, isCanceled *atomic.Bool) []error {
	results := make([]error, len(requests))
	groupCount := (len(requests) + groupSize - 1) / groupSize
	s.loop.RunParallel(groupCount, func(group int) {
		start, end := group*len(requests)/groupCount, (group+1)*len(requests)/groupCount
		if !isCanceled.Load() {
			s.verifyGroup(requests[start:end], results[start:end])
			return
		}
		for index := start; index < end; index++ {
			results[index] = ErrInterrupted
		}
	})
	return results
}

func (s *signatureStage) verifyGroup(requests []chain.Request, results []error) {
	checks, indexes := make([]protocol.SignatureCheck, 0, len(requests)), make([]int, 0, len(requests))
	for index := range requests {
		request := &requests[index]
		if request.Operation.Kind != protocol.OperationChangeCommittee {
			checks, indexes = append(checks, newSignatureCheck(request)), append(indexes, index)
		} else if err := s.verifier.VerifyCommitteeChange(request.Operation.Change); err != nil {
			results[index] = fmt.Errorf("%w: %w", ErrInvalidSignature, err)
		}
	}
	allValid, valid := s.verifier.Scheme().VerifyBatch(checks)
	for checkIndex, index := range indexes {
		if !allValid && !valid[checkIndex] {
			results[index] = fmt.Errorf("%w: chain %d requires key %s", ErrInvalidSignature, requests[index].Operation.Chain, requests[index].Key)
		}
	}
}

func newSignatureCheck(request *chain.Request) protocol.SignatureCheck {
	return protocol.SignatureCheck{Key: request.Key, Digest: request.Digest, Signature: request.Operation.Signature}
}

// forgetChangedKeys must receive the authorizations of each committed batch. Any operation but
// a transfer may change the owner, and a wrong prediction makes its whole group expensive.
func (s *signatureStage) forgetChangedKeys(authorizations []chain.Request) {
	for index := range authorizations {
		if operation := authorizations[index].Operation; operation.Kind != protocol.OperationTransfer {
			delete(s.predictedKeys, operation.Chain)
		}
	}
}

func (s *signatureStage) learnKey(request *chain.Request) {
	if s.predictedKeys == nil || len(s.predictedKeys) >= maxPredictedKeys {
		s.predictedKeys = map[protocol.ChainID]protocol.PublicKey{}
	}
	if request.Operation.Kind == protocol.OperationTransfer {
		s.predictedKeys[request.Operation.Chain] = request.Key
	}
}

// startEarlyJob starts to check the transfers of body that have a predicted key.
func (s *signatureStage) startEarlyJob(signatures *proposalSignatures, body *protocol.Body) {
	networkID := s.verifier.Network().ID
	for blockIndex := range body.Blocks {
		block := &body.Blocks[blockIndex]
		for index := range block.Operations {
			request := chain.Request{Operation: &block.Operations[index].Operation}
			if request.Operation.Kind != protocol.OperationTransfer {
				break
			}
			request.Digest = request.Operation.ComputeDigest(networkID)
			if !signatures.isAssigned(request.Digest) {
				continue
			}
			request.Key = s.predictedKeys[block.Chain]
			if !request.Key.IsZero() && !signatures.isVerified(request) {
				signatures.early.requests = append(signatures.early.requests, request)
			}
		}
	}
	s.startJob(signatures, &signatures.early)
}

// startLateJob starts to check the authorizations of the executed body, except for those
// whose key, digest and signature are in the early job. Both lists are in block order.
func (s *signatureStage) startLateJob(signatures *proposalSignatures, authorizations []chain.Request) {
	early, earlyIndex := signatures.early.requests, 0
	for index := range authorizations {
		request := &authorizations[index]
		for earlyIndex < len(early) && early[earlyIndex].Operation.Chain < request.Operation.Chain {
			earlyIndex++
		}
		switch {
		case request.Operation.Kind != protocol.OperationChangeCommittee && !signatures.isAssigned(request.Digest):
		case earlyIndex < len(early) && newSignatureCheck(&early[earlyIndex]) == newSignatureCheck(request):
			signatures.confirmedIndexes = append(signatures.confirmedIndexes, earlyIndex)
			earlyIndex++
		case !signatures.isVerified(*request):
			signatures.late.requests = append(signatures.late.requests, *request)
			s.learnKey(request)
		}
	}
	s.startJob(signatures, &signatures.late)
}

func (s *signatureStage) startJob(signatures *proposalSignatures, job *signatureJob) {
	if len(job.requests) == 0 {
		job.isDone = true
		return
	}
	s.loop.Offload(func() { job.results = s.verifyInGroups(job.requests, largeSignatureGroup, &signatures.isCanceled) }, func() {
		job.isDone = true
		signatures.onJobDone()
	})
}

// cancel accepts a nil receiver.
func (p *proposalSignatures) cancel() {
	if p != nil {
		p.isCanceled.Store(true)
	}
}

func (p *proposalSignatures) isDone() bool { return p.early.isDone && p.late.isDone }

// findError returns the first failure among the signatures that the execution needs.
func (p *proposalSignatures) findError() error {
	for _, index := range p.confirmedIndexes {
		if err := p.early.results[index]; err != nil {
			return fmt.Errorf("operation %s: %w", p.early.requests[index].Operation.ID, err)
		}
	}
	for index, err := range p.late.results {
		if err != nil {
			return fmt.Errorf("operation %s: %w", p.late.requests[index].Operation.ID, err)
		}
	}
	return nil
}

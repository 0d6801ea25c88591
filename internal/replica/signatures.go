package replica

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

// Signatures are verified in groups, on several cores. A large group costs a third less per
// signature. Where nothing else runs meanwhile, up to maxSmallGroupSignatures are split into
// small groups, which finish sooner.
const (
	smallSignatureGroup, largeSignatureGroup = 64, 512
	// Up to maxUnqueuedSignatures are checked without waiting for a compute slot, which takes longer than they do.
	maxUnqueuedSignatures   = 8
	maxSmallGroupSignatures = 3 * smallSignatureGroup
)

// signatureStage checks owner signatures outside the loop.
type signatureStage struct {
	loop     eventloop.Loop
	verifier *protocol.Verifier
	// onJobDone runs on the loop.
	onJobDone func()
	// early holds the job of each height until a validation takes it. validatedHeight is that of the latest validation.
	early               map[protocol.BatchHeight]*earlyJob
	validatedHeight     protocol.BatchHeight
	forgedProposalCount uint64
}

// signatureJob is one offloaded check. Its results may be read once isDone is set.
type signatureJob struct {
	checks  []protocol.SignatureCheck
	results []error
	// changes holds committee changes, and changeError the first failure among them.
	changes     []*protocol.Operation
	changeError error

	isDone     bool
	isCanceled atomic.Bool
}

// proposalSignatures is the check of one proposal. The early job, which may be nil, has begun
// before the execution. The late job has what that one lacks.
type proposalSignatures struct {
	early *earlyJob
	late  signatureJob
	// confirmed lists the early checks that the vote needs.
	confirmed []earlyCheck
	// listedCount is the number of early checks that are in the batch, whether or not the vote needs them.
	listedCount int
	// isDeferred makes the caller of startLateJob start the late job. That clears it if the job is empty.
	isDeferred bool
}

// verifyRequests returns, for each request, nil or why it is not authorized. Any goroutine may call it.
func (s *signatureStage) verifyRequests(requests []engine.Request) []error {
	groupSize := largeSignatureGroup
	if len(requests) <= maxSmallGroupSignatures {
		groupSize = smallSignatureGroup
	}
	ownerResults := s.verifyInGroups(listSignatureChecks(requests), groupSize, new(atomic.Bool))
	results := make([]error, len(requests))
	for index, request := range requests {
		if request.Operation.Kind == protocol.OperationChangeCommittee {
			results[index] = s.verifyCommitteeChange(request.Operation)
			continue
		}
		if ownerResults[0] != nil {
			results[index] = fmt.Errorf("%w: chain %d requires key %s", ownerResults[0], request.Operation.Chain, request.Key)
		}
		ownerResults = ownerResults[1:]
	}
	return results
}

func (s *signatureStage) verifyCommitteeChange(operation *protocol.Operation) error {
	if err := s.verifier.VerifyCommitteeChange(operation.Change); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSignature, err)
	}
	return nil
}

// verifyCheck is verifyRequests for the mempool's operations. It also validates the keys of those that are authorized.
func (s *signatureStage) verifyCheck(check *mempool.Check) []error {
	s.computeHints(check.Requests)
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

// computeHints fills the hints of requests that are zero. That takes the square roots which their checks then save.
func (s *signatureStage) computeHints(requests []engine.Request) {
	groupCount := (len(requests) + largeSignatureGroup - 1) / largeSignatureGroup
	computeGroup := func(group int) {
		var key protocol.PublicKey
		var keyHint [protocol.HintBytes]byte
		for _, request := range requests[group*len(requests)/groupCount : (group+1)*len(requests)/groupCount] {
			if request.Hints == nil || *request.Hints != (protocol.SignatureHints{}) {
				continue
			}
			if request.Key != key {
				key, keyHint = request.Key, request.Key.ComputeHint()
			}
			commitmentHint := request.Operation.Signature.ComputeCommitmentHint()
			copy(request.Hints[copy(request.Hints[:], commitmentHint[:]):], keyHint[:])
		}
	}
	if groupCount == 1 {
		computeGroup(0)
	} else {
		s.loop.RunParallel(groupCount, computeGroup)
	}
}

// verifyAdmitted is verifyRequests, except that a committee change must first pass checkApprovals.
func (s *signatureStage) verifyAdmitted(requests []engine.Request) []error {
	if !slices.ContainsFunc(requests, func(request engine.Request) bool { return request.Operation.Change != nil }) {
		return s.verifyRequests(requests)
	}
	results := make([]error, len(requests))
	var remaining []engine.Request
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

// verifyInGroups returns nil or ErrInvalidSignature for each check, and ErrInterrupted for
// the groups that have not begun when isCanceled is set.
func (s *signatureStage) verifyInGroups(checks []protocol.SignatureCheck, groupSize int, isCanceled *atomic.Bool) []error {
	results := slices.Repeat([]error{ErrInterrupted}, len(checks))
	groupCount := (len(checks) + groupSize - 1) / groupSize
	verifyGroup := func(group int) {
		if isCanceled.Load() {
			return
		}
		start, end := group*len(checks)/groupCount, (group+1)*len(checks)/groupCount
		allValid, valid := s.verifier.Scheme().VerifyBatch(checks[start:end])
		for index := start; index < end; index++ {
			results[index] = ErrInvalidSignature
			if allValid || valid[index-start] {
				results[index] = nil
			}
		}
	}
	if groupCount == 1 && len(checks) <= maxUnqueuedSignatures {
		verifyGroup(0)
	} else {
		s.loop.RunParallel(groupCount, verifyGroup)
	}
	return results
}

// startLateJob runs outside the loop, after the execution. It starts to check the committee changes of
// authorizations, and the owner signatures that isAssigned selects, except for those that the early job has or that isVerified reports.
func (s *signatureStage) startLateJob(
	signatures *proposalSignatures, authorizations []engine.Request,
	isAssigned func(protocol.Hash) bool, isVerified func(protocol.SignatureCheck) bool,
) {
	if signatures.early != nil {
		signatures.confirmed = make([]earlyCheck, 0, min(signatures.early.checkCount, len(authorizations)))
	}
	for index := range authorizations {
		request := &authorizations[index]
		if request.Operation.Kind == protocol.OperationChangeCommittee {
			signatures.late.changes = append(signatures.late.changes, request.Operation)
			continue
		}
		check := request.NewSignatureCheck()
		early, isListed := signatures.early.findCheck(check)
		if isListed {
			signatures.listedCount++
		}
		switch {
		case !isAssigned(check.Digest):
		case isListed:
			signatures.confirmed = append(signatures.confirmed, early)
		case !isVerified(check):
			signatures.late.checks = append(signatures.late.checks, check)
		}
	}
	if signatures.isDeferred = signatures.isDeferred && len(signatures.late.checks) > 0; !signatures.isDeferred {
		s.startJob(&signatures.late)
	}
}

func (s *signatureStage) startJob(job *signatureJob) {
	if len(job.checks)+len(job.changes) == 0 {
		job.isDone = true
		return
	}
	s.loop.Offload(func() { s.runJob(job) }, func() {
		job.isDone = true
		s.onJobDone()
	})
}

func (s *signatureStage) runJob(job *signatureJob) {
	job.results = s.verifyInGroups(job.checks, largeSignatureGroup, &job.isCanceled)
	for _, operation := range job.changes {
		job.changeError = ErrInterrupted
		if !job.isCanceled.Load() {
			job.changeError = s.verifyCommitteeChange(operation)
		}
		if job.changeError != nil {
			return
		}
	}
}

// cancel accepts a nil receiver.
func (p *proposalSignatures) cancel() {
	if p != nil {
		p.early.cancel()
		p.late.isCanceled.Store(true)
	}
}

func (p *proposalSignatures) isDone() bool {
	return p.late.isDone && (len(p.confirmed) == 0 || p.early.isDone())
}

// hasUselessList reports that the early job has an invalid signature, or mostly ones that the batch lacks. It accepts a nil receiver.
func (p *proposalSignatures) hasUselessList() bool {
	if p == nil || p.early == nil {
		return false
	}
	return 2*p.listedCount < p.early.checkCount || p.early.hasInvalidSignature()
}

// findError returns the first failure among the signatures that the vote needs.
func (p *proposalSignatures) findError() error {
	for _, early := range p.confirmed {
		if err := early.group.findError(early.index); err != nil {
			return err
		}
	}
	for index := range p.late.checks {
		if err := p.late.findError(index); err != nil {
			return err
		}
	}
	return p.late.changeError
}

func (j *signatureJob) findError(index int) error {
	if err := j.results[index]; err != nil {
		return fmt.Errorf("operation with digest %s requires key %s: %w", j.checks[index].Digest, j.checks[index].Key, err)
	}
	return nil
}

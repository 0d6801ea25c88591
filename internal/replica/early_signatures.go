package replica

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// earlyJob checks a signature list before the proposal of its height arrives. Its leader may be
// faulty, so a result counts only for the same key, digest and signature.
type earlyJob struct {
	signatureJob
	height protocol.BatchHeight
	sender protocol.PublicKey
	// indexes maps a digest to an element of checks.
	indexes map[protocol.Hash]int
}

// listSignatureChecks returns the checks of requests, except for committee changes, which have no owner signature.
func listSignatureChecks(requests []engine.Request) []protocol.SignatureCheck {
	checks := make([]protocol.SignatureCheck, 0, len(requests))
	for index := range requests {
		if requests[index].Operation.Kind != protocol.OperationChangeCommittee {
			checks = append(checks, newSignatureCheck(&requests[index]))
		}
	}
	return checks
}

// startEarlyJob starts to check the signatures of list that isVerified does not report, unless the validation at its height has begun.
func (s *signatureStage) startEarlyJob(list *consensus.SignatureList, isVerified func(protocol.SignatureCheck) bool) {
	if list.Height <= s.validatedHeight {
		return
	}
	s.early.cancel()
	job := &earlyJob{height: list.Height, sender: list.Sender, indexes: make(map[protocol.Hash]int, len(list.Checks))}
	checks := list.Checks[:0]
	for _, check := range list.Checks {
		if !isVerified(check) {
			job.indexes[check.Digest] = len(checks)
			checks = append(checks, check)
		}
	}
	job.checks = checks
	s.early = job
	s.startJob(&job.signatureJob)
}

// takeEarlyJob returns the job for height, or nil. Only one validation gets it, because that may cancel it.
func (s *signatureStage) takeEarlyJob(height protocol.BatchHeight) *earlyJob {
	s.validatedHeight = height
	job := s.early
	if job == nil || job.height != height {
		return nil
	}
	s.early = nil
	return job
}

// findCheck accepts a nil receiver.
func (j *earlyJob) findCheck(check protocol.SignatureCheck) (index int, found bool) {
	if j == nil {
		return 0, false
	}
	index, found = j.indexes[check.Digest]
	return index, found && j.checks[index] == check
}

// cancel accepts a nil receiver.
func (j *earlyJob) cancel() {
	if j != nil {
		j.isCanceled.Store(true)
	}
}

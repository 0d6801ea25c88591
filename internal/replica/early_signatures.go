package replica

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

const (
	// maxEarlyJobs covers the batch that is voted on and the next.
	maxEarlyJobs = 2
	// Fewer than minPartialGroup checks wait for the draft's next part, because each group costs as much as 40 more signatures.
	minPartialGroup = 192
)

// earlyJob checks the signature list, or the parts of the draft, before the proposal of its height arrives.
// Its leader may be faulty, so a result counts only for the same key, digest and signature.
type earlyJob struct {
	sender protocol.PublicKey
	groups []*signatureJob
	// waiting is nil, or the last of groups if that has not started.
	waiting *signatureJob
	// checks maps a digest to its check. checkCount also counts repeated digests.
	checks     map[protocol.Hash]earlyCheck
	checkCount int
}

// earlyCheck is element index of the checks of group.
type earlyCheck struct {
	group *signatureJob
	index int
}

// listSignatureChecks returns the checks of requests, except for committee changes, which have no owner signature.
func listSignatureChecks(requests []engine.Request) []protocol.SignatureCheck {
	checks := make([]protocol.SignatureCheck, 0, len(requests))
	for index := range requests {
		if requests[index].Operation.Kind != protocol.OperationChangeCommittee {
			checks = append(checks, requests[index].NewSignatureCheck())
		}
	}
	return checks
}

// startEarlyJob starts to check the signatures of list that isVerified does not report, unless the validation at its height has begun.
func (s *signatureStage) startEarlyJob(list *consensus.SignatureList, isVerified func(protocol.SignatureCheck) bool) {
	if list.Height <= s.validatedHeight {
		return
	}
	s.cancelEarlyJobs(list.Height - min(list.Height, maxEarlyJobs))
	if s.early == nil {
		s.early = map[protocol.BatchHeight]*earlyJob{}
	}
	job := s.early[list.Height]
	if job == nil || job.sender != list.Sender {
		job.cancel()
		job = &earlyJob{sender: list.Sender, checks: make(map[protocol.Hash]earlyCheck, len(list.Checks))}
		s.early[list.Height] = job
	}
	if job.waiting == nil {
		job.waiting = &signatureJob{checks: list.Checks[:0]}
		job.groups = append(job.groups, job.waiting)
	}
	group := job.waiting
	for _, check := range list.Checks {
		if _, isKnown := job.findCheck(check); !isKnown && !isVerified(check) && job.checkCount < consensus.MaxListedSignatures {
			job.checks[check.Digest] = earlyCheck{group, len(group.checks)}
			group.checks = append(group.checks, check)
			job.checkCount++
		}
	}
	if !list.IsPartial || len(group.checks) >= minPartialGroup {
		s.startWaitingGroup(job)
	}
}

// startWaitingGroup accepts a nil job.
func (s *signatureStage) startWaitingGroup(job *earlyJob) {
	if job != nil && job.waiting != nil {
		s.startJob(job.waiting)
		job.waiting = nil
	}
}

// takeEarlyJob returns the job for height, or nil. Only one validation gets it, because that may cancel it.
func (s *signatureStage) takeEarlyJob(height protocol.BatchHeight) *earlyJob {
	s.validatedHeight = height
	job := s.early[height]
	delete(s.early, height)
	s.startWaitingGroup(job)
	return job
}

// cancelEarlyJobs cancels the jobs up to height that no validation has taken.
func (s *signatureStage) cancelEarlyJobs(height protocol.BatchHeight) {
	for jobHeight, job := range s.early {
		if jobHeight <= height {
			job.cancel()
			delete(s.early, jobHeight)
		}
	}
}

// findCheck accepts a nil receiver.
func (j *earlyJob) findCheck(check protocol.SignatureCheck) (early earlyCheck, found bool) {
	if j == nil {
		return early, false
	}
	early, found = j.checks[check.Digest]
	return early, found && early.group.checks[early.index].IsSameCheck(&check)
}

// cancel accepts a nil receiver.
func (j *earlyJob) cancel() {
	for index := 0; j != nil && index < len(j.groups); index++ {
		j.groups[index].isCanceled.Store(true)
	}
}

func (j *earlyJob) isDone() bool {
	return !slices.ContainsFunc(j.groups, func(group *signatureJob) bool { return !group.isDone })
}

func (j *earlyJob) hasInvalidSignature() bool {
	return slices.ContainsFunc(j.groups, func(group *signatureJob) bool {
		return group.isDone && slices.Contains(group.results, ErrInvalidSignature)
	})
}

package api

import (
	"context"
	"time"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// dependsOnState reports whether failure, which may be nil, is a refusal that a later batch can replace with an outcome.
func dependsOnState(failure *cairnv1.Error) bool {
	switch failure.GetReason() {
	case cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT, cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN,
		cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE, cairnv1.ErrorReason_ERROR_REASON_QUOTA_EXCEEDED:
		return true
	default:
		return false
	}
}

// deferRefusals makes such a refusal of submissions wait for recheckRefusals. A node that is not yet
// stale can lack the batch that executed a repeated operation. The caller must own submissions.
func (s *Server) deferRefusals(ctx context.Context, p *partition, to destination, submissions []*submission) {
	if to.routing != cairnv1.Routing_ROUTING_UNSPECIFIED {
		return // The caller asks for this validator's own answer, and compares it with others.
	}
	refused := &forwardQueue[*submission]{forward: func(entries []*submission, _ *cairnv1.Error) {
		s.startTask(func() { s.recheckRefusals(ctx, p, to, entries) })
	}}
	for _, entry := range submissions {
		entry.deferredRefusals = refused
	}
}

// recheckRefusals submits again once the replica has reached the heights of a quorum, or else forwards.
func (s *Server) recheckRefusals(ctx context.Context, p *partition, to destination, submissions []*submission) {
	if len(s.listOtherMembers(to, s.config.Self.Key)) > 0 {
		limit, err := p.floor.refusalSurvey.getHeight(time.Now(), 0, func() (uint64, error) { return s.runSurvey(p.id) })
		if err == nil {
			// No member of that quorum had applied the batch at limit, and an idle partition would take a second to reach it.
			_, err = p.readPosition(ctx, &cairnv1.ReadOptions{MinBatchHeight: limit - 1})
		}
		if err != nil {
			s.forwardSubmissions(ctx, to, submissions, convertError(err))
			return
		}
	}
	s.admitSubmissions(ctx, p, submissions, func(admitted []*submission) { s.submitLocally(ctx, p, to, admitted) })
}

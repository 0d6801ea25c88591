package delivery

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// proofThrottle limits checkpoint proofs, which read the store on the loop, to half of the loop's time for all
// streams together. Each new session repeats its proofs, and a partition without recent batches gets new
// sessions from every destination. Without a limit, that work could keep it from certifying another batch.
type proofThrottle struct {
	// usedTime is the duration of the proofs since the latest pause.
	usedTime time.Duration
	isPaused bool
}

func (s *Service) isProofSliceUsed(unrecordedTime time.Duration) bool {
	return s.proofs.usedTime+unrecordedTime >= s.config.Options.RetryInterval/proofSlicesPerInterval
}

// recordProofTime charges the time since startTime, and starts a pause of equal length if the slice is used.
func (s *Service) recordProofTime(destination protocol.PartitionID, startTime time.Time) {
	// The bounds limit the effect of a step of the clock.
	s.proofs.usedTime += min(max(s.config.Loop.Now().Sub(startTime), 0), s.config.Options.RetryInterval)
	if s.isProofSliceUsed(0) {
		s.proofs.isPaused = true
		s.config.Loop.Schedule(s.proofs.usedTime, func() { s.resumeProofs(destination) })
	}
}

// resumeProofs serves the streams in round-robin order, starting after previous.
func (s *Service) resumeProofs(previous protocol.PartitionID) {
	s.proofs = proofThrottle{}
	for step := range s.streams {
		if next := &s.streams[(int(previous)+1+step)%len(s.streams)]; next.isSubscribed() && next.repair.senders.isProving() {
			next.sendDeliveries()
		}
	}
}

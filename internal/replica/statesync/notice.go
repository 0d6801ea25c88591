package statesync

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Shortly before a late pivot, a joiner asks the leader to expedite checkpoints, which shortens
// the pivot's tail, and then asks all peers for extra savepoints, which make it recent.
const (
	// The joiner asks once its preliminary downloads have this much time left.
	checkpointLead, savepointLead = 8 * time.Second, latePivotLead + 1500*time.Millisecond
	// It repeats its notice every noticeInterval. A notice expires after noticeDuration.
	noticeInterval, noticeDuration = 250 * time.Millisecond, 750 * time.Millisecond

	// One peer can cause that work for maxPeerExpediting at a stretch, and in the long run for
	// peerExpeditingShare of the time. The other two values apply to all peers together.
	maxPeerExpediting, peerExpeditingShare   = 30 * time.Second, 0.05
	maxTotalExpediting, totalExpeditingShare = time.Minute, 0.2
)

// latePivotNotice requests checkpoints, and savepoints too if needsSavepoints is set.
type latePivotNotice struct{ needsSavepoints bool }

func (m *latePivotNotice) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(buffer, m.needsSavepoints)
}

func (m *latePivotNotice) Decode(reader *codec.Reader) { m.needsSavepoints = reader.ReadBool() }

// sendNotices repeats until the partition has chosen the pivot that it will open.
func (s *Service) sendNotices() {
	s.isSendingNotices = s.config.Options.SendsNotices && s.restore != nil && !s.restore.isAnnounced && !s.expectsOtherFormat()
	if !s.isSendingNotices {
		return
	}
	remaining, _ := s.config.Budget.preliminary.estimateRemainingTime(s.config.Loop.Now())
	if remaining <= checkpointLead {
		s.broadcastPayload((&latePivotNotice{needsSavepoints: remaining <= savepointLead}).AppendTo([]byte{kindLatePivotNotice}))
	}
	s.config.Loop.Schedule(noticeInterval, s.sendNotices)
}

// expediting is the work that peers have requested. Its limiters count milliseconds.
type expediting struct {
	checkpointsUntil, savepointsUntil time.Time
	totalLimiter                      *rate.Limiter
	peerLimiters                      map[protocol.PublicKey]*rate.Limiter
}

func newExpediting() expediting {
	return expediting{totalLimiter: newTimeLimiter(totalExpeditingShare, maxTotalExpediting), peerLimiters: map[protocol.PublicKey]*rate.Limiter{}}
}

func newTimeLimiter(share float64, burst time.Duration) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(share*float64(time.Second.Milliseconds())), int(burst.Milliseconds()))
}

// handleNotice charges from only for the time that it adds, so concurrent joiners share the work and its cost.
func (s *Service) handleNotice(from protocol.PublicKey, notice *latePivotNotice) {
	e, now := &s.expediting, s.config.Loop.Now()
	if e.peerLimiters[from] == nil {
		e.peerLimiters[from] = newTimeLimiter(peerExpeditingShare, maxPeerExpediting)
	}
	expiry := now.Add(noticeDuration)
	// The cost is rounded up, or frequent notices would be free.
	cost := int((min(max(expiry.Sub(e.checkpointsUntil), 0), noticeDuration) + time.Millisecond - 1).Milliseconds())
	if e.peerLimiters[from].TokensAt(now) < float64(cost) || !e.totalLimiter.AllowN(now, cost) {
		return
	}
	e.peerLimiters[from].AllowN(now, cost)
	e.checkpointsUntil = expiry
	if notice.needsSavepoints {
		e.savepointsUntil = expiry
	}
}

// AreCheckpointsRequested reports whether a peer will choose a pivot of the partition within seconds.
func (s *Service) AreCheckpointsRequested() bool { return s.isPending(s.expediting.checkpointsUntil) }

// AreSavepointsRequested reports whether a peer is about to choose one.
func (s *Service) AreSavepointsRequested() bool { return s.isPending(s.expediting.savepointsUntil) }

// isPending is false for an expiry that a backward step of the clock has moved away.
func (s *Service) isPending(expiry time.Time) bool {
	remaining := expiry.Sub(s.config.Loop.Now())
	return remaining > 0 && remaining <= noticeDuration
}

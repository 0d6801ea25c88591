package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// standbyCheckInterval is the period at which a standby checks whether it must end.
	standbyCheckInterval = 20 * time.Millisecond
	// maxStandbyCertificateAge is the time without a new certificate from which the quorum may be waiting for this node.
	maxStandbyCertificateAge = time.Second
	// standbyLag is how far a standby stays behind. The node executes those batches after its last download, when most cores are idle.
	standbyLag = 4 * time.Second
)

// standby keeps a restored partition from voting and serving while the node downloads its other partitions. The partition
// then applies the certified batches in bulk, which takes a fraction of the CPU time and of the messages.
// See docs/internals/rejoin.md#standby.
type standby struct {
	config *Config
	// getHighestHeader returns the header of the highest known certificate.
	getHighestHeader func() *protocol.Header
	// getHighestTime returns when that certificate arrived.
	getHighestTime func() time.Time
	hasSpareVoters func(*protocol.Header) bool
	// onEnd runs on the loop.
	onEnd    func()
	isActive bool
}

// startIfUseful precedes the opening of a restored savepoint.
func (s *standby) startIfUseful() {
	if !s.isActive && s.isUseful() {
		s.isActive = true
		s.config.Loop.Schedule(standbyCheckInterval, s.checkEnd)
	}
}

func (s *standby) checkEnd() {
	if s.isActive = s.isUseful(); s.isActive {
		s.config.Loop.Schedule(standbyCheckInterval, s.checkEnd)
		return
	}
	s.onEnd()
}

// postponesBatch reports whether the batch with header must wait for a later certificate, or for the end of the standby.
func (s *standby) postponesBatch(header *protocol.Header) bool {
	return s.isActive && s.getHighestHeader().Timestamp.Sub(header.Timestamp) < standbyLag
}

// isUseful reports that a download needs the node's CPU time, and that the committee reaches its durability margin without the node.
func (s *standby) isUseful() bool {
	config, now, header := s.config, s.config.Loop.Now(), s.getHighestHeader()
	return config.IsRestoring != nil && config.IsRestoring() && config.RestoreBudget.IsDownloadingFast(now) &&
		s.hasSpareVoters(header) && now.Sub(s.getHighestTime()).Abs() < maxStandbyCertificateAge
}

func (r *Replica) newStandby() standby {
	return standby{
		config: &r.config, hasSpareVoters: r.hasSpareVoters,
		getHighestHeader: func() *protocol.Header { return &r.machine.HighestCertificate().Header },
		getHighestTime:   func() time.Time { return r.machine.GetHighestTime() },
		onEnd: func() {
			r.runTask(func() {
				if r.follower.applied != nil {
					r.startVoting()
				}
				r.applyNextBatch()
			})
		},
	}
}

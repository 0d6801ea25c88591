package replica

import (
	"log/slog"
	"time"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// unverifiedRateFactor multiplies LogScrubBytesPerSecond for unverified batches, which count as no copy until they are read.
const unverifiedRateFactor = 16

// logScrubber reads the log in the background, one segment at a time and from the latest to the
// oldest. Unverified batches go first: those found at a start, and those that a reader failed to read.
type logScrubber struct {
	log     *storage.Log
	loop    eventloop.Loop
	options *Options
	logger  *slog.Logger
	// mustWait suspends the periodic pass.
	mustWait func(time.Time) bool

	// passHeight is the next height of the periodic pass, which is over when that is below the log's first.
	passHeight    protocol.BatchHeight
	passStartTime time.Time
}

// startLogScrubber starts a scrubber, which stops with config.Loop.
func startLogScrubber(config *Config) {
	// Without a random offset, the logs of all nodes that started together would be read in the same second.
	offset := time.Duration(config.Rand.Float64() * float64(config.Options.LogScrubInterval))
	s := &logScrubber{log: config.Log, loop: config.Loop, options: &config.Options, logger: config.Logger, passStartTime: config.Loop.Now().Add(offset)}
	s.mustWait = config.RestoreBudget.IsDelayingQuorum
	s.continueScrub()
}

func (s *logScrubber) continueScrub() {
	first, last := s.log.Bounds()
	if now := s.loop.Now(); s.passHeight < first && now.Sub(s.passStartTime) >= s.options.LogScrubInterval {
		s.passHeight, s.passStartTime = last, now
	}
	switch unverified := s.log.GetIntegrity().Unverified; {
	case len(unverified) > 0:
		s.scrubSegment(unverified[len(unverified)-1].Last, unverifiedRateFactor*s.options.LogScrubBytesPerSecond)
	case s.passHeight >= first && !s.mustWait(s.loop.Now()):
		s.scrubSegment(s.passHeight, s.options.LogScrubBytesPerSecond)
	default:
		s.loop.Schedule(s.options.MaintenanceInterval, s.continueScrub)
	}
}

func (s *logScrubber) scrubSegment(height protocol.BatchHeight, bytesPerSecond int) {
	knownMissing := s.log.GetIntegrity().Missing
	var first protocol.BatchHeight
	var fileBytes int
	var err error
	s.loop.Offload(func() { first, fileBytes, err = s.log.ScrubSegment(height) }, func() {
		if err != nil {
			s.logger.Warn("cannot scrub the batch log; retrying", "error", err)
			s.loop.Schedule(readRetryDelay, s.continueScrub)
			return
		}
		if missing := s.log.GetIntegrity().Missing.Subtract(knownMissing).Subtract(s.log.ListReleasedRanges()); len(missing) > 0 {
			s.logger.Error("stored batches are damaged or absent", "heights", missing.String())
		}
		if height == s.passHeight {
			s.passHeight = first - 1
		}
		s.loop.Schedule(time.Duration(fileBytes)*time.Second/time.Duration(bytesPerSecond), s.continueScrub)
	})
}

package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// voteCheckBatches is the number of batches that one offloaded task of a storedVoteChecker verifies.
	voteCheckBatches = 64
	// maxVoteCheckDelay bounds the time for which a rejoin postpones the check. A node that cannot finish may hold the last copy of a batch.
	maxVoteCheckDelay = 30 * time.Second
)

// storedVoteChecker verifies the votes of the batches that a validator's log held at its start, and of the tail of a restore,
// from the latest to the oldest, once the node has rejoined. A checksum does not reveal a forged vote.
type storedVoteChecker struct {
	config *Config
	// isLogResetting reports that the batches on disk are about to be replaced.
	isLogResetting func() bool
	// unchecked holds the batches that count as no copy yet, and forged those that must be refilled.
	unchecked, forged protocol.BatchRanges
	// deferred holds the part of unchecked that waits for the committee changes before the trust root.
	deferred protocol.BatchRanges
	// pending holds the batches of the running check that have not been replaced since its start.
	pending    protocol.BatchRanges
	isChecking bool
	startTime  time.Time

	// Readers use these fields outside the loop. untrusted is the union of unchecked and forged.
	untrusted      atomic.Pointer[protocol.BatchRanges]
	hasReadForgery atomic.Bool
}

func newStoredVoteChecker(config *Config, isLogResetting func() bool) *storedVoteChecker {
	checker := &storedVoteChecker{config: config, isLogResetting: isLogResetting, startTime: config.Loop.Now()}
	if !config.Archive { // An archive has always verified every vote.
		checker.unchecked = protocol.NewBatchRanges(config.Log.Bounds())
	}
	checker.publishUntrusted()
	return checker
}

func (c *storedVoteChecker) publishUntrusted() { c.untrusted.Store(new(c.unchecked.Union(c.forged))) }

// addUnchecked precedes the write of batches whose votes may not have been verified.
func (c *storedVoteChecker) addUnchecked(first, last protocol.BatchHeight) {
	added := protocol.NewBatchRanges(first, last)
	c.unchecked, c.pending = c.unchecked.Union(added), c.pending.Subtract(added)
	c.publishUntrusted()
}

// recordRefill follows the write of batches that replace forged ones.
func (c *storedVoteChecker) recordRefill(first, last protocol.BatchHeight) {
	c.forged = c.forged.Subtract(protocol.NewBatchRanges(first, last))
	c.publishUntrusted()
}

// areVotesCheckedOnRead is false before protocol version 4. A log of an earlier release may hold the only copy of a batch with forged votes.
func areVotesCheckedOnRead(header *protocol.Header) bool {
	return header.GetVersion() >= protocol.Version4
}

// startRead precedes a read of the log, on any goroutine. Its result takes the batches that were read, and returns
// those before the first with forged votes. If there is none, the error wraps storage.ErrCorrupt.
func (c *storedVoteChecker) startRead() func(first protocol.BatchHeight, batches []storage.LoggedBatch) ([]storage.LoggedBatch, error) {
	before := c.untrusted.Load()
	return func(first protocol.BatchHeight, batches []storage.LoggedBatch) ([]storage.LoggedBatch, error) {
		after := c.untrusted.Load()
		var certificates []*protocol.Certificate
		for index, batch := range batches {
			if height := first + protocol.BatchHeight(index); before.Contains(height) || after.Contains(height) {
				// The reader reports a malformed certificate.
				if certificate, err := codec.Decode[protocol.Certificate](batch.Certificate); err == nil && areVotesCheckedOnRead(&certificate.Header) {
					certificates = append(certificates, certificate)
				}
			}
		}
		forged, _ := c.classifyCertificates(certificates)
		if len(forged) == 0 {
			return batches, nil
		}
		c.hasReadForgery.Store(true)
		if forged[0].First <= first {
			return nil, fmt.Errorf("%w: batch %d of partition %d has invalid votes", storage.ErrCorrupt, first, c.config.Partition)
		}
		return batches[:min(int(forged[0].First-first), len(batches))], nil
	}
}

// isPostponed reports that the node's rejoin needs the CPU time.
func (c *storedVoteChecker) isPostponed() bool {
	return c.config.IsRejoining != nil && c.config.IsRejoining() && !c.hasReadForgery.Load() &&
		c.config.Loop.Now().Sub(c.startTime).Abs() < maxVoteCheckDelay
}

// getIntegrity is Log.GetIntegrity with unchecked batches as unverified, and forged ones as missing.
func (c *storedVoteChecker) getIntegrity() storage.Integrity {
	integrity := c.config.Log.GetIntegrity()
	if len(c.unchecked) == 0 && len(c.forged) == 0 {
		return integrity
	}
	return storage.Integrity{
		Intact:     integrity.Intact.Subtract(c.unchecked).Subtract(c.forged),
		Missing:    integrity.Missing.Union(c.forged.Intersect(integrity.Intact)),
		Unverified: integrity.Unverified.Union(c.unchecked.Intersect(integrity.Intact)),
	}
}

// continueCheck verifies the unchecked batches that the scrub has passed, at the scrub's rate. After a failed read it waits for the next call.
func (c *storedVoteChecker) continueCheck() {
	if c.config.Verifier.HasAllEarlierChanges() {
		c.deferred = nil
	}
	candidates := c.unchecked.Subtract(c.deferred).Intersect(c.config.Log.GetIntegrity().Intact)
	if c.isChecking || len(candidates) == 0 || c.isLogResetting() || c.isPostponed() {
		return
	}
	heights := candidates[len(candidates)-1]
	heights.First = heights.Last - min(heights.Last-heights.First, voteCheckBatches-1)
	var forged, deferred protocol.BatchRanges
	var readBytes int
	var err error
	c.isChecking, c.pending = true, protocol.BatchRanges{heights}
	c.config.Loop.Offload(func() { forged, deferred, readBytes, err = c.findForgedBatches(heights) }, func() {
		if err != nil {
			c.isChecking = false
			return
		}
		if len(forged) > 0 {
			c.config.Logger.Error("stored batches have invalid votes", "heights", forged.String())
		}
		c.unchecked = c.unchecked.Subtract(c.pending.Subtract(deferred))
		c.forged, c.deferred = c.forged.Union(forged), c.deferred.Union(deferred)
		c.publishUntrusted()
		c.config.Loop.Schedule(time.Duration(readBytes)*time.Second/time.Duration(unverifiedRateFactor*c.config.Options.LogScrubBytesPerSecond), func() {
			c.isChecking = false
			c.continueCheck()
		})
	})
}

// findForgedBatches blocks.
func (c *storedVoteChecker) findForgedBatches(heights protocol.BatchRange) (forged, deferred protocol.BatchRanges, readBytes int, err error) {
	var certificates []*protocol.Certificate
	for height := heights.First; height <= heights.Last; height++ {
		err := c.config.Log.VisitBatch(height, func(batch storage.LoggedBatch) error {
			readBytes += len(batch.Certificate) + len(batch.Body)
			certificate, err := codec.Decode[protocol.Certificate](slices.Clone(batch.Certificate)) // It outlives the visit.
			if err != nil || certificate.Header.Height != height {
				forged = forged.Union(protocol.NewBatchRanges(height, height))
			} else {
				certificates = append(certificates, certificate)
			}
			return nil
		})
		if err != nil {
			return nil, nil, 0, err
		}
	}
	invalid, deferred := c.classifyCertificates(certificates)
	return forged.Union(invalid), deferred, readBytes, nil
}

// classifyCertificates returns the heights of those with forged votes, and of those that wait for an earlier epoch's record.
// Votes of an epoch after the latest, and of a discarded batch, cannot be checked.
func (c *storedVoteChecker) classifyCertificates(certificates []*protocol.Certificate) (forged, deferred protocol.BatchRanges) {
	isBeforeTrustRoot := func(certificate *protocol.Certificate) bool {
		return c.config.Verifier.IsBeforeTrustRoot(certificate.Header.Epoch)
	}
	if len(certificates) == 0 || !slices.ContainsFunc(certificates, isBeforeTrustRoot) && c.config.Verifier.VerifyOldCertificates(certificates) == nil {
		return nil, nil
	}
	for _, certificate := range certificates {
		batch := protocol.NewBatchRanges(certificate.Header.Height, certificate.Header.Height)
		err := c.config.Verifier.VerifyStoredVotes(certificate)
		switch isUnknown := errors.Is(err, protocol.ErrUnknownEpoch); {
		case isUnknown && isBeforeTrustRoot(certificate):
			deferred = deferred.Union(batch)
		case err != nil && !isUnknown && !errors.Is(err, protocol.ErrDiscardedBatch):
			forged = forged.Union(batch)
		}
	}
	return forged, deferred
}

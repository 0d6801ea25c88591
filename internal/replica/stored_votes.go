package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// voteCheckBatches is the number of batches that one offloaded task of a storedVoteChecker verifies.
const voteCheckBatches = 64

// storedVoteChecker verifies the votes of the batches that a validator's log held at its start, from the latest to
// the oldest. Earlier releases stored fetched batches without that check, and a checksum does not reveal a forged vote.
type storedVoteChecker struct {
	config *Config
	// unchecked holds the batches that count as no copy yet, and forged those that must be refilled.
	unchecked, forged protocol.BatchRanges
	// deferred holds the part of unchecked that waits for the committee changes before the trust root.
	deferred   protocol.BatchRanges
	isChecking bool
}

func newStoredVoteChecker(config *Config) *storedVoteChecker {
	checker := &storedVoteChecker{config: config}
	if !config.Archive { // An archive has always verified every vote.
		checker.unchecked = protocol.NewBatchRanges(config.Log.Bounds())
	}
	return checker
}

// addUnchecked precedes the write of batches whose votes may not have been verified.
func (c *storedVoteChecker) addUnchecked(first, last protocol.BatchHeight) {
	c.unchecked = c.unchecked.Union(protocol.NewBatchRanges(first, last))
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
	if c.isChecking || len(candidates) == 0 {
		return
	}
	heights := candidates[len(candidates)-1]
	heights.First = heights.Last - min(heights.Last-heights.First, voteCheckBatches-1)
	var forged, deferred protocol.BatchRanges
	var readBytes int
	var err error
	c.isChecking = true
	c.config.Loop.Offload(func() { forged, deferred, readBytes, err = c.findForgedBatches(heights) }, func() {
		if err != nil {
			c.isChecking = false
			return
		}
		if len(forged) > 0 {
			c.config.Logger.Error("stored batches have invalid votes", "heights", forged.String())
		}
		c.unchecked = c.unchecked.Subtract(protocol.BatchRanges{heights}.Subtract(deferred))
		c.forged, c.deferred = c.forged.Union(forged), c.deferred.Union(deferred)
		c.config.Loop.Schedule(time.Duration(readBytes)*time.Second/time.Duration(unverifiedRateFactor*c.config.Options.LogScrubBytesPerSecond), func() {
			c.isChecking = false
			c.continueCheck()
		})
	})
}

// findForgedBatches blocks. Votes of an epoch after the latest, and of a discarded batch, cannot be checked.
func (c *storedVoteChecker) findForgedBatches(heights protocol.BatchRange) (forged, deferred protocol.BatchRanges, readBytes int, err error) {
	var certificates []*protocol.Certificate
	var decodedHeights []protocol.BatchHeight
	for height := heights.First; height <= heights.Last; height++ {
		err := c.config.Log.VisitBatch(height, func(batch storage.LoggedBatch) error {
			readBytes += len(batch.Certificate) + len(batch.Body)
			certificate, err := codec.Decode[protocol.Certificate](slices.Clone(batch.Certificate)) // It outlives the visit.
			if err != nil {
				forged = forged.Union(protocol.NewBatchRanges(height, height))
			} else {
				certificates, decodedHeights = append(certificates, certificate), append(decodedHeights, height)
			}
			return nil
		})
		if err != nil {
			return nil, nil, 0, err
		}
	}
	isBeforeTrustRoot := func(certificate *protocol.Certificate) bool {
		return c.config.Verifier.IsBeforeTrustRoot(certificate.Header.Epoch)
	}
	if !slices.ContainsFunc(certificates, isBeforeTrustRoot) && c.config.Verifier.VerifyOldCertificates(certificates) == nil {
		return forged, nil, readBytes, nil
	}
	for index, certificate := range certificates {
		batch := protocol.NewBatchRanges(decodedHeights[index], decodedHeights[index])
		err := c.config.Verifier.VerifyStoredVotes(certificate)
		switch isUnknown := errors.Is(err, protocol.ErrUnknownEpoch); {
		case isUnknown && isBeforeTrustRoot(certificate):
			deferred = deferred.Union(batch)
		case err != nil && !isUnknown && !errors.Is(err, protocol.ErrDiscardedBatch):
			forged = forged.Union(batch)
		}
	}
	return forged, deferred, readBytes, nil
}

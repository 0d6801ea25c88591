package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// maxFirstScrubDelay lets a node that restarts often still scrub its store.
	maxFirstScrubDelay = time.Minute
	// scrubRetryDelay follows a failed pass, and leaves time for the repair of the manifest.
	scrubRetryDelay = time.Minute
	// yieldingScrubDivisor slows the scrub of a node that delays a bare quorum. A pause would retain what the scrub reads.
	yieldingScrubDivisor = 16
	// setAsidePollInterval is how soon the warning ends after an operator has deleted the files.
	setAsidePollInterval = 10 * time.Second
)

// storeScrubCounters holds the metrics of scrubStore.
type storeScrubCounters struct{ byteCount, passCount atomic.Uint64 }

// waitForBytes is limiter.WaitN for a byteCount that may exceed the burst, as a piece of a savepoint does.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) (err error) {
	for ; err == nil && byteCount > 0; byteCount -= limiter.Burst() {
		err = limiter.WaitN(ctx, min(byteCount, limiter.Burst()))
	}
	return err
}

// scrubStore verifies the checkpoint store in paced passes, until ctx ends.
// A damaged table fails its engine, which findRepairableCorruption then reports.
func (n *node) scrubStore(ctx context.Context) error {
	set, options := n.replicas.Load(), &n.tuning.Runtime
	limiter := rate.NewLimiter(rate.Limit(options.StoreScrubBytesPerSecond), storage.ScrubReadBytes)
	waitForRead := func(byteCount int) error {
		n.storeScrub.byteCount.Add(uint64(byteCount))
		bytesPerSecond := rate.Limit(options.StoreScrubBytesPerSecond)
		if set.budget.IsDelayingQuorum(n.clock.Now()) {
			bytesPerSecond /= yieldingScrubDivisor
		}
		limiter.SetLimit(bytesPerSecond)
		return waitForBytes(ctx, limiter, byteCount)
	}
	if set != nil {
		n.tasks.Go(func() error { return n.verifyChainsAfterDamage(ctx, set) })
	}
	for delay := min(options.StoreScrubInterval, maxFirstScrubDelay); set != nil && async.Sleep(ctx, delay) == nil; {
		err := set.directory.Store.Scrub(ctx, waitForRead)
		for _, hosted := range set.ListReplicas() {
			err = errors.Join(err, hosted.ScrubChains(waitForRead))
		}
		if err == nil || ctx.Err() == nil {
			n.reportScrub(err)
		}
		if delay = options.StoreScrubInterval; err != nil {
			delay = min(delay, scrubRetryDelay)
		}
	}
	return nil
}

// reportScrub takes the result of a pass. A failed one has left chains unverified, so warningScrub lasts until one succeeds.
func (n *node) reportScrub(err error) {
	if err == nil {
		n.storeScrub.passCount.Add(1)
		n.logger.Info("scrubbed the store")
	} else {
		n.logger.Error("the store scrub failed", "error", err)
		err = fmt.Errorf("the latest scrub of the store failed: %w", err)
	}
	n.warnings.setWarning(warningScrub, err)
}

// verifyChainsAfterDamage verifies every chain, without pacing, whenever another extent is found damaged.
// Damage seldom ends at one page, and the other affected chains must not wait for a read or the next scrub.
func (n *node) verifyChainsAfterDamage(ctx context.Context, set *replicaSet) error {
	verifiedCounts := make([]uint64, len(set.ListReplicas()))
	for async.Sleep(ctx, maintenanceInterval) == nil {
		for index, hosted := range set.ListReplicas() {
			count := set.directory.Store.CountDamagedExtents()
			if count == verifiedCounts[index] || hosted.Status().Phase != replica.PhaseReady {
				continue
			}
			verifiedCounts[index] = count
			if err := hosted.ScrubChains(func(int) error { return ctx.Err() }); err != nil && ctx.Err() == nil {
				n.logger.Error("the verification of the chains after damage to an extent failed", "error", err)
			}
		}
	}
	return nil
}

// watchSetAside keeps warningSetAside current until ctx ends.
func (n *node) watchSetAside(ctx context.Context) error {
	set := n.replicas.Load()
	for delay := time.Duration(0); set != nil && async.Sleep(ctx, delay) == nil; delay = setAsidePollInterval {
		paths, err := set.directory.ListSetAside()
		if len(paths) > 0 {
			err = fmt.Errorf("a corrupt store was set aside in %s: check the disk, and delete those files once the node is ready", strings.Join(paths, ", "))
		}
		n.warnings.setWarning(warningSetAside, err)
	}
	return nil
}

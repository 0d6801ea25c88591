package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
)

const (
	conversionPollInterval = 5 * time.Millisecond
	// conversionRepairTimeout is how long a validator waits for its unavailable chains before it rejoins instead.
	conversionRepairTimeout = 2 * time.Second
)

// conversion takes a replica from the last batch of protocol version 3 to version 4. It waits until that batch is a
// complete savepoint, converts that, and opens the ledger again, as a restart at any moment would. See docs/internals/upgrade.md.
type conversion struct {
	replica   *Replica
	ledger    engine.ConvertibleExecutor
	startTime time.Time
}

// findUnconvertedLedger returns the open ledger if it has applied its last batch, and otherwise nil.
func (r *Replica) findUnconvertedLedger() engine.ConvertibleExecutor {
	if applied := r.follower.applied; applied == nil || !applied.Header.Converts {
		return nil
	}
	ledger, _ := r.ledger.(engine.ConvertibleExecutor)
	return ledger
}

// hasSavedEveryChain reports whether the ledger of version 3 runs every chain, and no save can still stop one.
func (r *Replica) hasSavedEveryChain() bool {
	ledger, isConvertible := r.ledger.(engine.ConvertibleExecutor)
	return isConvertible && !ledger.IsSavingCheckpoints() && len(ledger.ListUnavailable()) == 0
}

func (c *conversion) schedulePoll() {
	c.replica.config.Loop.Schedule(conversionPollInterval, func() { c.replica.runTask(c.pollSavepoint) })
}

func (c *conversion) pollSavepoint() {
	switch r := c.replica; {
	case r.ledger != c.ledger:
	case c.ledger.CompleteSavepoint():
		c.convertSavepoint()
	case c.shouldRejoin():
		r.config.Logger.Warn("cannot convert to protocol version 4 without every chain; restoring from peers")
		r.closeLedger(ErrNotReady)
	default:
		c.schedulePoll()
	}
}

// shouldRejoin holds only if peers have every chain that this node lacks. Otherwise its own log may be the only way to repair one.
func (c *conversion) shouldRejoin() bool {
	r := c.replica
	if r.config.Archive || len(r.unavailableChains) == 0 || r.config.Loop.Now().Sub(c.startTime) < conversionRepairTimeout {
		return false
	}
	lacksHolder := func(chain engine.UnavailableChain) bool { return !r.machine.IsChainRunningOnCorrectMember(chain.Chain) }
	hasQuorumConverted := r.machine.HighestCertificate().Header.Height >= c.ledger.NextHeight()
	return hasQuorumConverted || !slices.ContainsFunc(r.unavailableChains, lacksHolder)
}

// checkConversion returns an error while the conversion waits for a chain that only a restart can repair.
func (r *Replica) checkConversion() error {
	index := slices.IndexFunc(r.unavailableChains, func(chain engine.UnavailableChain) bool { return chain.State == engine.StateStopped })
	if index < 0 || r.findUnconvertedLedger() == nil {
		return nil
	}
	return fmt.Errorf("partition %d cannot convert to protocol version 4 while chain %d is stopped: check the disk, and restart this node",
		r.config.Partition, r.unavailableChains[index].Chain)
}

// convertSavepoint takes seconds, in which the replica still answers reads and admits operations.
func (c *conversion) convertSavepoint() {
	r := c.replica
	var open engine.OpenFunc
	var err error
	r.startup.storeLoop.Offload(func() { open, err = r.engine.ConvertSavepoint(c.ledger) }, func() {
		r.runTask(func() {
			if r.ledger != c.ledger {
				return
			}
			if err == nil {
				err = c.reopenLedger(open)
			}
			if err != nil {
				r.handleLedgerError(r.ledger, fmt.Errorf("convert to protocol version 4: %w", err))
			}
		})
	})
}

// reopenLedger keeps the operations of the mempool, which have waited for the drain.
func (c *conversion) reopenLedger(open engine.OpenFunc) error {
	r := c.replica
	restoredLogEnd := r.startup.restoredLogEnd
	r.releaseLedger(ErrNotReady)
	r.startup.restoredLogEnd = restoredLogEnd // The log of a restored savepoint may still await its refill.
	err := r.openLedgerWith(open)
	if !r.isParticipating() {
		r.mempool.Close(ErrNotReady)
	}
	if err == nil {
		r.config.Logger.Info("converted to protocol version 4", "duration_ms", r.config.Loop.Now().Sub(c.startTime).Milliseconds())
	}
	return err
}

package ledger

import (
	"cmp"
	"fmt"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Commit applies execution and queues the saves of its checkpoints. The batch
// and its certificate must already be durable and readable by Config.ReadBatch.
func (l *Ledger) Commit(execution *Execution, certificate *protocol.Certificate) error {
	header := &certificate.Header
	if err := cmp.Or(l.states.failure, l.committed.checkHeight(header.Height), l.committed.checkHeight(execution.context.BatchHeight)); err != nil {
		return err
	}
	if header.BodyHash != execution.Summary.BodyHash || header.Timestamp != execution.context.Timestamp {
		return fmt.Errorf("certificate %d of partition %d is not that of the executed batch", header.Height, l.config.Partition)
	}
	committed := l.committed
	isSavepoint := l.config.Network.IsSavepoint(header, committed.timestamp)
	l.saver.committedBytes += uint64(len(execution.Summary.Encoded))
	committed.peekLock.beginWrite()
	l.commitChanges(execution)
	committed.height, committed.timestamp, committed.manifest, committed.certificate = header.Height, header.Timestamp, execution.manifest, certificate
	committed.peekLock.endWrite()
	if isSavepoint {
		l.saver.queueSavepoint(certificate, execution.manifest)
	}
	l.saver.startSave()
	l.repairer.startRepairStep()
	l.cache.trimCache(evictionScanFactor * (len(execution.changes) + 1))
	execution.releaseMemory()
	return nil
}

func (l *Ledger) commitChanges(execution *Execution) {
	changes := execution.changes
	for i := range changes {
		if ahead := i + 2*commitPrefetchDistance; ahead < len(changes) {
			changes[ahead].prefetchSlot()
		}
		if ahead := i + commitPrefetchDistance; ahead < len(changes) {
			changes[ahead].next.Prefetch(&changes[ahead].slot.current)
		}
		l.commitChange(execution.context, &changes[i])
	}
}

func (c *change) prefetchSlot() {
	if c.checkpoint != nil {
		cpucache.PrefetchValue(c.slot)
	} else {
		c.slot.prefetchFields()
	}
}

func (l *Ledger) commitChange(context *chain.Context, c *change) {
	slot := c.slot
	if !slot.isRegistered || slot.id != c.id {
		slot = l.cache.findSlot(c.id) // The chain is new, or was evicted after execution.
	}
	if slot = l.repairer.ensureLoaded(slot); slot.state == StateRunning && c.next.IsZero() {
		// The chain was repaired after the batch had been executed without it.
		if draft, err := l.pages.verifyChange(context, c, &slot.current); err != nil {
			l.repairer.refuseChain(slot, err)
		} else {
			c.next = draft.BuildUpdate(nil)
		}
	}
	if slot.state == StateRunning {
		l.cache.applyUpdate(slot, &c.next)
	}
	if slot.state == StateStopped {
		l.states.stoppedEffects.addHeight(context.BatchHeight)
	}
	switch {
	case c.checkpoint != nil:
		slot.unsavedSince = cmp.Or(slot.unsavedSince, context.BatchHeight)
		if slot.latest.exists() {
			slot.latest.nextEffect = cmp.Or(slot.uncoveredSince, context.BatchHeight)
		}
		l.schedule.markCovered(slot)
		slot.latest = c.newCheckpoint(context.BatchHeight, slot.current.Freeze())
		if slot.state == StateRunning {
			l.saver.queueSave(slot, slot.latest)
		}
	case c.hasEffects():
		l.schedule.recordEffect(slot, context)
	}
	l.cache.releaseColdPages(slot) // c.next has the pages of a save that ended after its execution.
}

// newCheckpoint retains version, but not the body.
func (c *change) newCheckpoint(height protocol.BatchHeight, version chain.Packed) checkpoint {
	return newCheckpoint(protocol.NewManifestEntry(c.checkpoint, *c.checkpointHash, height), c.checkpoint, version)
}

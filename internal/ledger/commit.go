package ledger

import (
	"cmp"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Commit applies execution and queues the saves of its checkpoints. The batch
// and its certificate must already be durable and readable by Config.ReadBatch.
func (l *Ledger) Commit(execution *Execution, certificate *protocol.Certificate) error {
	header := &certificate.Header
	if err := cmp.Or(l.failure, l.checkHeight(header.Height), l.checkHeight(execution.context.BatchHeight)); err != nil {
		return err
	}
	if header.BodyHash != execution.Summary.BodyHash || header.Timestamp != execution.context.Timestamp {
		return fmt.Errorf("certificate %d of partition %d is not that of the executed batch", header.Height, l.config.Partition)
	}
	l.peekLock.beginWrite()
	for i := range execution.changes {
		if i+commitPrefetchDistance < len(execution.changes) {
			execution.changes[i+commitPrefetchDistance].worker.prefetchFields()
		}
		l.commitChange(execution.context, &execution.changes[i], &execution.memories[i*len(execution.memories)/len(execution.changes)].pool)
	}
	for _, memory := range execution.memories {
		memory.release()
	}
	execution.memories = nil
	isSavepoint := l.config.Network.IsSavepoint(header, l.timestamp)
	l.height, l.timestamp, l.manifest, l.certificate = header.Height, header.Timestamp, execution.manifest, certificate
	l.peekLock.endWrite()
	if isSavepoint {
		l.saver.queue = append(l.saver.queue, queuedSave{savepoint: &queuedSavepoint{certificate, l.manifest}})
	}
	l.startSave()
	l.startRepairStep()
	l.trimCache(evictionScanFactor * (len(execution.changes) + 1))
	return nil
}

func (l *Ledger) commitChange(context *chain.Context, c *change, pool *merkle.Pool) {
	w := c.worker
	if !w.isRegistered || w.id != c.id {
		w = l.findWorker(c.id) // The chain is new, or was evicted after execution.
	}
	if w = l.ensureLoaded(w); w.state == StateRunning && c.result == nil {
		// The chain was repaired after the batch had been executed without it.
		c.result = new(changeResult)
		if c.result.version, c.err = l.verifyChange(context, c, &w.current, &changeVerifier{}); c.err != nil {
			l.refuseChain(w, c.err)
		}
	}
	if w.state == StateRunning {
		l.setCurrent(w, c.result.version)
		pool.FreeAllocations(c.result.replaced, merkle.Generation(w.sharedHeight+1))
	}
	switch {
	case c.checkpoint != nil:
		w.unsavedSince = cmp.Or(w.unsavedSince, context.BatchHeight)
		if w.latest.exists() {
			w.latest.nextEffect = cmp.Or(w.uncoveredSince, context.BatchHeight)
		}
		l.markCovered(w)
		delete(l.newChains, w.id)
		if w.latest = c.newCheckpoint(context.BatchHeight, w.shareVersion(context.BatchHeight)); w.state == StateRunning {
			l.queueSave(w, w.latest)
		}
	case c.hasEffects():
		l.recordEffect(w, context)
	}
	l.releaseColdPages(w) // c.result has the pages of a save that ended after its execution.
}

// recordEffect makes the chain of w due for a checkpoint, unless it already is.
func (l *Ledger) recordEffect(w *worker, context *chain.Context) {
	w.unsavedSince = cmp.Or(w.unsavedSince, context.BatchHeight)
	if w.uncoveredSince == 0 {
		l.markUncovered(w, context.BatchHeight, context.Timestamp)
		if !w.latest.exists() {
			l.newChains[w.id] = struct{}{}
		}
	}
}

// newCheckpoint retains version, but not the body.
func (c *change) newCheckpoint(height protocol.BatchHeight, version chain.Packed) checkpoint {
	return newCheckpoint(protocol.NewManifestEntry(c.checkpoint, *c.checkpointHash, height), c.checkpoint, version)
}

package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// versionSummary identifies a version of a chain.
type versionSummary struct {
	blockHash, stateHash protocol.Hash
	outboxCount          uint64
}

func summarizeVersion(version *chain.Chain) versionSummary {
	return versionSummary{version.BlockHash(), version.ComputeStateHash(), version.OutboxCount()}
}

// invariantChecker compares the subject's fields and store with the reference's history.
type invariantChecker struct {
	*testNetwork
	// versions holds the reference's chains by batch height.
	versions []map[protocol.ChainID]versionSummary
	// changeHeights holds the batches with an effect or a checkpoint of each chain.
	changeHeights map[protocol.ChainID][]protocol.BatchHeight
	// isStopped holds the chains that have stopped since the subject's last restart.
	isStopped        map[protocol.ChainID]bool
	checkedSavepoint *storage.Savepoint
}

// recordReference must be called at genesis and after each batch.
func (c *invariantChecker) recordReference() {
	ids, err := c.reference.ListChains(0, 1<<20)
	require.NoError(c.t, err)
	versions := map[protocol.ChainID]versionSummary{}
	for _, id := range ids {
		version, err := c.reference.ReadChain(id)
		require.NoError(c.t, err)
		versions[id] = summarizeVersion(version)
	}
	c.versions = append(c.versions, versions)
	if height := c.reference.committed.height; height > 0 {
		for _, change := range splitBody(nil, c.batches[height-1].Body, c.batches[height-1].Summary) {
			if change.hasEffects() || change.checkpoint != nil {
				c.changeHeights[change.id] = append(c.changeHeights[change.id], height)
			}
		}
	}
}

// findChangeAfter returns the first batch above height that has changed chain id on the subject, or 0.
func (c *invariantChecker) findChangeAfter(id protocol.ChainID, height protocol.BatchHeight) protocol.BatchHeight {
	heights := c.changeHeights[id]
	if index, _ := slices.BinarySearch(heights, height+1); index < len(heights) && heights[index] <= c.subject.committed.height {
		return heights[index]
	}
	return 0
}

// requireInvariants does not modify the subject.
func (c *invariantChecker) requireInvariants() {
	l := c.subject.Ledger
	require.NoError(c.t, cmp.Or(l.Err(), checkTotals(l)), "batch %d", l.committed.height)
	for _, slot := range l.cache.evictionQueue {
		require.NoError(c.t, c.checkSlot(slot), "%s chain %d at batch %d", slot.state, slot.id, l.committed.height)
	}
	if savepoints := c.subject.store.ListSavepoints(); savepoints[len(savepoints)-1] != c.checkedSavepoint {
		c.requireCompleteSavepoint(savepoints[len(savepoints)-1])
	}
}

func checkTotals(l *Ledger) error {
	type totals struct{ slots, residentBytes, outboxMessages, uncovered, linked, bucketed, newChains int }
	actual := totals{
		slots: l.cache.slots.count, residentBytes: l.cache.residentBytes, outboxMessages: int(l.cache.outboxMessages), uncovered: l.schedule.uncoveredCount,
		linked: len(l.ListUncovered()), newChains: len(l.schedule.newChains),
	}
	for _, bucket := range l.schedule.buckets {
		actual.bucketed += bucket.chainCount
	}
	expected := totals{slots: len(l.cache.evictionQueue)}
	for _, slot := range l.cache.evictionQueue {
		expected.residentBytes += slot.current.ResidentBytes()
		expected.outboxMessages += int(slot.current.OutboxCount())
		if slot.uncoveredSince != 0 {
			expected.uncovered++
		}
		if slot.exists() && !slot.latest.exists() {
			expected.newChains++
		}
	}
	expected.linked, expected.bucketed = expected.uncovered, expected.uncovered
	if actual != expected {
		return fmt.Errorf("totals are %+v, expected %+v", actual, expected)
	}
	return nil
}

func (c *invariantChecker) checkSlot(slot *chainSlot) error {
	l := c.subject.Ledger
	entry, _, err := l.FindManifestEntry(slot.id)
	require.NoError(c.t, err)
	isRunning, firstUncovered := slot.state == StateRunning, c.findChangeAfter(slot.id, entry.BatchHeight)
	firstUnsaved := c.findChangeAfter(slot.id, slot.stored.getEntry().BatchHeight)
	c.isStopped[slot.id] = c.isStopped[slot.id] || slot.state == StateStopped
	// No injected fault deletes data or alters a batch.
	impossibleCauses := []error{storage.ErrNotFound, storage.ErrPruned, chain.ErrBlockMismatch, errCheckpointNotReached}
	switch {
	case l.cache.slots.findSlot(slot.id) != slot || !slot.isRegistered:
		return errors.New("the slot is not registered")
	case isRunning == slot.current.IsZero() || isRunning != l.IsRunning(slot.id):
		return errors.New("state disagrees with current or with IsRunning")
	case c.isStopped[slot.id] && slot.state != StateStopped:
		return errors.New("the chain has left the stopped state without a restart")
	case slot.latest.getEntry() != entry:
		return fmt.Errorf("latest is %+v, expected %+v", slot.latest.getEntry(), entry)
	case slot.uncoveredSince != firstUncovered:
		return fmt.Errorf("uncoveredSince is %d, expected %d", slot.uncoveredSince, firstUncovered)
	case firstUnsaved != 0 && (slot.unsavedSince == 0 || max(slot.unsavedSince, l.RetentionFloor()) > firstUnsaved):
		return fmt.Errorf("unsavedSince is %d and the retention floor %d, but batch %d is unsaved", slot.unsavedSince, l.RetentionFloor(), firstUnsaved)
	case slices.ContainsFunc(impossibleCauses, func(cause error) bool { return errors.Is(slot.cause, cause) }):
		return fmt.Errorf("no injected fault explains the cause: %w", slot.cause)
	case !isRunning:
		return nil
	case slot.queuedSaves == 0 && slot.stored.getEntry() != entry:
		return fmt.Errorf("no save is queued, but stored is %+v, expected %+v", slot.stored.getEntry(), entry)
	}
	view, ok := l.PeekChain(slot.id)
	if _, exists := c.versions[l.committed.height][slot.id]; !ok && !exists {
		return nil // A savepoint can list a chain whose first block is in a later batch.
	}
	return c.checkView(slot.id, view.Chain, view.Checkpoint)
}

// checkView compares the result of a read with the reference.
func (c *invariantChecker) checkView(id protocol.ChainID, version *chain.Chain, checkpoint *protocol.Block) error {
	entry, found, err := c.subject.FindManifestEntry(id)
	require.NoError(c.t, err)
	// During a replay, the checkpoint can be above the ledger's height.
	if actual, expected := summarizeVersion(version), c.versions[max(c.subject.committed.height, entry.BatchHeight)][id]; actual != expected {
		return fmt.Errorf("version is %+v, expected %+v", actual, expected)
	}
	if found != (checkpoint != nil) || found && checkpoint.ComputeHash() != entry.BlockHash {
		return fmt.Errorf("checkpoint block is %+v, expected that of %+v", checkpoint, entry)
	}
	return nil
}

// requireCompleteSavepoint checks that the store has every key that a restart from savepoint reads.
func (c *invariantChecker) requireCompleteSavepoint(savepoint *storage.Savepoint) {
	c.checkedSavepoint = savepoint
	manifest := merkle.OpenMap(protocol.ManifestLayout, savepoint.Certificate.Header.ManifestRoot, c.subject.store.ManifestPages())
	for id := range protocol.ChainID(propertyChainCount + 2) {
		entry, found, err := findManifestEntry(manifest, id)
		require.NoError(c.t, err)
		for _, unsaved := range savepoint.Unsaved {
			if unsaved.Chain != id {
				continue
			}
			if found = unsaved.Stored != nil; found {
				entry = *unsaved.Stored
			}
		}
		if !found {
			continue
		}
		stored, err := c.subject.pages.loadCheckpoint(id, entry)
		if err == nil {
			err = stored.version.Unpack(c.subject.store).VerifyPages()
		}
		require.NotErrorIs(c.t, err, storage.ErrNotFound, "savepoint %d", savepoint.Height())
	}
}

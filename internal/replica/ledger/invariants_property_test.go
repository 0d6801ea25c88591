package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// randomSchedule drives a subject whose writes, repair steps and fetches can each last many batches.
type randomSchedule struct {
	invariantChecker
	random           *rand.Rand
	allowsCorruption bool
	maxDelay         int
}

func (s *randomSchedule) drawDelay() int {
	if s.random.IntN(6) > 0 {
		return 0
	}
	return s.random.IntN(s.maxDelay + 1)
}

// drawChain favors chain 0, so that faults coincide.
func (s *randomSchedule) drawChain() protocol.ChainID {
	return protocol.ChainID(s.random.IntN(2) * s.random.IntN(propertyChainCount+2))
}

// readRandomChain can load one chain and evict others.
func (s *randomSchedule) readRandomChain() {
	id := s.drawChain()
	version, err := s.subject.ReadChain(id)
	if err != nil {
		return
	}
	if checkpointed, block, err := s.subject.ReadCheckpoint(id); err == nil {
		require.NoError(s.t, s.checkView(id, version, block), "chain %d", id)
		require.Equal(s.t, versionSummary{block.ComputeHash(), block.StateHash, block.Checkpoint.Unfinished.Count}, summarizeVersion(checkpointed))
	}
}

func (s *randomSchedule) certifyRandomBatch() {
	switch id := s.drawChain(); s.random.IntN(12) {
	case 0: // The outbox gets several pages.
		legs := slices.Repeat([]protocol.Leg{{Recipient: (id + 1) % propertyChainCount, Amount: 1}}, 40)
		s.submitOperation(protocol.Operation{Chain: id, Kind: protocol.OperationTransfer, Legs: legs})
	case 1, 2, 3:
		value := slices.Repeat([]byte{byte(s.random.IntN(2))}, 17_000)
		s.submitOperation(protocol.Operation{Chain: id, Kind: protocol.OperationSetRecord, Key: []byte{0}, Value: value})
		s.next.Checkpoints = append(s.next.Checkpoints, id)
	case 4, 5, 6, 7:
		s.submitRandomOperations(s.random)
	}
	if s.random.IntN(200) == 0 { // The outcomes get several pages.
		for range 400 {
			s.submitOperation(protocol.Operation{Kind: protocol.OperationDeleteRecord, Key: []byte{1}})
		}
	}
	leader := []*testNode{s.reference, s.subject}[s.random.IntN(2)]
	s.certifyBatch(leader, time.Duration(s.random.IntN(8000))*time.Millisecond, s.random.IntN(16))
	s.recordReference()
	s.requireInvariants()
}

func (s *randomSchedule) injectFault() {
	switch id := s.drawChain(); s.random.IntN(5) {
	case 0:
		s.subject.faults.Set(fault.Settings{})
		s.subject.restartNode(s.random.Float64())
	case 1:
		s.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 0.3, Chain: &id}, AppliedFraction: 0.5})
	case 2:
		if _, exists := s.versions[s.subject.committed.height][id]; exists {
			s.subject.repairer.postRefusal(id, storage.ErrInjected) // a transient read error
		}
	default:
		if entry, found, _ := s.subject.FindManifestEntry(id); found && s.allowsCorruption {
			s.corruptSnapshot(id, entry)
		}
	}
}

// corruptSnapshot corrupts the head or a page of the stored checkpoint of chain id.
func (s *randomSchedule) corruptSnapshot(id protocol.ChainID, entry protocol.ManifestEntry) {
	if slot := s.subject.cache.slots.findSlot(id); slot != nil {
		entry = slot.stored.getEntry()
	}
	stored, err := s.reference.pages.loadCheckpoint(id, entry)
	if err != nil {
		return // The chain's first save has not ended.
	}
	snapshot, err := stored.version.Unpack(s.reference.pages).Export(stored.buildBlock(id), nil)
	require.NoError(s.t, err)
	keys := []storage.Key{s.subject.store.LocateHead(id, entry.BatchHeight)}
	for _, page := range snapshot.Added {
		keys = append(keys, s.subject.store.LocatePage(id, page.Kind, page.Ref))
	}
	s.subject.corruptKey(keys[s.random.IntN(len(keys))])
	if s.random.IntN(2) == 0 {
		s.subject.repairer.postRefusal(id, storage.ErrCorrupt)
	}
}

func (s *randomSchedule) certifyIdleBatches(batchCount int) {
	afterTask := s.subject.loop.afterTask
	s.subject.loop.afterTask = nil // certifyBatches runs tasks before recordReference.
	for range batchCount {
		s.certifyBatches(1)
		s.recordReference()
		afterTask()
	}
	s.subject.loop.afterTask = afterTask
}

func TestInvariantsHoldAfterEveryTask(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		options := DefaultOptions()
		options.CacheBytes = rapid.SampledFrom([]int{0, 4_000, 60_000, 1 << 30}).Draw(t, "cache bytes")
		s := &randomSchedule{
			random:           rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream"))),
			allowsCorruption: rapid.Bool().Draw(t, "allows corruption"),
			maxDelay:         rapid.SampledFrom([]int{3, 10, 25}).Draw(t, "maximum delay"),
		}
		s.testNetwork, s.changeHeights = newTestNetwork(t, propertyChainCount, options), map[protocol.ChainID][]protocol.BatchHeight{}
		s.recordReference()
		s.subject.options.RepairStepBatches = rapid.SampledFrom([]protocol.BatchHeight{6, 16, options.RepairStepBatches}).Draw(t, "repair step batches")
		s.subject.afterOpen = func() {
			s.isStopped, s.subject.loop.drawDelay = map[protocol.ChainID]bool{}, s.drawDelay
			s.subject.loop.afterTask = func() {
				s.requireInvariants()
				if s.random.IntN(4) == 0 {
					s.readRandomChain()
				}
			}
		}
		s.subject.restartNode(1)

		batchesPerFault := rapid.SampledFrom([]int{2, 4, 10}).Draw(t, "batches per fault")
		for range rapid.IntRange(50, 150).Draw(t, "batch count") {
			s.isFetchFailing = !s.allowsCorruption || s.random.IntN(4) == 0
			s.certifyRandomBatch()
			if s.random.IntN(batchesPerFault) == 0 {
				s.injectFault()
			}
			if s.random.IntN(3) == 0 {
				s.subject.pruneHistory()
				s.requireCompleteSavepoint(s.subject.store.ListSavepoints()[0])
			}
		}

		s.subject.faults.Set(fault.Settings{})
		s.maxDelay, s.isFetchFailing = 0, !s.allowsCorruption
		s.subject.restartNode(s.random.Float64())
		for id := range protocol.ChainID(propertyChainCount + 2) { // A repair finds every corrupt page.
			if _, exists := s.versions[s.subject.committed.height][id]; exists && s.allowsCorruption {
				s.subject.repairer.postRefusal(id, storage.ErrInjected)
			}
		}
		s.certifyIdleBatches(5)
		require.NoError(t, s.compareNodes(propertyChainCount*initialBalance))
	})
}

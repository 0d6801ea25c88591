package ledger

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// refundingChain is a placeholder, so it refunds every credit. Higher IDs are in other partitions.
const refundingChain = propertyChainCount

// channelSchedule is a randomSchedule whose chains have many peers in other partitions.
type channelSchedule struct {
	randomSchedule
	peers []protocol.ChainID
	// expected is derived from the certified blocks. Its key is a chain and a peer.
	expected map[[2]protocol.ChainID]chain.Channel
	supply   protocol.Amount
}

// submitChannelTraffic uses a range of the channels of chain id, and returns the number of credits that it must consume.
func (s *channelSchedule) submitChannelTraffic(id protocol.ChainID) (creditCount int) {
	peerCount := 1 + s.random.IntN(len(s.peers))>>(2*s.random.IntN(5))
	if id == refundingChain {
		peerCount = min(peerCount, 20)
	}
	var legs []protocol.Leg
	for _, peer := range s.peers[s.random.IntN(len(s.peers)-peerCount+1):][:peerCount] {
		// The sequence is a duplicate, the next one, or follows a gap.
		step := []protocol.Sequence{0, 1, 1, 1, 1, 2}[s.random.IntN(6)]
		if step == 1 {
			creditCount++
		}
		s.next.Messages = append(s.next.Messages, protocol.Message{
			Kind: protocol.MessageCredit, Sender: peer, Payer: peer, Recipient: id, Amount: 1,
			Sequence: s.expected[[2]protocol.ChainID{id, peer}].Received + step,
		})
		if id != refundingChain && len(legs) < 20 && s.random.IntN(3) == 0 {
			legs = append(legs, protocol.Leg{Recipient: peer, Amount: 1})
		}
	}
	if len(legs) > 0 {
		s.submitOperation(protocol.Operation{Chain: id, Kind: protocol.OperationTransfer, Legs: legs})
	}
	return creditCount
}

// recordBlock requires consecutive sequences (P1), and acknowledges the outgoing messages in the next batch.
func (s *channelSchedule) recordBlock(block *protocol.Block) {
	for _, message := range slices.Concat(block.Consumed, block.Outgoing) {
		key := [2]protocol.ChainID{block.Chain, max(message.Sender, message.Recipient)}
		channel := s.expected[key]
		sequence := &channel.Received
		if message.Recipient == block.Chain {
			s.supply++
		} else {
			sequence, s.supply = &channel.Sent, s.supply-1
			s.next.Acks = append(s.next.Acks, protocol.Ack{Sender: block.Chain, Recipient: message.Recipient, Sequence: message.Sequence})
		}
		if message.Kind == protocol.MessageRefund {
			channel.RefundedAt = s.next.Timestamp
		}
		*sequence++
		require.Equal(s.t, *sequence, message.Sequence)
		s.expected[key] = channel
	}
}

// certifyChannelBatch makes the subject the leader, a voter, or a node that only receives the certificate.
func (s *channelSchedule) certifyChannelBatch() {
	id := []protocol.ChainID{0, 0, 0, 1, refundingChain}[s.random.IntN(5)]
	creditCount := s.submitChannelTraffic(id)
	if s.random.IntN(3) == 0 {
		s.next.Checkpoints = []protocol.ChainID{id}
	}
	leader := []*testNode{s.reference, s.reference, s.subject}[s.random.IntN(3)]
	execution, batch := s.buildBatch(leader, time.Duration(s.random.IntN(8000))*time.Millisecond)
	if leader == s.reference {
		execute := s.subject.Execute
		if s.random.IntN(2) == 0 {
			execute = s.subject.ExecuteCertified
		}
		var err error
		execution, err = execute(&batch.Certificate.Header, batch.Body, batch.Summary)
		require.NoError(s.t, err)
	}
	s.subject.loop.runTasks(s.random.IntN(16))
	s.commitBatch(execution, batch)
	s.next.Messages, s.next.Acks = nil, nil
	for index := range batch.Body.Blocks {
		s.recordBlock(&batch.Body.Blocks[index])
		creditCount -= len(batch.Body.Blocks[index].Consumed)
	}
	if leader == s.reference { // The subject leaves out a chain that is not running.
		require.Zero(s.t, creditCount)
	}
	s.recordReference()
	s.requireStoredInvariants()
}

// requireStoredInvariants bypasses the page cache, which would hide a page that the store lacks.
func (s *channelSchedule) requireStoredInvariants() {
	pageCache := s.subject.store.PageCache
	s.subject.store.PageCache = nil
	s.requireInvariants()
	s.subject.store.PageCache = pageCache
}

func TestChannelsSurviveFailedSavesCrashesAndRepairs(t *testing.T) {
	t.Parallel()
	pageCache := storage.NewPageCache(testPageCacheBytes)
	rapid.Check(t, func(t *rapid.T) {
		options := DefaultOptions()
		options.CacheBytes = rapid.SampledFrom([]int{0, 20_000, 1 << 30}).Draw(t, "cache bytes")
		options.RepairStepBatches = 6
		s := &channelSchedule{expected: map[[2]protocol.ChainID]chain.Channel{}, supply: propertyChainCount * initialBalance}
		s.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
		s.allowsCorruption, s.maxDelay = rapid.Bool().Draw(t, "allows corruption"), rapid.SampledFrom([]int{3, 15}).Draw(t, "maximum delay")
		s.testNetwork, s.changeHeights = newTestNetwork(t, propertyChainCount, options), map[protocol.ChainID][]protocol.BatchHeight{}
		s.recordReference()
		stride := rapid.SampledFrom([]protocol.ChainID{1, 1 << 40, 0x9e3779b97f4a7c15}).Draw(t, "stride")
		for index := range rapid.SampledFrom([]protocol.ChainID{30, 900, 2500}).Draw(t, "peer count") {
			s.peers = append(s.peers, math.MaxUint64-1-index*stride)
		}
		slices.Sort(s.peers)
		hasPageCache := rapid.Bool().Draw(t, "has page cache")
		s.subject.afterOpen = func() {
			s.isStopped, s.subject.loop.drawDelay, s.subject.loop.afterTask = map[protocol.ChainID]bool{}, s.drawDelay, s.requireStoredInvariants
			require.NoError(t, pageCache.Close())
			if hasPageCache {
				s.subject.store.PageCache = pageCache
			}
		}
		s.subject.restartNode(1)

		for range rapid.IntRange(20, 60).Draw(t, "batch count") {
			s.isFetchFailing = !s.allowsCorruption || s.random.IntN(4) == 0
			switch s.certifyChannelBatch(); s.random.IntN(8) {
			case 0, 1:
				s.injectFault()
			case 2:
				require.NoError(t, pageCache.Close()) // This evicts every page.
			case 3, 4, 5:
				s.subject.pruneHistory()
				s.checkedSavepoint = nil
				s.requireStoredInvariants()
			}
		}

		s.subject.faults.Set(fault.Settings{})
		s.maxDelay, s.isFetchFailing, hasPageCache = 0, !s.allowsCorruption, false
		s.subject.restartNode(s.random.Float64())
		for id := range protocol.ChainID(len(s.versions[s.subject.committed.height])) {
			if s.allowsCorruption { // A repair finds every corrupt page.
				s.subject.repairer.postRefusal(id, storage.ErrInjected)
			}
		}
		for range 10 {
			s.next.Acks = nil
			s.certifyBatch(s.reference, 5*time.Second, 1<<20)
			s.recordReference()
		}
		require.NoError(t, s.compareNodes(s.supply))
		s.subject.store.PageCache = pageCache
		for key, expected := range s.expected {
			version, err := s.subject.ReadChain(key[0])
			require.NoError(t, err)
			actual, err := version.ReadChannel(key[1])
			require.NoError(t, err)
			require.Equal(t, expected, actual, "chain %d, peer %d", key[0], key[1])
		}
	})
}

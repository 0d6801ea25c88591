package ledger

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/hugepage"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestFailedSaveStopsOneChainUntilRestart(t *testing.T) {
	for _, appliedFraction := range []float64{0, 1} {
		options, stopped := DefaultOptions(), protocol.ChainID(1)
		options.CacheBytes = 0 // Eviction must not clear the state.
		n := newTestNetwork(t, 3, options)
		n.isFetchFailing = true
		n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &stopped}, AppliedFraction: appliedFraction})
		n.submitPayment(stopped, 2)
		n.certifyBatches(10)
		n.subject.faults.Set(fault.Settings{})
		n.certifyBatches(10)
		n.subject.pruneHistory()
		require.ErrorIs(t, n.compareNodes(3*initialBalance), ErrChainStopped)
		require.Len(t, n.subject.ListUnavailable(), 1)

		n.submitPayment(stopped, 0)
		n.submitPayment(2, stopped)
		built, _ := n.buildBatch(n.subject, 0)
		require.Len(t, built.Body.Blocks, 1, "a leader leaves out its stopped chain")
		require.Equal(t, []protocol.ChainID{stopped}, n.certifyBatch(n.reference, 0, 0))

		n.subject.restartNode(0)
		require.ErrorIs(t, n.compareNodes(3*initialBalance), ErrChainRestoring)
		n.certifyBatches(3)
		require.NoError(t, n.compareNodes(3*initialBalance))
	}
}

func TestChainThatStopsAfterExecutionIsExcluded(t *testing.T) {
	n := newTestNetwork(t, 2, DefaultOptions())
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(1))}})
	n.next.Checkpoints = []protocol.ChainID{1}
	require.Empty(t, n.certifyBatch(n.reference, 0, 0))
	n.submitPayment(1, 0)
	require.Equal(t, []protocol.ChainID{1}, n.certifyBatch(n.subject, 0, 10))
}

func TestFailedSavepointStopsEveryChain(t *testing.T) {
	n := newTestNetwork(t, 2, DefaultOptions())
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}})
	n.certifyBatches(1)
	require.ErrorIs(t, n.compareNodes(2*initialBalance), ErrChainStopped)
	_, err := n.subject.Build(n.next)
	require.ErrorIs(t, err, ErrChainStopped)
	require.EqualValues(t, 1, n.subject.RetentionFloor())
}

func TestCorruptHeadIsRefusedUntilAnotherCopyVerifies(t *testing.T) {
	n := newTestNetwork(t, 3, DefaultOptions())
	n.isFetchFailing = true
	n.subject.corruptKey(n.subject.store.LocateHead(1, 0))
	n.subject.restartNode(1)
	n.submitPayment(1, 0)
	n.submitPayment(2, 1)
	require.Equal(t, []protocol.ChainID{1}, n.certifyBatch(n.reference, 0, 0))
	n.certifyBatches(10)
	require.ErrorIs(t, n.compareNodes(3*initialBalance), ErrChainRefused)
	n.isFetchFailing = false
	n.certifyBatches(1)
	require.NoError(t, n.compareNodes(3*initialBalance))
}

func TestOpenRebuildsOutboxesWithoutOldBatches(t *testing.T) {
	n := newTestNetwork(t, 901, DefaultOptions())
	for i := range protocol.ChainID(4000) {
		n.submitPayment(0, 1+i%900)
	}
	n.next.Checkpoints = []protocol.ChainID{0}
	n.certifyBatches(1)
	n.next.Messages = nil
	n.subject.pruneHistory()
	require.EqualValues(t, 2, n.subject.prunedBelow)
	n.subject.restartNode(0)
	require.EqualValues(t, 4000, n.subject.Status().RebuiltOutboxMessages)
	require.Equal(t, []protocol.ChainID{0}, n.subject.ListSenders())
	n.certifyBatches(2)
	require.Zero(t, n.subject.Status().OutboxMessages)
	require.NoError(t, n.compareNodes(901*initialBalance))
}

func TestAlteredBatchIsRejected(t *testing.T) {
	for name, alterBatch := range map[string]func(*protocol.Header, *protocol.Body){
		"manifest root":        func(h *protocol.Header, _ *protocol.Body) { h.ManifestRoot.Hash[0]++ },
		"payments root":        func(h *protocol.Header, _ *protocol.Body) { h.PaymentsRoot[0]++ },
		"replay height":        func(h *protocol.Header, _ *protocol.Body) { h.ReplayFrom++ },
		"state hash":           func(_ *protocol.Header, b *protocol.Body) { b.Blocks[0].StateHash[0]++ },
		"omitted ack":          func(_ *protocol.Header, b *protocol.Body) { b.EmittedAcks = nil },
		"ack without a block":  func(_ *protocol.Header, b *protocol.Body) { b.Blocks = nil },
		"ack for no chain":     func(_ *protocol.Header, b *protocol.Body) { b.IncomingAcks = []protocol.Ack{{Sender: 99}} },
		"no unfinished record": func(_ *protocol.Header, b *protocol.Body) { b.Checkpoints[0].Checkpoint.Unfinished.Count = 0 },
	} {
		n := newTestNetwork(t, 2, DefaultOptions())
		n.submitPayment(0, 1)
		n.certifyBatch(n.reference, 0, 0)
		n.next.Checkpoints = []protocol.ChainID{0}
		_, batch := n.buildBatch(n.reference, 0)
		alterBatch(&batch.Certificate.Header, batch.Body)
		_, err := n.subject.Execute(&batch.Certificate.Header, batch.Body, batch.Body.Summarize(n.verifier.Network()))
		require.ErrorIs(t, err, ErrInvalidBatch, name)
		require.Empty(t, n.subject.ListUnavailable(), name)
	}
}

func TestBurstOfChangesIsCheckpointedWithinTheInterval(t *testing.T) {
	n := newTestNetwork(t, 300, DefaultOptions())
	for id := range protocol.ChainID(300) {
		n.submitOperation(protocol.Operation{Chain: id, Kind: protocol.OperationPublish})
	}
	for range 31 {
		n.certifyBatch(n.subject, time.Second, 10)
		n.next.Skip = func(id protocol.ChainID) bool { return id == 7 }
	}
	require.Equal(t, []protocol.ChainID{7}, n.subject.ListUncovered())
	require.EqualValues(t, 1, n.batches[30].Certificate.Header.ReplayFrom)
	for _, batch := range n.batches {
		require.LessOrEqual(t, len(batch.Body.Checkpoints), 30)
	}
}

var usesHugePages = flag.Bool("hugepages", false, "give BenchmarkVoter huge pages, as a node has")

// BenchmarkVoter measures Execute, Commit and saves to a memory engine for
// 250,000 chains at 30,000 payments/s, in batches of 50 ms.
// Use -benchtime 1200x for a minute of ledger time.
func BenchmarkVoter(b *testing.B) {
	const chainCount, merchantCount, batchSize = 250_000, 10_000, 1500
	options := DefaultOptions()
	options.CacheBytes = 2 << 30
	if *usesHugePages {
		*usesHugePages = false // The first call covers the process.
		require.NoError(b, hugepage.AdviseHeap(16<<30))
	}
	n := newTestNetwork(b, chainCount, options)
	n.reference.config.CacheBytes = options.CacheBytes
	random := rand.New(rand.NewPCG(1, 2))
	merchants := rand.NewZipf(random, 1.1, 1, merchantCount-1)
	bodies, certificates := make([][]byte, b.N), make([]*protocol.Certificate, b.N)
	for i := range b.N {
		for range batchSize {
			n.submitPayment(protocol.ChainID(merchantCount+random.IntN(chainCount-merchantCount)), protocol.ChainID(merchants.Uint64()))
		}
		built, batch := n.buildBatch(n.reference, 50*time.Millisecond)
		require.NoError(b, n.reference.Commit(built, batch.Certificate))
		n.reference.loop.runUntilIdle()
		n.deliverOutputs(batch.Body)
		bodies[i], certificates[i] = batch.Summary.Encoded, batch.Certificate
	}
	n.reference = nil
	b.ReportAllocs()
	b.ResetTimer()
	for i := range b.N {
		followBatch(b, n.subject, bodies[i], certificates[i])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/payment")
	b.ReportMetric(float64(n.subject.Status().ResidentBytes)/chainCount, "resident-B/chain")
}

func followBatch(b *testing.B, node *testNode, encoded []byte, certificate *protocol.Certificate) {
	body, summary, err := protocol.DecodeBody(node.config.Network, 0, encoded)
	require.NoError(b, err)
	require.NoError(b, node.Commit(node.executeBatch(&protocol.CertifiedBatch{Certificate: certificate, Body: body, Summary: summary}), certificate))
	node.loop.runUntilIdle()
}

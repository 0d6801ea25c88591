package partition_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// workload is a stream of single payments, at one batch per partition every 50 ms.
type workload struct {
	name                       string
	partitionCount, chainCount int
	rate                       int
	// Recipients follow Zipf(1.1) over merchantCount chains, or are uniform if that is 0.
	merchantCount int
	// A tenth of the payments goes through relayCount relays.
	relayCount   int
	hasRandomIDs bool
	// With usesAccountRules, a third of the payments are holds that are captured after holdRounds, and a tenth have idempotency keys.
	usesAccountRules bool
	// warmUp precedes the measured 30 s, so that checkpoints are in their steady state.
	warmUp time.Duration
}

const batchInterval, measuredDuration = 50 * time.Millisecond, 30 * time.Second

const holdRounds = 100

// encodingSaver encodes what a save would write, and discards it.
type encodingSaver struct {
	buffer                      []byte
	savedBytes, checkpointCount int
}

func (s *encodingSaver) SaveChain(snapshot *v4.Snapshot, _ v4.Hash, _ merkle.Map) {
	s.buffer = snapshot.AppendTo(s.buffer[:0])
	s.savedBytes += len(s.buffer)
	s.checkpointCount++
}

func (s *encodingSaver) OmitChain(manifest.Leaf, protocol.BatchHeight) {
	panic("a chain is unavailable")
}
func (s *encodingSaver) SaveSegment(_ uint64, segment []byte) { s.savedBytes += len(segment) }

// recorder builds the batches of a workload on a leader of every partition.
type recorder struct {
	workload
	*testNetwork
	random    *rand.Rand
	merchants *rand.Zipf
	chains    []protocol.ChainID
	buildTime time.Duration
	// holds has the holds of the latest rounds, by their number modulo holdRounds.
	holds [holdRounds][]*protocol.Operation
}

func newRecorder(b *testing.B, w workload) *recorder {
	r := &recorder{workload: w, random: rand.New(rand.NewPCG(1, 2))}
	r.merchants = rand.NewZipf(r.random, 1.1, 1, uint64(max(w.merchantCount, 2)-1))
	r.testNetwork = &testNetwork{
		t: b, now: protocoltest.GenesisTime, network: &protocol.Network{Parameters: protocol.DefaultParameters()},
		epoch: &protocol.EpochRecord{ProtocolVersion: protocol.Version4}, nodes: make([][]*replica, 2),
	}
	r.network.PartitionCount = w.partitionCount
	snapshots := make([]map[protocol.ChainID]v4.Snapshot, w.partitionCount)
	for index := range w.chainCount {
		row := v4.Row{Chain: protocol.ChainID(index), State: v4.State{Kind: protocol.ChainAccount, Owner: ownerKey, Balance: 1e9}}
		if w.hasRandomIDs {
			row.Chain = protocol.ChainID(r.random.Uint64())
		}
		if index < w.relayCount {
			row.Kind = protocol.ChainRelay
		}
		id := r.network.PartitionOf(row.Chain)
		if snapshots[id] == nil {
			snapshots[id] = map[protocol.ChainID]v4.Snapshot{}
		}
		r.chains, snapshots[id][row.Chain] = append(r.chains, row.Chain), v4.Snapshot{Row: row}
	}
	for id, byChain := range snapshots {
		var sorted []v4.Snapshot
		for _, chain := range slices.Sorted(maps.Keys(byChain)) {
			sorted = append(sorted, byChain[chain])
		}
		r.addPartition(protocol.PartitionID(id), sorted)
		for _, replicas := range r.nodes {
			clear(replicas[id].store.snapshots)
		}
	}
	return r
}

func (r *recorder) drawPayments() {
	r.pending = make([][]partition.Request, r.partitionCount)
	holds := &r.holds[len(r.logs[0])%holdRounds]
	for _, hold := range *holds {
		r.submitOperation(newResolution(protocol.OperationCaptureHold, hold))
	}
	*holds = nil
	for range r.rate / int(time.Second/batchInterval) {
		leg := protocol.Leg{Recipient: r.chains[r.random.IntN(len(r.chains))], Amount: protocol.Amount(1 + r.random.IntN(10_000))}
		if r.merchantCount > 0 {
			leg.Recipient = r.chains[r.relayCount+int(r.merchants.Uint64())]
		}
		if r.relayCount > 0 && r.random.IntN(10) == 0 {
			leg.HasVia, leg.Via = true, r.chains[r.random.IntN(r.relayCount)]
		}
		operation := protocol.Operation{Chain: r.chains[r.random.IntN(len(r.chains))], Kind: protocol.OperationTransfer, Legs: []protocol.Leg{leg}}
		binary.LittleEndian.PutUint64(operation.Signature[:], r.random.Uint64())
		if r.usesAccountRules {
			r.drawRules(&operation)
		}
		if submitted := r.submitOperation(operation); submitted.Hold != nil {
			*holds = append(*holds, submitted)
		}
	}
}

func (r *recorder) drawRules(payment *protocol.Operation) {
	if r.random.IntN(10) == 0 {
		payment.Idempotency = &protocol.Idempotency{Key: fmt.Appendf(nil, "order-%d", r.idCount), Lifetime: protocol.MaxIdempotencyLifetime}
	}
	if r.random.IntN(3) == 0 {
		payment.Kind, payment.Owner = protocol.OperationCreateHold, resolverKey
		payment.Hold = &protocol.HoldTerms{Deadline: r.now.Add(time.Hour)}
	}
}

// recordRound has node 0 build and commit one batch of each partition. Every fourth has acks.
func (r *recorder) recordRound() {
	r.now = r.now.Add(batchInterval)
	r.drawPayments()
	for id, leader := range r.nodes[0] {
		input := r.newInput(protocol.PartitionID(id), 0)
		if leader.Header().Height%4 != 0 {
			input.Acks = nil
		}
		start := time.Now()
		certified := r.buildBatch(leader, input)
		r.buildTime += time.Since(start)
		r.logs[id] = append(r.logs[id], certified)
		require.NoError(r.t, leader.Commit(&leader.execution, &certified.header, new(encodingSaver)))
		r.recordMessages(leader.execution.Batch, r.trees[id])
	}
}

// followRounds has node 1 do a voter's work, without signatures and evidence, for the rounds from first up to end.
func (r *recorder) followRounds(first, end int, saver partition.Saver) (bodyBytes int) {
	for round := first; round < end; round++ {
		for id, voter := range r.nodes[1] {
			certified := &r.logs[id][round+1]
			err := voter.batch.Decode(&r.network.Parameters, certified.header.Partition, certified.encoded)
			if err == nil {
				err = voter.Execute(&voter.execution, partition.Proposal{Header: &certified.header, Batch: &voter.batch, Epoch: r.epoch})
			}
			if err == nil {
				err = voter.Commit(&voter.execution, &certified.header, saver)
			}
			if err != nil {
				require.NoError(r.t, err)
			}
			bodyBytes += len(certified.encoded)
		}
	}
	return bodyBytes
}

// BenchmarkVoter measures one thread that decodes, executes and commits every partition's batches, and encodes its saves.
// Run it with -benchtime 1x. "cold" has 8 million chains in one partition, and needs 12 GB.
func BenchmarkVoter(b *testing.B) {
	for _, w := range []workload{
		{name: "corvane", partitionCount: 6, chainCount: 250_000, rate: 30_000, merchantCount: 10_000, relayCount: 16, warmUp: time.Minute},
		{name: "account-rules", partitionCount: 6, chainCount: 250_000, rate: 30_000, merchantCount: 10_000, relayCount: 16, warmUp: time.Minute, usesAccountRules: true},
		{name: "24-partitions", partitionCount: 24, chainCount: 250_000, rate: 30_000, merchantCount: 10_000, relayCount: 16, warmUp: time.Minute},
		{name: "cold", partitionCount: 1, chainCount: 8_000_000, rate: 8_300, hasRandomIDs: true, warmUp: time.Minute},
	} {
		b.Run(w.name, func(b *testing.B) {
			require.Equal(b, 1, b.N, "the benchmark needs -benchtime 1x")
			r := newRecorder(b, w)
			warmUpRounds, endRound := int(w.warmUp/batchInterval), int((w.warmUp+measuredDuration)/batchInterval)
			for round := range endRound {
				if r.recordRound(); round+1 == warmUpRounds {
					r.buildTime = 0
				}
			}
			r.nodes[0], r.trees = nil, nil
			r.followRounds(0, warmUpRounds, new(encodingSaver))
			runtime.GC()

			var saver encodingSaver
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			b.ResetTimer()
			bodyBytes := r.followRounds(warmUpRounds, endRound, &saver)
			b.StopTimer()
			runtime.ReadMemStats(&after)
			paymentCount := float64(w.rate) * measuredDuration.Seconds()
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/paymentCount, "voter-ns/payment")
			b.ReportMetric(float64(r.buildTime.Nanoseconds())/paymentCount, "build-ns/payment")
			b.ReportMetric(float64(after.Mallocs-before.Mallocs)/paymentCount, "allocs/payment")
			b.ReportMetric(float64(bodyBytes)/paymentCount, "body-bytes/payment")
			b.ReportMetric(float64(saver.savedBytes)/paymentCount, "saved-bytes/payment")
			b.ReportMetric(float64(saver.checkpointCount)/paymentCount, "checkpoints/payment")
		})
	}
}

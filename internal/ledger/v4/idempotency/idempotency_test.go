package idempotency

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const start = protocoltest.GenesisTime

type memoryPages map[merkle.Hash][]byte

func (m memoryPages) ReadPage(ref merkle.Ref) ([]byte, error) { return m[ref.Hash], nil }

func savePages(t testing.TB, table *Table) memoryPages {
	added, _, err := merkle.Diff(merkle.Map{}, table.Map())
	require.NoError(t, err)
	pages := memoryPages{}
	for _, page := range added {
		pages[page.Ref.Hash] = page.Data
	}
	return pages
}

func openTable(t testing.TB, root merkle.Ref, pages memoryPages) *Table {
	table, err := Open(root, pages)
	require.NoError(t, err)
	return table
}

func newKeyedTransfer(chain protocol.ChainID, number int, now protocol.Timestamp, lifetime time.Duration) *protocol.Operation {
	return &protocol.Operation{
		Chain: chain, ID: protocol.ComposeOperationID(now, [16]byte{}), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Amount: 1}},
		Idempotency: &protocol.Idempotency{Key: binary.AppendUvarint(nil, uint64(number)), Lifetime: lifetime},
	}
}

func commitBatch(table *Table, now protocol.Timestamp, operations ...*protocol.Operation) {
	var update Update
	update.Start(table, now)
	for _, operation := range operations {
		update.AddKey(operation)
	}
	update.Finish()
	table.Commit(&update)
}

func checkKey(table *Table, operation *protocol.Operation, now protocol.Timestamp) (protocol.Result, protocol.OperationID) {
	var checker Checker
	checker.Reset(table, now)
	return checker.CheckKey(operation, protocol.DefaultLiveKeys)
}

// After an outage, more keys have expired than one batch removes.
func TestKeyIsUsedAgainBeforeItsExpiredEntryIsRemoved(t *testing.T) {
	table := openTable(t, merkle.Ref{}, nil)
	operations := []*protocol.Operation{newKeyedTransfer(7, 0, start, time.Minute)}
	for number := range v4.MaxBatchKeyRemovals {
		operations = append(operations, newKeyedTransfer(8, number, start, time.Second))
	}
	commitBatch(table, start, operations...)
	now := start.Add(time.Minute)
	second := newKeyedTransfer(7, 0, now, time.Hour)
	result, _ := checkKey(table, second, now-1)
	require.Equal(t, protocol.ResultRepeated, result)
	result, _ = checkKey(table, second, now)
	require.Equal(t, protocol.ResultApplied, result)
	commitBatch(table, now, second)
	require.EqualValues(t, 2, table.Map().Count())

	for _, each := range []*Table{openTable(t, table.Map().Root(), savePages(t, table)), table} {
		commitBatch(each, now+1)
		require.Equal(t, map[protocol.ChainID]uint32{7: 1}, each.counts)
		result, firstID := checkKey(each, second, now+2)
		require.Equal(t, protocol.ResultRepeated, result)
		require.Equal(t, second.ID, firstID)

		commitBatch(each, now.Add(time.Hour))
		require.Zero(t, each.Map().Root())
		require.Equal(t, make([]slot, minSlotCount), each.index.slots)
		require.Empty(t, each.counts)
	}
}

// The index grows, shrinks, and passes the time at which the low 32 bits of an expiry wrap.
func TestRandomKeysMatchAMap(t *testing.T) {
	const keyCount = 3000
	random, table := rand.New(rand.NewPCG(1, 2)), openTable(t, merkle.Ref{}, nil)
	expiries, now := map[int]protocol.Timestamp{}, start|math.MaxUint32-10_000
	for step := range 400 {
		var operations []*protocol.Operation
		for _, number := range random.Perm(keyCount)[:random.IntN(1+step%100*4)] {
			operation := newKeyedTransfer(7, number, now, time.Duration(1+random.IntN(1000))*time.Millisecond)
			result, _ := checkKey(table, operation, now)
			require.Equal(t, now < expiries[number], result == protocol.ResultRepeated, "key %d in step %d", number, step)
			if result == protocol.ResultApplied {
				operations, expiries[number] = append(operations, operation), now.Add(operation.Idempotency.Lifetime)
			}
		}
		commitBatch(table, now, operations...)
		require.EqualValues(t, table.Map().Count(), table.index.count)
		now += protocol.Timestamp(random.IntN(100))
	}
}

func TestRepeatOfAHoldMayHaveAnotherDeadlineButNoOtherResolver(t *testing.T) {
	table := openTable(t, merkle.Ref{}, nil)
	newHold := func(deadline protocol.Timestamp, resolver byte) *protocol.Operation {
		hold := newKeyedTransfer(7, 0, start, time.Hour)
		hold.Kind, hold.Owner = protocol.OperationCreateHold, protocol.PublicKey{resolver}
		hold.Hold = &protocol.HoldTerms{Deadline: deadline}
		return hold
	}
	commitBatch(table, start, newHold(start+1, 1))
	for operation, expected := range map[*protocol.Operation]protocol.Result{
		newHold(start+2, 1): protocol.ResultRepeated, newHold(start+1, 2): protocol.ResultKeyConflict,
		newKeyedTransfer(7, 0, start, time.Hour): protocol.ResultKeyConflict,
	} {
		result, _ := checkKey(table, operation, start)
		require.Equal(t, expected, result)
	}
}

func TestLastQuarterOfTheBudgetIsForChainsWithFewKeys(t *testing.T) {
	const shared = v4.KeyBudget - v4.ReservedKeys
	require.True(t, hasBudget(shared-1, protocol.DefaultLiveKeys))
	require.False(t, hasBudget(shared, v4.MinKeyShare))
	require.True(t, hasBudget(v4.KeyBudget-1, v4.MinKeyShare-1))
	require.False(t, hasBudget(v4.KeyBudget, 0))
}

// BenchmarkFullTable fills a partition's budget with batches of 25 keys, and opens it again. Run it with -benchtime 1x.
func BenchmarkFullTable(b *testing.B) {
	const batchKeyCount = 25
	table, now := openTable(b, merkle.Ref{}, nil), start
	var checker Checker
	var update Update
	for number := 0; number < v4.KeyBudget; now += 20 {
		checker.Reset(table, now)
		update.Start(table, now)
		for end := number + batchKeyCount; number < end; number++ {
			operation := newKeyedTransfer(protocol.ChainID(number%1_000_000), number, now, protocol.MaxIdempotencyLifetime)
			if result, _ := checker.CheckKey(operation, protocol.DefaultLiveKeys); result != protocol.ResultApplied {
				b.Fatalf("key %d has the result %s", number, result)
			}
			checker.UseKey(operation)
			update.AddKey(operation)
		}
		update.Finish()
		table.Commit(&update)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/v4.KeyBudget, "ns/key")
	root, pages := table.Map().Root(), savePages(b, table)
	b.ReportMetric(float64(root.Bytes)/float64(root.Count), "stored-bytes/key")
	b.ReportMetric(float64(len(pages)), "pages")
	openStart := time.Now()
	opened := openTable(b, root, pages)
	b.ReportMetric(time.Since(openStart).Seconds(), "open-s")
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(opened.Map().Count()), "memory-bytes/key")
	runtime.KeepAlive(opened)
}

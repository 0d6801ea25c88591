package idempotency

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	start = protocoltest.GenesisTime
	// minUseBytes is the size of a key of a chain below 128 whose ID has the time of the preceding one.
	minUseBytes = 40
)

var nextHeight atomic.Uint64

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
	update.Start(table, protocol.BatchHeight(nextHeight.Add(1)), now)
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
	for number := range v4.BatchKeyRemovalBytes/minUseBytes + 1 {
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
	require.EqualValues(t, 2, table.CountKeys())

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

// The index grows and shrinks, and groups of every size enter and leave it.
func TestRandomKeysMatchAMap(t *testing.T) {
	const keyCount = 3000
	random, table := rand.New(rand.NewPCG(1, 2)), openTable(t, merkle.Ref{}, nil)
	expiries, now := map[int]protocol.Timestamp{}, start
	firstIDs := map[int]protocol.OperationID{}
	for step := range 400 {
		var operations []*protocol.Operation
		for _, number := range random.Perm(keyCount)[:random.IntN(1+step%100*4)] {
			operation := newKeyedTransfer(7, number, now, time.Duration(1+random.IntN(1+step%7))*time.Second/5)
			operation.ID = protocol.ComposeOperationID(now+protocol.Timestamp(random.IntN(2000)-1000), [16]byte{7: byte(step), 15: byte(number)})
			result, firstID := checkKey(table, operation, now)
			require.Equal(t, now < expiries[number], result == protocol.ResultRepeated, "key %d in step %d", number, step)
			if result == protocol.ResultApplied {
				operations, expiries[number] = append(operations, operation), now.Add(operation.Idempotency.Lifetime)
				firstIDs[number] = operation.ID
			} else {
				require.Equal(t, firstIDs[number], firstID)
			}
		}
		commitBatch(table, now, operations...)
		require.EqualValues(t, table.counts[7], table.CountKeys())
		if step%37 == 0 {
			table = openTable(t, table.Map().Root(), savePages(t, table))
		}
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

func TestEndOfTheBudgetIsForChainsWithFewKeys(t *testing.T) {
	require.True(t, hasBudget(v4.SharedKeyBytes-1, protocol.DefaultLiveKeys))
	require.False(t, hasBudget(v4.SharedKeyBytes, v4.MinKeyShare))
	require.True(t, hasBudget(v4.KeyBudgetBytes-1, v4.MinKeyShare-1))
	require.False(t, hasBudget(v4.KeyBudgetBytes, 0))
}

// fillTable adds keys of chainCount chains with a lifetime of an hour, 10 in each batch, until isFull.
func fillTable(t testing.TB, chainCount int, isFull func(*Table) bool) *Table {
	table, random := openTable(t, merkle.Ref{}, nil), rand.New(rand.NewPCG(1, 2))
	var checker Checker
	var update Update
	for height, now := protocol.BatchHeight(1), start; !isFull(table); height, now = height+1, now+5 {
		checker.Reset(table, now)
		update.Start(table, height, now)
		for index := range 10 {
			idTime := now - protocol.Timestamp(random.IntN(50))
			operation := newKeyedTransfer(protocol.ChainID(random.IntN(chainCount)), 10*int(height)+index, idTime, time.Hour)
			if result, _ := checker.CheckKey(operation, protocol.DefaultLiveKeys); result != protocol.ResultApplied {
				t.Fatalf("a key of batch %d has the result %s", height, result)
			}
			checker.UseKey(operation)
			update.AddKey(operation)
		}
		update.Finish()
		table.Commit(&update)
	}
	return table
}

// The documentation and the client's default lifetime rely on this rate.
func TestBudgetHoldsAnHourOf1800KeysPerSecond(t *testing.T) {
	const sampleSeconds = 10
	table := fillTable(t, 250_000, func(table *Table) bool { return table.CountKeys() >= 1800*sampleSeconds })
	require.Less(t, table.MeasureBudgetShare()*time.Hour.Seconds()/sampleSeconds, 1.0)
}

// BenchmarkFullTable fills a partition's budget, and opens it again. Run it with -benchtime 1x.
func BenchmarkFullTable(b *testing.B) {
	table := fillTable(b, 125_000, func(table *Table) bool { return table.MeasureBudgetShare() >= 1 })
	keyCount := float64(table.CountKeys())
	b.ReportMetric(keyCount, "keys")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/keyCount, "ns/key")
	root, pages := table.Map().Root(), savePages(b, table)
	b.ReportMetric(float64(root.Bytes)/keyCount, "stored-bytes/key")
	openStart := time.Now()
	opened := openTable(b, root, pages)
	b.ReportMetric(time.Since(openStart).Seconds(), "open-s")
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/keyCount, "memory-bytes/key")
	runtime.KeepAlive(opened)
}

package v4

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/convert"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/storage"
)

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, seed uint64)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { test(t, seed) })
	}
}

// requireSameChains compares every chain with its version before the conversion.
func (c *convertedPartition) requireSameChains() {
	t, chains := c.t, c.before.chains
	require.EqualValues(t, len(chains), c.Status().ChainCount)
	var supply protocol.Amount
	for _, expected := range chains {
		actual, err := c.ReadChain(expected.ID())
		require.NoError(t, err)
		state := expected.State()
		require.Equal(t, fmt.Sprintf("%+v", state.Describe()), fmt.Sprintf("%+v", actual.State()), "chain %d", expected.ID())
		require.Equal(t, expected.Height(), actual.Height())
		require.Equal(t, expected.BatchHeight(), actual.BatchHeight())
		require.Equal(t, expected.BlockHash(), actual.BlockHash())
		amount, hour := state.Controls.GetUnpaidBytes()
		require.Equal(t, v4.HourlyUsage{Amount: amount, Hour: hour}, actual.(*chainVersion).draft.UnpaidBytes)
		expectedRecords, actualRecords := map[string]string{}, map[string]string{}
		require.NoError(t, expected.IterateRecords(merkle.Hash{}, collectRecords(expectedRecords)))
		require.NoError(t, actual.IterateRecords(nil, collectRecords(actualRecords)))
		require.Equal(t, expectedRecords, actualRecords)
		supply += actual.State().Balance
	}
	require.Equal(t, c.before.committee.Genesis.Supply, supply)
}

func collectRecords(records map[string]string) func(name, value []byte) bool {
	return func(name, value []byte) bool {
		records[string(name)] = string(value)
		return true
	}
}

func TestConversionKeepsEveryChain(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		before := newDrainedPartition(t, seed, false)
		after := before.mustOpenVersion4(before.store)
		_, err := after.ReadChain(0)
		require.ErrorIs(t, err, engine.ErrChainRestoring, "no certificate proves the converted state")
		after.commitBatch(nil, 0)
		after.requireSameChains()
	})
}

// countingCache has the chains with an even ID.
type countingCache struct {
	ledger   *ledger.Ledger
	hitCount int
}

func (c *countingCache) PeekLoadedChain(id protocol.ChainID, source chain.PageSource) (version *chain.Chain) {
	if id%2 == 0 {
		version = c.ledger.PeekLoadedChain(id, source)
	}
	if version != nil {
		c.hitCount++
	}
	return version
}

func TestConversionFromMemoryEqualsThatFromTheStore(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		before := newDrainedPartition(t, seed, false)
		expected := before.mustOpenVersion4(before.store)
		store, err := durable.Open(before.store)
		require.NoError(t, err)
		cache, config := &countingCache{ledger: before.ledger}, partition.Config{Network: before.committee.Network, Pages: store}
		state, err := store.LoadLatestWithCache(config, cache, before.scheduler.NewLoop().RunParallel)
		require.NoError(t, err)
		actual, err := state.Restorer.Finish()
		require.NoError(t, err)
		require.Equal(t, expected.partition.Header(), actual.Header())
		require.Positive(t, cache.hitCount)
	})
}

// Every executed operation is offered again in each batch, until all outcomes have expired.
func TestConvertedOutcomesPreventReplaysAndWrongAnswers(t *testing.T) {
	var weakCount, droppedCount int
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		before := newDrainedPartition(t, seed, false)
		after, parameters := before.mustOpenVersion4(before.store), before.committee.Network
		for delay := time.Duration(0); after.last.Timestamp < before.last.Header.Timestamp.Add(7*time.Minute); delay = 7 * time.Second {
			var requests []engine.Request
			for _, executed := range before.executed {
				requests = append(requests, before.newRequest(executed.Operation))
			}
			for _, block := range after.commitBatch(requests, delay).Blocks {
				require.Empty(t, block.Operations)
			}
			for _, executed := range before.executed {
				id := executed.Operation.ID
				sender, err := after.ReadSender(executed.Operation.Chain)
				require.NoError(t, err)
				outcome, found, err := sender.FindOutcome(id)
				require.NoError(t, err)
				if !found {
					require.True(t, sender.IsOutcomeDropped(id), "an executed operation would be reported as expired")
					isRetained := min(id.Timestamp(), before.last.Header.Timestamp) >= after.last.Timestamp.Add(-parameters.OutcomeRetention)
					require.False(t, isRetained, "an outcome was dropped within its retention")
					droppedCount++
					continue
				}
				require.Equal(t, executed.outcome, outcome)
				if outcome.HasWeakDigest {
					weakCount++
				}
			}
		}
		require.Equal(t, after.partition.State().Outcomes.Segments.Length, after.partition.State().Outcomes.ExpiredCount)
	})
	require.Positive(t, weakCount)
	require.Positive(t, droppedCount)
}

// An operation that has waited during the drain has an ID below those that its chain has executed.
func TestEveryValidIDExecutesAfterTheConversion(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		before := newDrainedPartition(t, seed, false)
		after := before.mustOpenVersion4(before.store)
		var requests []engine.Request
		for id := range protocol.ChainID(genesisChainCount) {
			for _, offset := range []time.Duration{-before.committee.Network.OperationTTL, before.drawOffset()} {
				operation := &protocol.Operation{Chain: id, ID: before.drawID(offset), Kind: protocol.OperationPublish}
				sender, err := after.ReadSender(id)
				require.NoError(t, err)
				require.False(t, sender.IsOutcomeDropped(operation.ID))
				requests = append(requests, before.newRequest(operation))
			}
		}
		executedCount := 0
		for _, block := range after.commitBatch(requests, 0).Blocks {
			executedCount += len(block.Operations)
		}
		require.Equal(t, len(requests), executedCount)
	})
}

func TestConversionDoesNotDependOnTheHistoryOfTheStore(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		first, second := newDrainedPartition(t, seed, false), newDrainedPartition(t, seed, true)
		var frames [][]byte
		_, err := v3.ExportState(first.store, &first.last.Header, func(tasks []engine.FrameTask) error {
			for _, task := range tasks {
				require.NoError(t, task(func(frame []byte) error { frames = append(frames, frame); return nil }))
			}
			return nil
		})
		require.NoError(t, err)
		restored := openPartitionStore(t, storage.NewMemoryEngine(nil))
		imported, err := v3.ImportState(restored, first.last, func() (frame []byte, _ error) {
			frame, frames = frames[0], frames[1:]
			return frame, nil
		})
		require.NoError(t, err)
		require.NoError(t, imported.Commit())

		expected := *first.mustOpenVersion4(first.store).partition.Header()
		require.Equal(t, expected, *second.mustOpenVersion4(second.store).partition.Header())
		require.Equal(t, expected, *first.mustOpenVersion4(restored).partition.Header())
	})
}

func TestConvertedChainsContinueTheirBlocks(t *testing.T) {
	before := newDrainedPartition(t, 1, false)
	after := before.mustOpenVersion4(before.store)
	placeholder, err := before.ledger.ReadChain(placeholderChain)
	require.NoError(t, err)
	require.Positive(t, placeholder.Height())
	payPlaceholder := func() {
		legs := []protocol.Leg{{Recipient: placeholderChain, Amount: 3}}
		operation := &protocol.Operation{Chain: idleChain, ID: before.drawID(0), Kind: protocol.OperationTransfer, Legs: legs}
		after.commitBatch([]engine.Request{before.newRequest(operation)}, 0)
	}
	payPlaceholder()
	refund := after.commitBatch(nil, 0).Blocks[0]
	require.True(t, refund.IsUnopened())
	require.Equal(t, v4.ActionRefund, refund.Consumed[0].Action)
	after.commitBatch(nil, 0)

	_, err = after.ReadCheckpointHeight(placeholderChain)
	require.ErrorIs(t, err, engine.ErrUnknownChain, "a request for its checkpoint would wait forever")

	// A repair from the converted base needs no savepoint of version 4.
	after.refuseChain(placeholderChain, storage.ErrCorrupt)
	after.refuseChain(idleChain, storage.ErrCorrupt)
	after.scheduler.RunFor(time.Minute)
	require.Empty(t, after.ListUnavailable())

	opening := after.commitBatch([]engine.Request{before.newRequest(&protocol.Operation{
		Chain: placeholderChain, ID: before.drawID(0), Kind: protocol.OperationOpenChain, Owner: protocoltest.DeriveKey(1), ChainKind: protocol.ChainAccount,
	})}, 0).Blocks[0]
	require.Equal(t, placeholder.Height()+1, opening.Height)
	require.Equal(t, v4.TruncateParentHash(opening.Chain, placeholder.BlockHash()), opening.Previous)
	require.Equal(t, placeholder.BatchHeight(), opening.PreviousBatch)
	payPlaceholder()
	after.commitBatch(nil, 0)
	opened, err := after.ReadChain(placeholderChain)
	require.NoError(t, err)
	require.EqualValues(t, 3, opened.State().Balance)
}

// requireOnlyRecordPages checks the store of a partition without parked messages or refunds.
func requireOnlyRecordPages(t *testing.T, store *storage.PartitionStore) {
	keys, err := store.ListKeys()
	require.NoError(t, err)
	require.NotEmpty(t, keys)
	for _, key := range keys {
		require.Equal(t, storage.RankPages(chain.MapRecords), key.Space())
	}
}

func TestConversionSurvivesACrashAtEveryStep(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		before := newDrainedPartition(t, seed, seed%2 == 0)
		var crashed []*storage.MemoryEngine
		crash := func() bool {
			for _, keptFraction := range []float64{0, 0.5, 1} {
				crashed = append(crashed, before.memory.CloneAfterCrash(keptFraction))
			}
			return false
		}
		after := before.mustOpenVersion4(before.store)
		crash()
		after.commitBatch(nil, before.committee.Network.SavepointInterval)
		expected := after.last
		after.scheduler.RunUntil(time.Minute, crash)
		require.NoError(t, after.CollectGarbage(before.last.Header.Height))
		crash()
		_, err := v3.ExportState(before.store, &before.last.Header, runFrameTasks)
		require.NoError(t, err, "a listed savepoint of version 3 must be complete")
		require.NoError(t, after.CollectGarbage(expected.Height))
		crash()
		requireOnlyRecordPages(t, before.store)

		for _, memory := range crashed {
			store := openPartitionStore(t, memory)
			restarted := before.mustOpenVersion4(store)
			if restarted.last != expected {
				restarted.commitSavepoint()
			}
			require.Equal(t, expected, restarted.last)
			require.NoError(t, restarted.CollectGarbage(expected.Height))
			requireOnlyRecordPages(t, store)
			require.NoError(t, restarted.ScrubChains(func(int) error { return nil }))
			restarted = before.mustOpenVersion4(openPartitionStore(t, memory.CloneAfterCrash(1)))
			restarted.requireSameChains()
			require.Equal(t, after.partition.State().Outcomes, restarted.partition.State().Outcomes)
		}
	})
}

func runFrameTasks(tasks []engine.FrameTask) (err error) {
	for index := 0; err == nil && index < len(tasks); index++ {
		err = tasks[index](func([]byte) error { return nil })
	}
	return err
}

func TestConversionRefusesAnIncompleteSavepoint(t *testing.T) {
	before := newDrainedPartition(t, 2, true)
	openChanged := func(change func(*storage.PartitionStore, *storage.Savepoint) (deleted []storage.Key)) error {
		store := openPartitionStore(t, before.memory.CloneAfterCrash(1))
		savepoint := &storage.Savepoint{Certificate: new(*before.last)}
		require.NoError(t, store.CommitRestore(savepoint, change(store, savepoint)))
		_, err := before.openVersion4(store)
		return err
	}
	idleHead := before.store.LocateHead(idleChain, 0)
	require.ErrorIs(t, openChanged(func(*storage.PartitionStore, *storage.Savepoint) []storage.Key {
		return []storage.Key{idleHead}
	}), engine.ErrCorruptSavepoint)
	require.ErrorIs(t, openChanged(func(store *storage.PartitionStore, _ *storage.Savepoint) []storage.Key {
		head, err := store.Read(idleHead)
		require.NoError(t, err)
		head = slices.Clone(head)
		head[len(head)/2] ^= 1
		require.NoError(t, store.Import([]storage.Item{{Key: idleHead, Data: head}}))
		return nil
	}), engine.ErrCorruptSavepoint)
	require.ErrorIs(t, openChanged(func(_ *storage.PartitionStore, savepoint *storage.Savepoint) []storage.Key {
		savepoint.Unsaved = []storage.UnsavedChain{{Chain: idleChain}}
		return nil
	}), engine.ErrCorruptSavepoint)
	require.ErrorIs(t, openChanged(func(_ *storage.PartitionStore, savepoint *storage.Savepoint) []storage.Key {
		savepoint.Certificate.Header.ReplayFrom--
		return nil
	}), convert.ErrNotDrained)
}

// The log has no refund from before the conversion, so its absence must not show that a credit was accepted.
func TestConvertedLogDoesNotCoverEarlierCredits(t *testing.T) {
	before := newDrainedPartition(t, 3, false)
	after := before.mustOpenVersion4(before.store)
	after.commitBatch(nil, time.Second)
	refunded := before.executed[len(before.executed)-1].Operation
	leg, recipient := protocol.LegID{Payer: refunded.Chain, OperationID: refunded.ID}, placeholderChain
	readState := func(query engine.MessageQuery) engine.MessageState {
		load, err := after.ReadMessageState(query)
		require.NoError(t, err)
		state, err := load()
		require.NoError(t, err)
		require.Equal(t, before.last.Header.Timestamp, state.ConvertedAt)
		return state
	}
	require.Zero(t, readState(engine.MessageQuery{Chain: refunded.Chain, Recipient: &recipient, Leg: &leg}).CreditSequence)
	require.Equal(t, before.last.Header.Timestamp, readState(engine.MessageQuery{Chain: recipient, Sender: &refunded.Chain, Leg: &leg}).UnknownUntil)
}

// Random operations make records return to contents that version 3 has listed as garbage, and open the placeholder.
func TestConvertedPartitionSurvivesGarbageCollectionRepairsAndCrashes(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		before := newDrainedPartition(t, seed, seed%2 == 0)
		after, random := before.mustOpenVersion4(before.store), before.random
		after.commitBatch(nil, 0)
		for step := range 60 {
			var requests []engine.Request
			for range random.IntN(10) {
				requests = append(requests, after.drawRequest())
			}
			after.commitBatch(requests, time.Duration(random.IntN(4000))*time.Millisecond, placeholderChain, before.drawChain())
			after.scheduler.RunFor(time.Second)
			if step%7 == 0 {
				after.refuseChain([]protocol.ChainID{placeholderChain, protocol.ChainID(random.IntN(genesisChainCount))}[random.IntN(2)], storage.ErrCorrupt)
				after.scheduler.RunFor(time.Minute)
			}
			require.Empty(t, after.ListUnavailable(), "step %d", step)
			require.NoError(t, after.CollectGarbage(after.Status().SavepointHeight))
			if step%5 == 0 {
				after.requireIntactAfterCrash()
			}
		}
	})
}

func (c *convertedPartition) drawRequest() engine.Request {
	before, operation := c.before, c.before.drawFields()
	if operation.Kind == protocol.OperationSetRecord {
		operation.Value = make([]byte, 2500*before.random.IntN(2))
	}
	if operation.Chain = before.drawChain(); before.random.IntN(10) == 0 {
		operation.Chain = placeholderChain
	}
	if len(operation.Legs) > 0 && before.random.IntN(4) == 0 {
		operation.Legs[0].Recipient = placeholderChain
	}
	operation.ID = before.drawID(c.last.Timestamp.Sub(before.last.Header.Timestamp))
	request := engine.Request{Operation: &operation, Digest: operation.ComputeDigest(before.committee.Network.ID)}
	if sender, err := c.ReadSender(operation.Chain); err == nil {
		request.Key, _ = sender.FindSigningKey(&operation, &before.committee.Record)
	}
	return request
}

// requireIntactAfterCrash opens a copy of the store, replays its tail and scrubs it.
func (c *convertedPartition) requireIntactAfterCrash() {
	t := c.t
	restarted := c.before.mustOpenVersion4(openPartitionStore(t, c.before.memory.CloneAfterCrash(1)))
	if restarted.IsReplaying() {
		tail := restarted.NewTail()
		for !tail.IsComplete() {
			batch := c.batches[tail.NextHeight()]
			_, err := tail.AddBatch(&batch.Certificate.Header, batch.Body.Encoded())
			require.NoError(t, err)
		}
		tail.Replay(func(err error) { require.NoError(t, err) })
		restarted.scheduler.RunFor(time.Second)
	}
	require.NoError(t, restarted.ScrubChains(func(int) error { return nil }))
	restarted.scheduler.RunFor(time.Millisecond)
	require.Empty(t, restarted.ListUnavailable())
}

package durable

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

// BenchmarkConversion converts the six partitions of one node at once, until they can execute: 250,000 chains, 2 GB of
// records, and the outcomes and channels of ten minutes of a payment rate. Few chains have received, because the generation visits every pair.
// It needs 3 GB of disk space.
func BenchmarkConversion(b *testing.B) {
	const chainCount, recipientCount, recordBytes, pastSeconds = 250_000, 200, 2 << 30, 600
	for _, paymentsPerSecond := range []uint64{1_000, 30_000} {
		b.Run(fmt.Sprint("rate-", paymentsPerSecond), func(b *testing.B) {
			document := protocoltest.NewCommittee(4, 6).Genesis
			document.Committee.ProtocolVersion = protocol.Version3
			count, owner := paymentsPerSecond*pastSeconds/chainCount, protocoltest.DeriveKey(0)
			past := genesis.Traffic{SentCount: count, Start: document.Timestamp.Add(-pastSeconds * time.Second), End: document.Timestamp}
			accounts := make([]genesis.Account, chainCount)
			for index := range accounts {
				accounts[index] = genesis.Account{
					ID: protocol.ChainID(index), Owner: owner, Kind: protocol.ChainAccount, RecordBytes: recordBytes / chainCount, Past: past,
				}
			}
			for index := range recipientCount {
				accounts[index].Past.ReceivedCount = count * chainCount / recipientCount
			}
			stores := importDrainedGenesis(b, document, genesis.IterateSlice(accounts))
			runner := eventloop.NewRunner(eventloop.NewLimiter(runtime.GOMAXPROCS(0)), time.Now)
			defer runner.Stop()
			for b.Loop() {
				var group errgroup.Group
				for id, pages := range stores {
					group.Go(func() error { return openConverted(document.Network(), protocol.PartitionID(id), pages, runner) })
				}
				require.NoError(b, group.Wait())
			}
		})
	}
}

// importDrainedGenesis returns the store of each partition, whose savepoint is genesis as if it were the last batch of version 3.
func importDrainedGenesis(b *testing.B, document *protocol.Genesis, accounts genesis.Accounts) (stores []*storage.PartitionStore) {
	require.NoError(b, genesis.CommitAccounts(document, accounts))
	directory, err := storage.OpenDirectory(vfs.Default, b.TempDir(), storage.Identity{}, storage.DefaultOptions(), nil, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, directory.Close()) })
	var group errgroup.Group
	for id := range protocol.PartitionID(document.PartitionCount) {
		pages, err := directory.Store.OpenPartition(id)
		require.NoError(b, err)
		stores = append(stores, pages)
		group.Go(func() error {
			if err := genesis.ImportPartition(document, id, accounts, pages); err != nil {
				return err
			}
			last := document.Certificate(id)
			last.Header.ProtocolVersion, last.Header.DrainedSince = protocol.Version3, document.Timestamp
			last.Header.SwitchesEpoch, last.Header.Converts = true, true
			return pages.CommitRestore(&storage.Savepoint{Certificate: last}, nil)
		})
	}
	require.NoError(b, group.Wait())
	return stores
}

func openConverted(network *protocol.Network, id protocol.PartitionID, pages *storage.PartitionStore, loop eventloop.Loop) error {
	store, err := Open(pages)
	if err != nil {
		return err
	}
	state, err := store.LoadLatest(partition.Config{Network: network, Partition: id, Pages: store}, loop.RunParallel)
	if err != nil {
		return err
	}
	_, err = state.Restorer.Finish()
	return err
}

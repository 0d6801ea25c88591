package genesis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// memoryRows is a RowWriter and the partition.Pages of what it has received.
type memoryRows struct {
	pages     map[merkle.Hash][]byte
	snapshots []v4.Snapshot
	segments  [][]byte
}

func (m *memoryRows) WriteRecordPage(_ protocol.ChainID, page merkle.Page) error {
	m.pages[page.Ref.Hash] = page.Data
	return nil
}

func (m *memoryRows) WriteSnapshot(snapshot *v4.Snapshot, _ v4.Hash) error {
	m.snapshots = append(m.snapshots, *snapshot)
	return nil
}

func (m *memoryRows) WriteSegment(_ uint64, segment []byte) error {
	m.segments = append(m.segments, segment)
	return nil
}

func (m *memoryRows) ReadPage(ref merkle.Ref) ([]byte, error)            { return m.pages[ref.Hash], nil }
func (m *memoryRows) OpenRecordPages(protocol.ChainID) merkle.PageSource { return m }
func (m *memoryRows) OpenInboxPages() merkle.PageSource                  { return m }
func (m *memoryRows) OpenRefundPages() merkle.PageSource                 { return m }
func (m *memoryRows) OpenKeyPages() merkle.PageSource                    { return m }

func commitVersion4(t *testing.T, accounts []Account) *protocol.Genesis {
	document := newDocument()
	document.Committee.ProtocolVersion = protocol.Version4
	require.NoError(t, CommitRows(document, IterateSlice(accounts)))
	return document
}

func openVersion4(t *testing.T, document *protocol.Genesis, id protocol.PartitionID, accounts []Account) *partition.Partition {
	written := &memoryRows{pages: map[merkle.Hash][]byte{}}
	savepoint, err := WriteRows(document, id, IterateSlice(accounts), written)
	require.NoError(t, err)
	config := partition.Config{Network: document.Network(), Partition: id, Pages: written}
	restorer, err := partition.NewRestorer(config, &document.Certificate(id).Header, savepoint.Record)
	require.NoError(t, err)
	for index := range written.snapshots {
		restorer.AddSnapshot(&written.snapshots[index])
	}
	for index, piece := range outcomes.ListPieces(new(restorer.State().Outcomes)) {
		require.NoError(t, restorer.Outcomes().AddPiece(index, written.segments[piece.Start:piece.End]))
	}
	tree, table, err := partition.IndexSnapshots(written.snapshots)
	require.NoError(t, err)
	require.NoError(t, restorer.SetChains(tree, table, nil))
	opened, err := restorer.Finish()
	require.NoError(t, err)
	return opened
}

func TestVersion4OpensWithItsAccountsRecordsAndPast(t *testing.T) {
	accounts := newAgedAccounts(60, 10, 30)
	DistributeRecordBytes(accounts, 1<<20, 1)
	document := commitVersion4(t, accounts)
	opened := openVersion4(t, document, 1, accounts)
	outcomeCount := 0
	for _, account := range accounts {
		if document.PartitionOf(account.ID) != 1 {
			continue
		}
		row, details, err := opened.ReadChain(account.ID)
		require.NoError(t, err)
		require.Equal(t, account.Balance, row.Balance)
		require.GreaterOrEqual(t, details.Records.Bytes, account.RecordBytes)
		require.NoError(t, details.RecordMap.Iterate(nil, func(_, _ []byte) bool { return true }))
		for _, id := range account.AppendPastIDs(nil, &document.Parameters) {
			status, _, err := opened.FindOperation(account.ID, id)
			require.NoError(t, err)
			require.Equal(t, partition.OperationExecuted, status)
			outcomeCount++
		}
	}
	require.EqualValues(t, 10*opened.Header().ManifestRoot.Count, outcomeCount, "the retention is a third of the past")

	_, err := WriteRows(document, 1, IterateSlice(newAccounts(60)), discardRowWriter{})
	require.Error(t, err)
	networkID := document.Network().ID
	document.StateRoots[0].State[0]++
	require.NotEqual(t, networkID, document.Network().ID)
}

func TestFiveYearsLeaveAsMuchStateAsFifteenMinutes(t *testing.T) {
	measureOutcomes := func(duration time.Duration) uint64 {
		accounts := newAgedAccounts(60, 10, uint64(duration/(10*time.Second)))
		for index := range accounts {
			accounts[index].Past.Start = accounts[index].Past.End.Add(-duration)
		}
		return openVersion4(t, commitVersion4(t, accounts), 1, accounts).State().Outcomes.Segments.Bytes
	}
	require.InEpsilon(t, measureOutcomes(pastDuration), measureOutcomes(5*365*24*time.Hour), 0.02)
}

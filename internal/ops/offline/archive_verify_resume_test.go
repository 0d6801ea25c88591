package offline

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestEveryStoreNeedsItsOwnResumeRecords(t *testing.T) {
	committee, node := protocoltest.NewCommittee(1, 1), createGenesisNode(t, 1)
	node.Genesis, node.Verifier, node.Config.DataDirectory = committee.Genesis, committee.NewVerifier(t), t.TempDir()
	history := &idleHistory{partitionReplay: &partitionReplay{}, node: node, log: createEmptyLog(t)}
	target := &importTarget{log: history.log}
	for interval := range time.Duration(3) {
		batch := committee.CertifyBatch(protocol.Header{
			Height: history.BatchHeight + 1, Parent: history.HeaderHash, Timestamp: protocoltest.GenesisTime.Add(interval * time.Hour),
		}, &protocol.Body{})
		require.NoError(t, target.appendBatch(codec.Encode(batch.Certificate), batch.Summary.Encoded))
		require.NoError(t, target.flushEntries())
		history.BatchHeight, history.HeaderHash = history.BatchHeight+1, batch.Certificate.Header.ComputeHash()
	}
	directories := []string{t.TempDir(), t.TempDir()}
	node.Config.History.StoreURLs = []string{"file://" + directories[0], "file://" + directories[1]}
	for _, address := range node.Config.History.StoreURLs {
		history.uploadSegments(t, address)
	}
	signStatement := func(height protocol.BatchHeight, delay time.Duration) *protocol.ResumeStatement {
		statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: height}}, NotBefore: protocoltest.GenesisTime.Add(delay)}
		statement.Signatures = committee.ApproveDigest(statement.ComputeDigest(committee.Network.ID))
		return statement
	}
	writeRecord := func(directory string, statement *protocol.ResumeStatement) string {
		name, content := statement.EncodeRecord()
		path := filepath.Join(directory, committee.Network.ID.String(), "recoveries", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	openPartition := func() error {
		node.Verifier = committee.NewVerifier(t)
		stores, err := node.openHistoryStores(t.Context())
		if err == nil {
			_, err = node.openArchivedPartition(t.Context(), stores, 0)
		}
		return err
	}

	statement := signStatement(1, time.Hour)
	firstPath, secondPath := writeRecord(directories[0], statement), writeRecord(directories[1], statement)
	writeRecord(directories[0], signStatement(3, 3*time.Hour))
	require.NoError(t, openPartition(), "a store may lack a statement that is later than its last batch")
	require.NoError(t, os.Truncate(secondPath, 20))
	require.ErrorContains(t, openPartition(), secondPath+" is damaged")
	require.NoError(t, os.Remove(secondPath))
	require.ErrorContains(t, openPartition(), secondPath)
	unsigned := *statement
	unsigned.Signatures = nil
	writeRecord(directories[1], &unsigned)
	require.ErrorContains(t, openPartition(), secondPath)

	require.NoError(t, os.Remove(firstPath))
	directory, err := node.openWritableDirectory()
	require.NoError(t, err)
	require.NoError(t, directory.SaveResumeStatement(statement))
	require.NoError(t, directory.Close())
	require.ErrorContains(t, openPartition(), firstPath, "only the data directory has the statement")
	writeRecord(directories[0], statement)
	writeRecord(directories[1], statement)
	require.NoError(t, openPartition())
}

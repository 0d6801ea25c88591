package offline

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestVerifyArchiveRequiresThePeriodInEveryStore(t *testing.T) {
	node := createGenesisNode(t, 1)
	complete, recent, stale, empty := "file://"+t.TempDir(), "file://"+t.TempDir(), "file://"+t.TempDir(), "file://"+t.TempDir()
	for _, id := range node.Partitions {
		executeIdleHistory(t, node, id, 1, 2, 3, 20, 21, 22).uploadSegments(t, complete)
		executeIdleHistory(t, node, id, 1, 2, 3, 20, 21).uploadSegments(t, recent)
		executeIdleHistory(t, node, id, 1, 2, 3).uploadSegments(t, stale)
	}
	getTime := func(interval time.Duration) time.Time {
		return node.Genesis.Timestamp.Add(interval * node.Genesis.CheckpointInterval).Time()
	}
	for name, test := range map[string]struct {
		addresses       []string
		options         VerifyOptions
		expectedMessage string
	}{
		"both have the period":        {[]string{complete, stale}, VerifyOptions{To: getTime(3)}, ""},
		"one upload is pending":       {[]string{complete, recent}, VerifyOptions{}, ""},
		"the only store ends earlier": {[]string{stale}, VerifyOptions{To: getTime(4)}, "the history ends with batch 2"},
		"the start is in the future":  {[]string{complete}, VerifyOptions{From: getTime(30)}, "the history ends with batch 5"},
		"the second ends earlier":     {[]string{complete, stale}, VerifyOptions{To: getTime(4)}, stale + ".* lacks batch 3"},
		"the second is empty":         {[]string{complete, empty}, VerifyOptions{To: getTime(4)}, empty + ".* lacks batch 1"},
		"the second is far behind":    {[]string{complete, stale}, VerifyOptions{}, stale + ".* lacks batch 3"},
	} {
		t.Run(name, func(t *testing.T) {
			node.Config.History.StoreURLs, test.options.ScratchPath = test.addresses, t.TempDir()
			_, err := node.VerifyArchive(t.Context(), test.options)
			if test.expectedMessage == "" {
				require.NoError(t, err)
			} else {
				require.Regexp(t, test.expectedMessage, err)
			}
		})
	}
}

func TestEveryStoreNeedsItsOwnCommitteeChanges(t *testing.T) {
	committee, node := protocoltest.NewCommittee(1, 1), createGenesisNode(t, 1)
	node.Genesis, node.Verifier, node.Config.DataDirectory = committee.Genesis, committee.NewVerifier(t), t.TempDir()
	successor, change := committee.ProposeSuccessor()
	require.NoError(t, node.Verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)))
	history := &idleHistory{partitionReplay: &partitionReplay{}, node: node, log: createEmptyLog(t)}
	target := &importTarget{log: history.log}
	for interval := range time.Duration(2) {
		batch := successor.CertifyBatch(protocol.Header{
			Height: history.BatchHeight + 1, Parent: history.HeaderHash, Epoch: 1, Timestamp: protocoltest.GenesisTime.Add(interval * time.Hour),
		}, &protocol.Body{})
		require.NoError(t, target.appendBatch(codec.Encode(batch.Certificate), batch.Summary.Encoded))
		require.NoError(t, target.flushEntries())
		history.BatchHeight, history.HeaderHash = history.BatchHeight+1, batch.Certificate.Header.ComputeHash()
	}
	second := t.TempDir()
	node.Config.History.StoreURLs = []string{"file://" + t.TempDir(), "file://" + second}
	for _, address := range node.Config.History.StoreURLs {
		history.uploadSegments(t, address)
	}
	openPartition := func() error {
		node.Verifier = committee.NewVerifier(t)
		stores, err := node.openHistoryStores(t.Context())
		if err == nil {
			_, err = node.openArchivedPartition(t.Context(), stores, 0)
		}
		return err
	}
	require.NoError(t, openPartition())
	path := filepath.Join(second, committee.Network.ID.String(), "epochs", "000000000001.epoch")
	require.NoError(t, os.Truncate(path, 20))
	require.ErrorContains(t, openPartition(), path+" is damaged")
	require.NoError(t, os.Remove(path))
	require.ErrorContains(t, openPartition(), path)
	node.Config.History.StoreURLs = node.Config.History.StoreURLs[1:]
	require.ErrorContains(t, openPartition(), "restore the committee change file://"+path)
}

// logOpeningHook calls beforeOpening whenever the log of partition 0 is listed.
type logOpeningHook struct {
	vfs.FS
	beforeOpening func()
}

func (h logOpeningHook) List(path string) ([]string, error) {
	if filepath.Base(path) == "log-0" {
		h.beforeOpening()
	}
	return h.FS.List(path)
}

func TestVerifyArchiveAcceptsUploadsThatFollowItsFirstListing(t *testing.T) {
	for name, firstLoggedHeight := range map[string]protocol.BatchHeight{"the log has grown": 1, "the log has been evicted": 5} {
		t.Run(name, func(t *testing.T) {
			node, address := createGenesisNode(t, 1), "file://"+t.TempDir()
			node.Config.History.StoreURLs, node.Partitions = []string{address}, node.Partitions[:1]
			executeIdleHistory(t, node, 0, 1, 2, 3).uploadSegments(t, address)
			later := executeIdleHistory(t, node, 0, 1, 2, 3, 20, 21, 22)
			directory, err := node.openWritableDirectory()
			require.NoError(t, err)
			target, err := openImportTarget(directory, 0)
			require.NoError(t, err)
			if firstLoggedHeight > 1 {
				require.NoError(t, target.log.Reset(firstLoggedHeight))
			}
			for height := firstLoggedHeight; height <= later.BatchHeight; height++ {
				certificate, body, err := later.log.ReadBatch(height)
				require.NoError(t, err)
				require.NoError(t, target.appendBatch(certificate, body))
			}
			require.NoError(t, errors.Join(target.flushEntries(), directory.Close()))
			_, err = node.VerifyArchive(t.Context(), VerifyOptions{ScratchPath: t.TempDir()})
			require.Regexp(t, "lacks batch 3|the log starts at batch 5, expected 3", err, "the store stays behind")
			node.Files = logOpeningHook{node.Files, sync.OnceFunc(func() { later.uploadSegments(t, address) })}

			results, err := node.VerifyArchive(t.Context(), VerifyOptions{ScratchPath: t.TempDir()})

			require.NoError(t, err)
			require.Equal(t, later.HeaderHash, results[0].HeaderHash)
		})
	}
}

package doctor

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

func TestHistoryCheckRequiresTwoArchivesForEachPartition(t *testing.T) {
	whole, partial := netdir.Node{Archive: true}, netdir.Node{Archive: true, Partitions: []protocol.PartitionID{0}}
	genesis := &protocol.Genesis{}
	genesis.PartitionCount = 2
	defaults := config.DefaultNode().History
	for expected, test := range map[string]struct {
		history config.History
		nodes   []netdir.Node
		level   Level
	}{
		"when 2 archives hold":       {defaults, []netdir.Node{whole, whole}, LevelOK},
		"1 archives for partition 1": {defaults, []netdir.Node{whole, partial, {}}, LevelWarning},
		"only one other copy":        {config.History{ArchiveQuorum: 1}, []netdir.Node{whole, whole}, LevelWarning},
		"no archive holds":           {config.History{ArchiveQuorum: 2, PruneWithoutArchive: true}, []netdir.Node{whole, whole}, LevelWarning},
	} {
		report := &Report{}
		report.checkHistory(test.history, &netdir.Directory{Genesis: genesis, Nodes: test.nodes}, []protocol.PartitionID{0, 1})
		require.Contains(t, fmt.Sprint(report.Findings), expected)
		require.Equal(t, test.level, report.Findings[0].Level)
	}
}

func TestHistoryStoreCheckNamesAnUnusableOrSingleStore(t *testing.T) {
	first, second, file := "file://"+t.TempDir(), "file://"+t.TempDir(), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	require.NoError(t, historystore.CreateTestDirectories(first, second))
	for expected, test := range map[string]struct {
		addresses []string
		level     Level
	}{
		"2 history stores answer": {[]string{first, second}, LevelOK},
		"only one other copy":     {[]string{first}, LevelWarning},
		"not a directory":         {[]string{first, "file://" + file}, LevelError},
		"archive init-store":      {[]string{first, "file://" + t.TempDir()}, LevelError},
		"expected file:///":       {[]string{"history"}, LevelError},
	} {
		report := &Report{}
		report.checkHistoryStores(t.Context(), config.History{StoreURLs: test.addresses, CacheSize: 1}, protocoltest.NewCommittee(1, 1).NewVerifier(t))
		require.Contains(t, fmt.Sprint(report.Findings), expected)
		require.Equal(t, test.level, report.Findings[0].Level)
	}
}

package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
	"github.com/corvane-pay/cairn/test/s3server"
)

// useHistoryStores gives spec two archives whose logs keep as little as possible, and short outcome retention, so that lookups need history.
func useHistoryStores(spec *testnet.Spec, addresses ...string) {
	spec.Archives, spec.OperationTTL, spec.OutcomeRetention = 2, 5*time.Second, 6*time.Second
	history := &spec.Config.History
	history.StoreURLs, history.CacheSize, history.SnapshotInterval = addresses, 1, config.Duration(5*time.Second)
	history.AllowSingleCopy = len(addresses) == 1
	spec.Config.Testing.InternalOptions = map[string]any{"replica": map[string]any{"log_scrub_interval": "1s"}, "history_index": smallIndexFiles}
}

// pastPeriod is a closed period with some payments of chain 1.
type pastPeriod struct {
	end        string
	paymentIDs []string
}

func (n *testNetwork) createPastPeriod() (period pastPeriod) {
	n.runCommand(0, nil, "load", "--network", n.Path, "--rate", "200", "--duration", "3s")
	for _, recipient := range []string{"2", "3", "4"} {
		var payment struct{ ID string }
		n.runCommand(0, &payment, "pay", "--network", n.Path, "--from", "1", "--to", recipient, "--amount", "1", "--wait", "credited")
		period.paymentIDs = append(period.paymentIDs, payment.ID)
	}
	period.end = time.Now().Add(100 * time.Millisecond).UTC().Format(time.RFC3339Nano)
	return period
}

// readPastPeriod returns statements, receipts and the blocks of a watch.
func (n *testNetwork) readPastPeriod(period pastPeriod) (documents []string) {
	n.t.Helper()
	readDocument := func(arguments ...string) {
		path := filepath.Join(n.t.TempDir(), "document")
		n.runCommand(0, nil, append(arguments, "--network", n.Path, "--output", path)...)
		content, err := os.ReadFile(path)
		require.NoError(n.t, err)
		documents = append(documents, string(content))
	}
	for id := range 8 {
		readDocument("statement", fmt.Sprint(id), "--to", period.end)
	}
	for _, id := range period.paymentIDs {
		readDocument("receipt", "--from", "1", "--id", id)
		require.Contains(n.t, documents[1], id)
	}
	end, err := time.Parse(time.RFC3339Nano, period.end)
	require.NoError(n.t, err)
	require.NoError(n.t, n.client.WatchChain(n.NewContext(), 1, client.StreamOptions{}, func(update client.ChainUpdate) error {
		for _, block := range update.Blocks {
			if update.Timestamp.Before(end) {
				documents = append(documents, block.Hash)
			}
		}
		return nil
	}))
	return documents
}

func (n *testNetwork) getWarnings(node localnet.Node) string {
	status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
	require.NoError(n.t, err)
	return strings.Join(status.Warnings, "\n")
}

func (n *testNetwork) waitUntil(isExpected func() bool) {
	n.t.Helper()
	for ctx := n.NewContext(); !isExpected(); time.Sleep(pollInterval) {
		require.NoError(n.t, ctx.Err())
	}
}

func (n *testNetwork) readLog(node localnet.Node) string {
	content, err := os.ReadFile(node.GetPath(localnet.LogFile))
	require.NoError(n.t, err)
	return string(content)
}

// waitUntilStored returns when no node's log of partition 0 has a batch that is certified now.
func (n *testNetwork) waitUntilStored() {
	n.t.Helper()
	current := n.getLogs(n.ListValidatorNodes()[0])
	for _, archive := range n.ListArchiveNodes() {
		n.waitUntil(func() bool {
			var first uint64
			segments := n.listSegments(archive)
			_, err := fmt.Sscanf(filepath.Base(segments[0]), "%d-%d.log", new(int), &first)
			return err == nil && first > current[0].LastBatchHeight
		})
	}
	n.waitUntilPruned()
}

func TestWipedArchivesServeAllHistoryFromS3(t *testing.T) {
	var server *s3server.Server
	n := launchNetwork(t, func(spec *testnet.Spec) {
		server = s3server.Start(t)
		useHistoryStores(spec, server.URL)
	})
	archives := n.ListArchiveNodes()
	require.NoError(t, n.Replace(n.NewContext(), n.ListValidatorNodes(3)))
	n.WaitUntilReady(n.ListNodes())

	// During an outage, payments continue, an archive can restart, and validators keep what the store lacks.
	server.SetFault(s3server.FaultOutage)
	n.waitUntil(func() bool { return strings.Contains(n.getWarnings(archives[0]), "history store") })
	storedBefore := n.getLogs(archives[0])
	period := n.createPastPeriod()
	n.waitForSavepoints()
	for partition, log := range n.getLogs(n.ListValidatorNodes()[0]) {
		require.LessOrEqual(t, log.FirstBatchHeight, storedBefore[partition].LastBatchHeight)
	}
	require.NoError(t, n.Kill(n.NewContext(), archives[1:]))
	require.NoError(t, n.Start(n.NewContext(), archives[1:]))
	n.WaitUntilReady(archives)
	expected := n.readPastPeriod(period)

	server.SetFault(s3server.FaultNone)
	n.waitUntilStored()
	require.Equal(t, expected, n.readPastPeriod(period))

	n.waitUntil(func() bool { return len(server.ListObjects("partition-0/index/")) > 1 })
	require.NoError(t, n.Wipe(n.NewContext(), archives))
	n.WaitUntilReady(archives)
	require.Contains(t, n.readLog(archives[0]), "importing a snapshot from the history store")
	require.NotContains(t, n.readLog(archives[0]), "restoring from peers")
	require.Equal(t, expected, n.readPastPeriod(period))
	require.NotContains(t, n.readLog(archives[0]), "rebuilding a file of the history index")
	n.sendPayments(1, "credited")
	n.waitUntilPruned()
	require.True(t, n.RequireCleanAudit(audit.Options{}).FromGenesis)
}

func TestPeerFetchesBatchesThatAnArchiveHasOnlyInItsStore(t *testing.T) {
	directory := harness.CreateDirectory(t)
	n := launchNetwork(t, func(spec *testnet.Spec) { useHistoryStores(spec, "file://"+directory) })
	n.sendPayments(3, "credited")
	n.waitUntilStored()
	fetcher := n.ListArchiveNodes(1)
	n.updateConfig(fetcher[0], func(node *config.Node) { node.History.StoreURLs, node.History.CacheSize = nil, 0 })
	require.NoError(t, n.Wipe(n.NewContext(), fetcher))
	n.WaitUntilReady(fetcher)
	require.NotContains(t, n.readLog(fetcher[0]), "restoring from peers")
	require.Equal(t, 3, n.countVerifiedOperations(fetcher[0]))
}

func listObjects(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "partition-0", pattern))
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") })
}

const segmentPattern, snapshotPattern = "segments/*/*/*", "snapshots/*"

func TestLostAndAlteredObjectsAreNamedAndRepairedFromTheOtherStore(t *testing.T) {
	directories := []string{harness.CreateDirectory(t), harness.CreateDirectory(t)}
	n := launchNetwork(t, func(spec *testnet.Spec) { useHistoryStores(spec, "file://"+directories[0], "file://"+directories[1]) })
	archives, period := n.ListArchiveNodes(), n.createPastPeriod()
	expected := n.readPastPeriod(period)
	n.waitUntilStored()
	require.NoError(t, n.Kill(n.NewContext(), archives))
	segments, originals := listObjects(t, directories[0], segmentPattern), map[string][]byte{}
	for _, path := range []string{segments[0], segments[2], listObjects(t, directories[0], snapshotPattern)[0]} {
		var err error
		originals[path], err = os.ReadFile(path)
		require.NoError(t, err)
		overwriteFileStarts(t, []string{path})
	}
	require.NoError(t, os.Remove(segments[0]))
	overwriteFileStarts(t, listObjects(t, directories[0], "index/*"))

	require.NoError(t, n.Wipe(n.NewContext(), archives))
	n.WaitUntilReady(archives)
	require.Equal(t, expected, n.readPastPeriod(period))
	for path, original := range originals {
		n.waitUntil(func() bool {
			content, _ := os.ReadFile(path)
			return slices.Equal(content, original)
		})
		require.Regexp(t, "(WARN|ERROR).*"+path, n.readLog(archives[0])+n.readLog(archives[1]))
	}
	n.waitUntil(func() bool { return n.getWarnings(archives[0]) == "" })

	// Without another copy, the archive names the object and gives no partial answer.
	require.NoError(t, n.Kill(n.NewContext(), archives))
	for _, directory := range directories {
		require.NoError(t, os.Remove(listObjects(t, directory, segmentPattern)[1]))
	}
	require.NoError(t, n.Wipe(n.NewContext(), archives))
	n.WaitUntilReady(archives)
	n.waitUntil(func() bool { return strings.Contains(n.getWarnings(archives[0]), segments[1]+" is missing") })
	n.waitUntil(func() bool { return len(n.getLogs(archives[0])[0].MissingRanges) == 1 })
	n.requireStreamFailure(archives[0], "lacks batches "+apiconv.ParseBatchRanges(n.getLogs(archives[0])[0].MissingRanges).String())
}

func (n *testNetwork) requireStreamFailure(archive localnet.Node, expectedMessage string) {
	err := n.client.StreamBatches(n.NewContext(), 0, client.StreamOptions{Validator: &archive.Key}, func(*client.CertifiedBatch) error { return nil })
	require.ErrorContains(n.t, err, expectedMessage)
}

func (n *testNetwork) updateConfig(node localnet.Node, update func(*config.Node)) {
	path := node.GetPath(testnet.ConfigFile)
	loaded, err := config.LoadNode(path)
	require.NoError(n.t, err)
	update(&loaded)
	require.NoError(n.t, loaded.Save(path))
}

func TestExistingArchiveMigratesAndItsReplacementBackfills(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	archive, period := n.ListArchiveNodes(), n.createPastPeriod()
	expected := n.readPastPeriod(period)
	n.waitUntilPruned()
	require.NoError(t, n.Terminate(n.NewContext(), archive))
	directory := harness.CreateDirectory(t)
	_, stderr, exitCode := harness.RunCommand(t.Context(), "archive", "init-store", "file://"+directory)
	require.Zero(t, exitCode, stderr)
	n.updateConfig(archive[0], func(node *config.Node) { node.History.StoreURLs = []string{"file://" + directory} })
	require.NoError(t, n.Start(n.NewContext(), archive))
	n.WaitUntilReady(archive)
	n.waitUntilPruned()

	require.NoError(t, n.Kill(n.NewContext(), archive))
	require.NoError(t, n.EraseData(n.NewContext(), archive))
	n.restartAndWaitForCompleteLogs(archive)

	require.NoError(t, n.Terminate(n.NewContext(), archive))
	n.updateConfig(archive[0], func(node *config.Node) { node.History.StoreURLs = nil })
	n.restartAndWaitForCompleteLogs(archive)
	require.Equal(t, expected, n.readPastPeriod(period))
}

func TestEmptyArchiveWaitsForAStoreThatIsDownAtItsStart(t *testing.T) {
	directory := filepath.Join(harness.CreateDirectory(t), "store")
	n := launchNetwork(t, func(spec *testnet.Spec) {
		useHistoryStores(spec, "file://"+directory)
		spec.Config.History.SnapshotInterval = config.Duration(time.Second)
	})
	n.waitUntil(func() bool {
		for partition := range n.Spec.CountPartitions() {
			if paths, _ := filepath.Glob(filepath.Join(directory, "*", fmt.Sprint("partition-", partition), "snapshots", "*.snapshot.zst")); len(paths) < 2 {
				return false
			}
		}
		return true
	})
	archive := n.ListArchiveNodes(0)
	require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes()))
	require.NoError(t, n.EraseData(n.NewContext(), archive))
	n.updateConfig(archive[0], func(node *config.Node) { node.AccountsFile = "" })
	require.NoError(t, os.Rename(directory, directory+".down"))
	require.NoError(t, n.Start(n.NewContext(), archive))
	n.waitUntil(func() bool {
		output, _ := os.ReadFile(archive[0].GetPath("node.log"))
		return strings.Contains(string(output), "starting without a history store")
	})

	require.NoError(t, os.Rename(directory+".down", directory))
	n.WaitUntilReady(archive)
}

func TestArchiveWithoutAStoreContinuesAfterAGapAndBackfills(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.History.ArchiveQuorum = 2, 1 })
	replaced, other := n.ListArchiveNodes(0), n.ListArchiveNodes(1)
	require.NoError(t, n.BackUp(n.NewContext(), replaced))
	n.WaitUntilReady(replaced)
	period := n.createPastPeriod()
	expected := n.readPastPeriod(period)
	n.waitUntilPruned()
	n.waitUntilPruned()
	for _, replace := range []func() error{
		func() error { return n.RollBack(n.NewContext(), replaced) },
		func() error { return n.Wipe(n.NewContext(), replaced) },
	} {
		// One archive's report lets validators prune here, so the other must first hold all that the replaced one has reported.
		require.NoError(t, n.Kill(n.NewContext(), replaced))
		highest := n.getLogs(other[0])
		for _, validator := range n.ListValidatorNodes(0, 1, 2, 3) {
			for partition, log := range n.getLogs(validator) {
				highest[partition].LastBatchHeight = max(highest[partition].LastBatchHeight, log.LastBatchHeight)
			}
		}
		n.waitUntilLogs(other, func(partition int, log *cairnv1.LogStatus) bool {
			return log.LastBatchHeight > highest[partition].LastBatchHeight && len(log.MissingRanges) == 0
		})
		require.NoError(t, n.Kill(n.NewContext(), other))
		require.NoError(t, replace())
		n.WaitUntilReady(replaced)
		require.Len(t, n.getLogs(replaced[0])[0].MissingRanges, 1)
		n.runCommand(1, nil, "statement", "1", "--network", n.Path, "--output", filepath.Join(t.TempDir(), "old.csv"))
		n.requireStreamFailure(replaced[0], "lacks batches "+apiconv.ParseBatchRanges(n.getLogs(replaced[0])[0].MissingRanges).String())

		n.waitForSavepoints()
		from := time.Now()
		n.sendPayments(2, "credited")
		n.waitUntilPruned()
		rowCount := 0
		_, err := n.client.StreamStatement(n.NewContext(), 1, from, time.Time{}, func(rows []*cairnv1.StatementRow) error {
			rowCount += len(rows)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 2, rowCount)
		require.NoError(t, n.Start(n.NewContext(), other))
		n.WaitUntilReady(other)
		n.waitUntilLogs(replaced, func(_ int, log *cairnv1.LogStatus) bool { return len(log.MissingRanges) == 0 })
		require.NoError(t, n.Kill(n.NewContext(), other))
		require.Equal(t, expected, n.readPastPeriod(period))
		require.NoError(t, n.Start(n.NewContext(), other))
		n.WaitUntilReady(other)
	}
	require.NotEmpty(t, runOffline[offline.ReplayedPartition](n, replaced[0], "archive", "verify"))
}

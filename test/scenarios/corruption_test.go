package scenarios

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
)

// P2.
func TestJoinerRefusesCorruptSnapshotUntilAnHonestSourceExists(t *testing.T) {
	s := startScenario(t, newSpec())
	joiners := s.ListValidatorNodes(3)
	chains := s.listQuietChains(0)
	corruptChain, otherChain := chains[0], chains[1]
	s.setFaults(s.ListNodes(), fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1, Chain: &corruptChain}})

	s.applyAction(s.Wipe, joiners)

	require.NotEmpty(t, s.waitForUnavailableChain(joiners[0], corruptChain, "refused"))
	require.Regexp(t, fmt.Sprintf(`chain=%d\b`, corruptChain), s.readLog(joiners[0]))
	require.NotEmpty(t, s.getStatus(t, joiners[0]).Partitions[0].Restore.InvalidItems, "the status must name the sources")
	s.requireRefusal(joiners[0], corruptChain, client.ErrChainRefused)
	_, err := s.readChain(joiners[0], otherChain)
	require.NoError(t, err)
	// The audit checks that the joiner's votes exclude this block.
	payment := client.Leg{Recipient: corruptChain, Amount: 1}
	s.submitOperation(client.NewTransfer(otherChain, payment), client.WaitCredited)
	_, err = s.client.CheckpointChain(s.NewContext(), corruptChain)
	require.NoError(t, err)

	// Now every quorum needs the joiner: the other chains proceed, and the refused one cannot.
	s.applyAction(s.Kill, s.ListValidatorNodes(0))
	s.waitForSettlement()
	s.submitOperation(client.NewTransfer(otherChain, payment), client.WaitSent)
	s.waitForSettlement()
	s.requireBalanceChange(corruptChain, 1)

	s.setFaults(s.ListValidatorNodes(1), fault.Settings{})
	s.WaitUntilReady(joiners)
	s.finishWithAudit(s.ListValidatorNodes(0)...)
	s.requireBalanceChange(corruptChain, 2)
}

// P2.
func TestCorruptLocalStoreIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	truncateData := func(data []byte) []byte { return data[:len(data)/2] }
	for name, damageStore := range map[string]func(*testing.T, localnet.Node){
		"altered tables":    func(t *testing.T, node localnet.Node) { alterFiles(t, node, "store/*.sst", invertMiddleByte) },
		"truncated tables":  func(t *testing.T, node localnet.Node) { alterFiles(t, node, "store/*.sst", truncateData) },
		"altered extents":   func(t *testing.T, node localnet.Node) { alterFiles(t, node, "store/*.extent", invertMiddleByte) },
		"truncated extents": func(t *testing.T, node localnet.Node) { alterFiles(t, node, "store/*.extent", truncateData) },
		"missing extent":    removeLastExtent,
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, newSpec())
			nodes := s.ListValidatorNodes(3)
			s.waitUntilPruned(nodes)
			s.applyAction(s.Kill, nodes)
			damageStore(t, nodes[0])

			s.applyAction(s.Start, nodes)

			// A block is verified when it is loaded, so the detection may need these reads.
			s.waitUntil("the node reports the corruption", func(c *assert.CollectT) {
				for chain := client.ChainID(0); !strings.Contains(s.readLog(nodes[0]), "corrupt"); chain++ {
					s.readContents(c, nodes[0], chain)
				}
			})
			s.WaitUntilReady(nodes)
			s.requireSettlementWithout(s.ListValidatorNodes(0))
			s.finishWithAudit()
			s.requireEqualFields(s.ListArchiveNodes()[0], nodes[0])
		})
	}
}

// removeLastExtent damages a partition that the node opens after intact ones.
func removeLastExtent(t *testing.T, node localnet.Node) {
	paths, err := filepath.Glob(filepath.Join(node.GetPath(testnet.DataDirectory), "store/*.extent"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	require.NoError(t, os.Remove(paths[len(paths)-1]))
}

const repairLogMessage = "restarting to rebuild a corrupt store"

// P2.
func TestRunningNodeRepairsItsCorruptStore(t *testing.T) {
	s := startScenario(t, newSpec())
	validator, archive := s.ListValidatorNodes(3), s.ListArchiveNodes()

	for _, nodes := range [][]localnet.Node{validator, archive} {
		s.corruptRunningStore(nodes[0], repairLogMessage)
		s.waitUntil("the store is discarded", func(c *assert.CollectT) {
			require.Contains(c, s.readLog(nodes[0]), "discarding the corrupt checkpoint store")
		})
		s.WaitUntilReady(nodes)
	}

	s.requireSettlementWithout(s.ListValidatorNodes(0))
	s.finishWithAudit()
	s.requireEqualFields(archive[0], validator[0])
	s.requireEqualFields(s.ListValidatorNodes(1)[0], validator[0])
}

func TestFourthCorruptionStaysStoppedUntilRestart(t *testing.T) {
	const maxRepairs = 3
	s := startScenario(t, newSpec())
	nodes := s.ListValidatorNodes(3)
	for repair := 1; repair <= maxRepairs; repair++ {
		s.corruptRunningStore(nodes[0], fmt.Sprintf(" repair=%d ", repair))
		s.waitUntil("the store is discarded", func(c *assert.CollectT) {
			require.Equal(c, repair, strings.Count(s.readLog(nodes[0]), "discarding the corrupt checkpoint store"))
		})
		s.WaitUntilReady(nodes)
	}

	s.corruptRunningStore(nodes[0], "every chain is stopped until restart")

	s.waitForCheckpoints(relayChain, 1)
	s.requireRefusal(nodes[0], relayChain, client.ErrStopped)
	require.Equal(t, maxRepairs, strings.Count(s.readLog(nodes[0]), repairLogMessage))
	s.restartNodes(nodes)
	s.WaitUntilReady(nodes)
	s.finishWithAudit()
}

// P3.
func TestCorruptStoreAfterAFailedWriteStaysStoppedUntilRestart(t *testing.T) {
	s := startScenario(t, newSpec())
	nodes, stoppedChain := s.ListValidatorNodes(3), s.listQuietChains(0)[0]
	s.stopChain(nodes, stoppedChain)

	s.corruptRunningStore(nodes[0], "every chain is stopped until restart")

	s.waitForCheckpoints(relayChain, 1)
	s.requireRefusal(nodes[0], stoppedChain, client.ErrStopped)
	require.NotContains(t, s.readLog(nodes[0]), repairLogMessage)
	s.restartNodes(nodes)
	s.WaitUntilReady(nodes)
	s.finishWithAudit()
}

// corruptRunningStore overwrites the tables of node with zeros, and reads records until node logs expectedMessage.
func (s *scenario) corruptRunningStore(node localnet.Node, expectedMessage string) {
	paths, err := filepath.Glob(filepath.Join(node.GetPath(testnet.DataDirectory), "store/*.sst"))
	require.NoError(s.t, err)
	for _, path := range paths {
		table, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) { // A compaction has deleted it.
			continue
		}
		require.NoError(s.t, err)
		info, err := table.Stat()
		require.NoError(s.t, err)
		_, err = table.Write(make([]byte, info.Size()))
		require.NoError(s.t, errors.Join(err, table.Close()))
	}
	s.waitUntil("the node reports the corruption", func(c *assert.CollectT) {
		for chain := client.ChainID(0); !strings.Contains(s.readLog(node), expectedMessage); chain++ {
			s.readContents(c, node, chain)
		}
	})
}

func TestDamagedLogIsReportedAndRepaired(t *testing.T) {
	spec := newSpec()
	spec.Archives = 0 // Without pruning, later writes follow the damaged one in its segment.
	s := startScenario(t, spec)
	nodes := s.ListValidatorNodes(3)
	s.applyAction(s.Kill, nodes)
	alterFiles(t, nodes[0], "log-*/*", invertEarlyByte)

	s.applyAction(s.Start, nodes)

	s.WaitUntilReady(nodes)
	require.Contains(t, s.readLog(nodes[0]), "the batch log is damaged")
	s.requireSettlementWithout(s.ListValidatorNodes(0))
	s.finishWithAudit()
}

func invertMiddleByte(data []byte) []byte {
	data[len(data)/2] ^= 0xff
	return data
}

// invertEarlyByte suits a file whose end may be preallocated and unused.
func invertEarlyByte(data []byte) []byte {
	invertMiddleByte(data[:min(len(data), 1024)])
	return data
}

func alterFiles(t *testing.T, node localnet.Node, pattern string, alter func([]byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(node.GetPath(testnet.DataDirectory), pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, "files that match %s", pattern)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(data) > 0 {
			require.NoError(t, os.WriteFile(path, alter(data), 0o600))
		}
	}
}

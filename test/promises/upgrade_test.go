package promises

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

// launchAndUpgrade lets executable create the network of spec and run the faults under its own load, because this
// build's client needs attestations. It then moves the network to this build and to protocol version 2.
func launchAndUpgrade(t *testing.T, spec testnet.Spec, executable string) *faultScheduler {
	path := harness.CreateDirectory(t)
	buildCommand := func(format string, values ...any) *exec.Cmd {
		return exec.CommandContext(t.Context(), executable, append(strings.Fields(fmt.Sprintf(format, values...)), "--network", path)...)
	}
	output, err := buildCommand(`localnet up --trace-votes --seed %d --validators %d --nodes-per-validator %d --partitions %d
		--archives %d --prune=%t --chains %d --state-bytes %d --relay-chains %d,%d
		--checkpoint-interval %s --savepoint-interval %s --operation-ttl %s --outcome-retention %s`,
		spec.Seed, spec.Validators, spec.NodesPerValidator, spec.Partitions,
		spec.Archives, spec.Config.History.PruneWithoutArchive, spec.Chains, spec.StateBytes, relayChain, otherRelayChain,
		spec.CheckpointInterval, spec.SavepointInterval, spec.OperationTTL, spec.OutcomeRetention).CombinedOutput()
	require.NoError(t, err, "%s", output)
	processes, err := localnet.Open(path, localnet.Launcher{})
	require.NoError(t, err)
	network := harness.Attach(t, processes, spec)
	previous := *network
	previous.Network, err = localnet.Open(path, localnet.Launcher{Executable: executable})
	require.NoError(t, err)

	load := buildCommand("load --seed %d --rate %v --duration 24h --relay-share 0.3", spec.Seed, *rateFlag)
	load.Args = append(load.Args, "--history", filepath.Join(path, historyFile))
	require.NoError(t, load.Start())
	scheduler := newFaultScheduler(t, &previous)
	scheduler.isPreviousBuild = true
	scheduler.injectFaults(*faultCountFlag)
	require.NoError(t, load.Process.Signal(os.Interrupt))
	t.Logf("the previous build's load ended with error %v", load.Wait())

	scheduler = newFaultScheduler(t, network)
	scheduler.upgradeNodes(executable)
	scheduler.activateVersion2()
	return scheduler
}

func (s *faultScheduler) activateVersion2() {
	next := *s.committee
	next.Epoch, next.ProtocolVersion = next.Epoch+1, protocol.Version2
	proposal := &governance.Proposal{Network: s.client.Network().ID, Committee: &next}
	for _, key := range s.Keyring.GovernanceKeys {
		proposal.Sign(key.NewSigner())
	}
	require.NoError(s.t, governance.SubmitChange(s.NewContext(), s.client, proposal))
}

// upgradeNodes kills all nodes at once, so that the current build has only the data of the previous one.
func (s *faultScheduler) upgradeNodes(previousExecutable string) {
	s.t.Log("upgrade")
	s.applyAction(s.Kill, s.ListNodes())
	s.upgradeTime = time.Now()
	logSizes, unsavedChains := map[string]int{}, map[string][]protocol.ChainID{}
	for _, node := range s.ListNodes() {
		logSizes[node.Directory] = len(s.readLog(node))
		unsavedChains[node.Directory] = s.listUnsavedChains(node, previousExecutable)
	}
	s.limitCaches() // It adds configuration keys that previousExecutable rejects.
	s.applyAction(s.Start, s.ListNodes())
	s.WaitUntilReady(s.ListNodes())
	for _, node := range s.ListNodes() {
		for _, id := range unsavedChains[node.Directory] {
			s.waitForChainError([]localnet.Node{node}, id, nil)
		}
		log := s.readLog(node)[logSizes[node.Directory]:]
		for _, id := range unsavedChains[node.Directory] {
			// A chain whose save failed under the previous build is replayed once, from the node's own log.
			fields := fmt.Sprintf("partition=%d chain=%d ", s.client.Network().PartitionOf(id), id)
			log = strings.Replace(log, `"chain is unavailable" `+fields+"state=restoring", "", 1)
		}
		require.NotRegexp(s.t, `level=ERROR|discard|restoring|unusable|chain is unavailable`, log, "%s must start from its own data", node)
	}
}

// listUnsavedChains returns the chains that the latest savepoints of the stopped node lack, according to executable.
func (s *faultScheduler) listUnsavedChains(node localnet.Node, executable string) (ids []protocol.ChainID) {
	output, err := exec.CommandContext(s.t.Context(), executable, "inspect", "--json", "--config", node.GetPath(testnet.ConfigFile)).Output()
	require.NoError(s.t, err, "inspect %s", node)
	var report struct {
		Partitions []struct {
			Savepoints []struct {
				UnsavedChains []protocol.ChainID `json:"unsaved_chains"`
			}
		}
	}
	require.NoError(s.t, json.Unmarshal(output, &report))
	for _, partition := range report.Partitions {
		if count := len(partition.Savepoints); count > 0 {
			ids = append(ids, partition.Savepoints[count-1].UnsavedChains...)
		}
	}
	return ids
}

func (s *faultScheduler) readLog(node localnet.Node) string {
	content, err := os.ReadFile(node.GetPath(localnet.LogFile))
	require.NoError(s.t, err)
	return string(content)
}

package operations

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

func launchSevenValidators(t *testing.T, spec testnet.Spec) *harness.Network {
	spec.Validators, spec.Archives = 7, 2
	network := harness.Launch(t, spec)
	waitUntilWipeIsApproved(t, network.Path, "validator-0")
	return network
}

func requireExitCode(t *testing.T, expectedCode int, expectedText, words string, arguments ...string) {
	t.Helper()
	stdout, stderr, exitCode := runCommand(t, words, arguments...)
	require.Equal(t, expectedCode, exitCode, "%s\n%s", stdout, stderr)
	require.Contains(t, stdout+stderr, expectedText)
}

// systemctlMock controls one validator of the local network, and logs each action.
const systemctlMock = `#!/bin/sh
echo "$1 $VALIDATOR_INDEX" >> "$EVENT_FILE"
exec cairn localnet fault "$1" --validators "$VALIDATOR_INDEX" > /dev/null
`

// cairnWrapper saves the status of the network at each grant.
const cairnWrapper = `#!/bin/sh
if [ "$1 $2" = "maintenance begin" ]; then
	"$CAIRN_PROGRAM" "$@" || exit
	"$CAIRN_PROGRAM" status --json > "$EVENT_FILE.$VALIDATOR_INDEX"
	exit
fi
exec "$CAIRN_PROGRAM" "$@"
`

func TestSevenConcurrentCronJobsFromTheManualTakeTurns(t *testing.T) {
	network, directory := launchSevenValidators(t, harness.DefaultSpec()), t.TempDir()
	manual := readRepositoryFile(t, "docs/operating/maintenance.md")
	job, crontabCommand := listMatches("(?s)```sh\n(#!/bin/sh.*?)```", manual)[0], listMatches(`\d root (.*)`, manual)[0]
	for name, text := range map[string]string{"cairn-wipe": job, "systemctl": systemctlMock, "cairn": cairnWrapper} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o700))
	}
	program, err := os.Executable()
	require.NoError(t, err)
	eventPath, finishLoad := filepath.Join(directory, "events"), startLoad(t, network)

	var jobs sync.WaitGroup
	for index, node := range network.ListValidatorNodes() {
		line := strings.NewReplacer("alpha", node.Name, "/var/lib/cairn/data", node.GetPath(testnet.DataDirectory)).Replace(crontabCommand)
		require.Contains(t, line, network.Path)
		command := exec.CommandContext(t.Context(), "sh", "-c", line)
		command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "CAIRN_NETWORK="+network.Path,
			"CAIRN_PROGRAM="+program, "EVENT_FILE="+eventPath, "VALIDATOR_INDEX="+strconv.Itoa(index))
		jobs.Go(func() {
			output, err := command.CombinedOutput()
			assert.NoError(t, err, "%s", output)
			assert.Contains(t, string(output), "The reservation of "+node.Name+" is released")
		})
	}
	jobs.Wait()

	events, err := os.ReadFile(eventPath)
	require.NoError(t, err)
	order := listMatches(`stop (\d)`, events)
	require.ElementsMatch(t, strings.Fields("0 1 2 3 4 5 6"), order)
	var expectedEvents strings.Builder
	for _, index := range order {
		fmt.Fprintf(&expectedEvents, "stop %s\nstart %s\n", index, index)
		status, err := os.ReadFile(eventPath + "." + index)
		require.NoError(t, err)
		require.Len(t, listMatches(`("voting": true)`, status), 7*network.Directory.Genesis.PartitionCount, "a wiped validator had not rejoined at the grant of validator %s", index)
	}
	require.Equal(t, expectedEvents.String(), string(events))
	finishLoad()
}

func TestReservationOutlastsWipesAndRestartsOfItsHolders(t *testing.T) {
	t.Parallel()
	network := launchSevenValidators(t, harness.DefaultSpec())
	requireExitCode(t, 1, "not the name or key", "maintenance begin validator-9 --network", network.Path)
	requireExitCode(t, 1, "duration is 48h0m0s", "maintenance begin validator-0 --duration 48h --network", network.Path)
	requireExitCode(t, 0, `"granted": true`, "maintenance begin validator-0 --wait 1m --json --network", network.Path)
	waitForReason(t, network.ListValidatorNodes(0)[0], "refuses clients")

	for _, indexes := range [][]int{{1, 2}, {3, 4}, {5, 6}} {
		require.NoError(t, network.Wipe(network.NewContext(), network.ListValidatorNodes(indexes...)))
		network.WaitUntilReady(network.ListValidatorNodes(indexes...))
	}
	require.NoError(t, network.Kill(network.NewContext(), network.ListNodes()))
	require.NoError(t, network.Start(network.NewContext(), network.ListNodes()))
	network.WaitUntilReady(network.ListNodes())
	waitUntilWipeIsApproved(t, network.Path, "validator-0")

	requireExitCode(t, 2, "validator-0 is reserved", "maintenance begin validator-1 --network", network.Path)
	requireExitCode(t, 2, `"granted": false`, "maintenance begin archive-0 --json --network", network.Path)
	requireFailure(t, "validator-0 is reserved", "status --can-wipe validator-1 --network", network.Path)

	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(0)))
	requireExitCode(t, 0, "Down for maintenance (info)", "status --check --network", network.Path)
	requireExitCode(t, 1, "the reservation stays", "maintenance end validator-0 --timeout 3s --network", network.Path)
	require.NoError(t, network.Start(network.NewContext(), network.ListValidatorNodes(0)))
	requireExitCode(t, 0, "is released", "maintenance end validator-0 --network", network.Path)
	requireExitCode(t, 0, "has no reservation", "maintenance end validator-0 --network", network.Path)

	requireExitCode(t, 0, "is reserved until", "maintenance begin archive-0 --wait 1m --network", network.Path)
	requireExitCode(t, 2, "archive-0 is reserved", "maintenance begin archive-1 --network", network.Path)
	requireExitCode(t, 0, "is released", "maintenance end archive-0 --network", network.Path)
	network.WaitUntilReady(network.ListNodes())
}

// countRoundTimeouts returns the sum of cairn_round_timeouts_total over nodes.
func countRoundTimeouts(t *testing.T, nodes []localnet.Node) (total int) {
	for _, node := range nodes {
		response, err := http.Get("http://" + node.Addresses.Admin + "/metrics")
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		for _, text := range listMatches(`(?m)^cairn_round_timeouts_total\S* (\d+)$`, metrics) {
			count, err := strconv.Atoi(text)
			require.NoError(t, err)
			total += count
		}
	}
	return total
}

// findLeader returns the nodes of the leader of partition 0, and those of the other validators.
func findLeader(t *testing.T, network *harness.Network, connection *client.Client) (leader, others []localnet.Node) {
	survey, err := netstatus.CollectSurvey(t.Context(), connection, time.Minute)
	require.NoError(t, err)
	name := survey.SummarizePartitions()[0].Leader
	for _, node := range network.ListValidatorNodes() {
		if node.Name == name {
			leader = append(leader, node)
		} else {
			others = append(others, node)
		}
	}
	return leader, others
}

// pauseIfLeading pauses leader, so that it cannot end its term. It resumes it and returns false unless it still leads partition 0 for all others.
func pauseIfLeading(t *testing.T, network *harness.Network, connection *client.Client, leader, others []localnet.Node) bool {
	require.NoError(t, network.Pause(network.NewContext(), leader))
	for _, node := range others {
		status, err := connection.GetNodeStatus(network.NewContext(), netclient.ConvertNode(node.BuildEntry()))
		require.NoError(t, err)
		if status.Partitions[0].Consensus.GetLeader() != leader[0].Key.String() {
			require.NoError(t, network.Resume(network.NewContext(), leader))
			return false
		}
	}
	return true
}

func TestPlannedWipeOfALeaderCausesNoRoundTimeout(t *testing.T) {
	spec := harness.DefaultSpec()
	// A busy machine then causes no timeout of its own. A leader's closed connections cause one at once.
	spec.Config.Tuning.Set("replica.consensus.round_timeout", "5s")
	network := launchSevenValidators(t, spec)
	connection, finishLoad := network.NewClient(), startLoad(t, network)
	wipeLeader := func(isPlanned bool) (timeoutCount int) {
		var leader, others []localnet.Node
		var before int
		// A busy machine has short terms, and the wipe of a former leader causes no timeout.
		for range 10 {
			waitUntilWipeIsApproved(t, network.Path, "validator-0")
			leader, others = findLeader(t, network, connection)
			before = countRoundTimeouts(t, others)
			if isPlanned || pauseIfLeading(t, network, connection, leader, others) {
				break
			}
		}
		name := leader[0].Name
		if isPlanned {
			requireExitCode(t, 0, `"drained": true`, "maintenance begin --wait 1m --json", name, "--network", network.Path)
		}
		require.NoError(t, network.Wipe(network.NewContext(), leader))
		requireSuccess(t, "maintenance end", name, "--network", network.Path)
		return countRoundTimeouts(t, others) - before
	}
	for range 3 {
		require.Zero(t, wipeLeader(true))
	}
	// A handover that the paused leader had already proposed can still be certified.
	timeoutCount := wipeLeader(false)
	require.Positive(t, timeoutCount+wipeLeader(false), "an unplanned wipe of a leader causes a timeout")
	finishLoad()
}

func TestEveryNodeOfADrainedValidatorSendsClientsElsewhere(t *testing.T) {
	t.Parallel()
	spec := harness.DefaultSpec()
	spec.NodesPerValidator = 2
	network := harness.Launch(t, spec)
	connection := network.NewClient()
	readChains := func(routing cairnv1.Routing) (validators []string, err error) {
		for _, node := range network.ListValidatorNodes(1) {
			chain := client.ChainID(1)
			for connection.Network().PartitionOf(chain) != node.Partitions[0] {
				chain++
			}
			request := &cairnv1.GetChainRequest{Chain: uint64(chain), Options: &cairnv1.ReadOptions{Routing: routing}}
			response, failure := connection.ConnectNode(netclient.ConvertNode(node.BuildEntry())).GetChain(t.Context(), request)
			if routing == cairnv1.Routing_ROUTING_UNSPECIFIED {
				other := network.RequireOtherNodes(node, failure)[0]
				response, failure = connection.ConnectNode(netclient.ConvertNode(other.BuildEntry())).GetChain(t.Context(), request)
			}
			validators, err = append(validators, response.GetPosition().GetValidator()), errors.Join(err, failure)
		}
		return validators, err
	}
	requireExitCode(t, 0, `"drained": true`, "maintenance begin validator-1 --wait 1m --json --network", network.Path)

	validators, err := readChains(cairnv1.Routing_ROUTING_LOCAL)
	require.ErrorContains(t, err, "drained for maintenance")
	require.Equal(t, []string{"", ""}, validators)
	validators, err = readChains(cairnv1.Routing_ROUTING_UNSPECIFIED)
	require.NoError(t, err)
	require.NotContains(t, validators, "validator-1")

	requireExitCode(t, 0, "is released", "maintenance end validator-1 --no-wait --network", network.Path)
	validators, err = readChains(cairnv1.Routing_ROUTING_LOCAL)
	require.NoError(t, err)
	require.Equal(t, []string{"validator-1", "validator-1"}, validators)
}

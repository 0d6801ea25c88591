package scenarios

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

const (
	largeCommitteeSize = 40
	massWipeCount      = 30
	// largeCommitteeCores is the core count for which the default intervals suit the large committee.
	largeCommitteeCores = 10
)

func newMassWipeSpec() testnet.Spec {
	spec := newSpec()
	spec.Validators, spec.Config.MemoryLimit = largeCommitteeSize, 384<<20
	scale, defaults := time.Duration(max(1, largeCommitteeCores/coreCount)), replica.DefaultOptions()
	spec.CheckpointInterval, spec.SavepointInterval = scale*spec.CheckpointInterval, scale*spec.SavepointInterval
	spec.Config.Tuning.Set(node.BatchIntervalKey, (scale * 40 * time.Millisecond).String())
	spec.Config.Tuning.Set("replica.consensus.margin_wait", (scale * defaults.Consensus.MarginWait).String())
	return spec
}

// startMassWipe erases 30 of 40 validators at one instant, while the relays are busy, and leaves them stopped.
func startMassWipe(t *testing.T, spec testnet.Spec) (s *scenario, wiped, survivors []localnet.Node) {
	s = startScenario(t, spec)
	s.allowsExpiry = true
	wiped, survivors = s.ListValidatorNodes()[:massWipeCount], s.ListValidatorNodes()[massWipeCount:]
	s.waitUntilPruned(survivors)
	s.waitUntil("the relay has pending messages", func(c *assert.CollectT) {
		response, err := s.readChain(survivors[0], relayChain)
		require.NoError(c, err)
		require.Positive(c, response.Chain.OutboxMessages)
	})
	s.applyAction(s.EraseData, wiped)
	return s, wiped, survivors
}

// F3.
func TestThirtyOfFortyWipedValidatorsReturn(t *testing.T) {
	runOnEachVersion(t, newMassWipeSpec(), func(t *testing.T, spec testnet.Spec) {
		s, wiped, _ := startMassWipe(t, spec)

		s.applyAction(s.Start, wiped)

		s.WaitUntilReady(s.ListNodes())
		s.waitForSettlement()
		s.finishWithAudit()
	})
}

// F3.
func TestThirtyOfFortyReturnWhileSurvivorsRestartDuringTransfer(t *testing.T) {
	spec := newMassWipeSpec()
	// Slow sources make the transfer last several seconds on any machine.
	spec.Config.Tuning.Set("replica.state_sync.serve_bytes_per_second", strconv.Itoa(512<<10))
	spec.Config.Testing.InternalOptions.Set("replica.state_sync.chunk_bytes", strconv.Itoa(128<<10))
	s, wiped, survivors := startMassWipe(t, spec)

	s.applyAction(s.Start, wiped)
	s.waitUntil("a transfer is in progress", func(c *assert.CollectT) {
		restore := s.getStatus(c, wiped[0]).Partitions[0].GetRestore()
		require.True(c, restore.GetActive() && restore.GetDownloadedBytes() > 0, "%v", restore)
	})
	s.restartNodes(survivors)

	s.WaitUntilReady(s.ListNodes())
	s.waitForSettlement()
	s.finishWithAudit()
}

// F3.
func TestLostDiskStatementReplacesOneOfThirtyThatNeverReturns(t *testing.T) {
	s, wiped, _ := startMassWipe(t, newMassWipeSpec())
	lost, returning := wiped[:1], wiped[1:]

	s.applyAction(s.Start, returning)
	for _, joiner := range returning {
		s.waitUntil(joiner.String()+" waits only for the lost validator", func(c *assert.CollectT) {
			for _, partition := range s.getStatus(c, joiner).Partitions {
				require.Equal(c, []string{lost[0].Key.String()}, partition.GetConsensus().GetWaitingFor())
				require.False(c, partition.GetConsensus().GetVoting())
			}
		})
	}
	s.applyAction(s.DeclareLost, lost)

	s.WaitUntilReady(excludeNodes(s.ListNodes(), lost))
	s.waitForSettlement()
	s.finishWithAudit(lost...)
}

func TestNetworkThatLostEveryDiskRefusesToRestartFromGenesis(t *testing.T) {
	spec := newSpec()
	spec.LaunchWindow = 20 * time.Second
	s := startScenario(t, spec)
	s.finishWithAudit()
	time.Sleep(time.Until(s.Directory.Genesis.LaunchDeadline.Time()))

	s.applyAction(s.Wipe, s.ListNodes())

	for _, validator := range s.ListValidatorNodes() {
		s.waitUntil(validator.String()+" refuses to start", func(c *assert.CollectT) {
			status, err := validator.Admin().GetStatus(s.NewContext())
			require.NoError(c, err)
			require.Contains(c, strings.Join(status.Reasons, "\n"), consensus.ErrLaunchWindowClosed.Error())
		})
		for _, partition := range s.getStatus(t, validator).Partitions {
			require.Zero(t, partition.GetConsensus().GetCertifiedHeight())
			require.False(t, partition.GetConsensus().GetVoting())
		}
		_, err := s.readChain(validator, relayChain)
		require.Error(t, err)
	}
}

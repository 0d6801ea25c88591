package sim

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// runPartialOutages crashes most nodes of three partitions several times, also while they start.
// Up to f nodes of each partition never return. No disk is lost, so the network must resume unattended.
func runPartialOutages(seed uint64, protocolVersion uint32, trace io.Writer) error {
	drawn := drawScenario(seed, protocolVersion)
	drawn.partitionCount, drawn.splitsValidators = 3, true
	s := newSimulation(seed, drawn, trace)
	if err := s.createNetwork(); err != nil {
		return err
	}
	s.waitUntil("launch", s.areNodesReady)
	s.repeatUntilHealed(maxOperationGap, s.submitRandomOperation)
	s.runFor(2 * time.Second)
	committee, grace := s.getLatestEpoch(), drawn.options.Consensus.LongFenceGrace
	for partition := range protocol.PartitionID(drawn.partitionCount) {
		for range s.random.IntN(committee.FaultLimit() + 1) {
			dead := s.findNode(drawElement(s.random, committee.Members...).Key, partition)
			s.crashNode(dead)
			dead.isRetired = true
		}
	}
	for range 1 + s.random.IntN(3) {
		probability := drawElement(s.random, 0.5, 0.8, 1)
		for _, n := range s.listNodes((*node).isRunning) {
			if s.drawBool(probability) {
				s.crashNode(n)
				s.scheduler.Schedule(s.drawDuration(grace), func() { s.startNode(n) })
			}
		}
		s.runFor(s.drawDuration(3 * grace))
	}
	s.healNetwork()
	s.requireRecovery()
	return s.checker.violation
}

func TestNetworkResumesUnattendedAfterOutagesWithDeadNodes(t *testing.T) {
	t.Parallel()
	var trace io.Writer
	if *shouldTrace {
		trace = os.Stdout
	}
	for _, protocolVersion := range []uint32{protocol.Version3, protocol.Version4} {
		for seed := *firstSeed; seed < *firstSeed+max(*seedCount/6, 1); seed++ {
			require.NoError(t, runPartialOutages(seed, protocolVersion, trace), "seed %d of version %d", seed, protocolVersion)
		}
	}
}

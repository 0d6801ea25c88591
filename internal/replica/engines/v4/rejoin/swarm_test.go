package rejoin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runMassRestore returns the time until the last of the joiners has finished, and the bytes that the sources have sent.
// prepareJoiner may be nil. A joiner for which it returns true is faulty, and is not awaited.
func runMassRestore(
	network *testNetwork, sourceCount, joinerCount int, prepareJoiner func(index int, joiner *testNode) bool,
) (duration time.Duration, sentBytes int) {
	sources := network.addSources(sourceCount)
	var awaited []*testNode
	for index := range joinerCount {
		if joiner := network.addJoiner(); prepareJoiner == nil || !prepareJoiner(index, joiner) {
			awaited = append(awaited, joiner)
		}
	}
	var sendNotices func()
	sendNotices = func() { // Their replicas would.
		joiners := network.nodes[sourceCount:]
		for _, sender := range joiners {
			for _, receiver := range joiners {
				if sender != receiver && len(sender.results) < len(sender.services) {
					receiver.budget.GetFlowController().Joiners.RecordNotice(sender.key, network.scheduler.Now())
				}
			}
		}
		network.scheduler.Schedule(500*time.Millisecond, sendNotices)
	}
	sendNotices()
	for _, joiner := range awaited {
		duration += joiner.waitForRestore()
	}
	for _, source := range sources {
		sentBytes += source.sentBytes
	}
	return duration, sentBytes
}

func TestJoinersTakeMoreFromTheOtherNodesIfThoseAreManyOrHaveNoQuorum(t *testing.T) {
	const stateBytes, nodeCount = 6 << 20, 13
	state := newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 600, recordBytes: stateBytes})
	measureShare := func(joinerCount, faultLimit int) float64 {
		_, sentBytes := runMassRestore(newTestNetwork(state, 1), nodeCount-joinerCount, joinerCount, func(_ int, joiner *testNode) bool {
			joiner.services[0].getFaultLimit = func() int { return faultLimit }
			return false
		})
		return float64(sentBytes) / float64(joinerCount*stateBytes)
	}
	shareWithQuorum := measureShare(9, 9)
	require.Greater(t, measureShare(9, 8), 1.2*shareWithQuorum)
	require.Greater(t, measureShare(4, 4), 2*shareWithQuorum)
}

func TestJoinersServeEachOtherBeforeAnyHasFinished(t *testing.T) {
	const stateBytes = 6 << 20
	state := newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 600, recordBytes: stateBytes})
	transferTime := stateBytes * time.Second / linkBytesPerSecond
	network := newTestNetwork(state, 1)
	duration, sentBytes := runMassRestore(network, 2, 10, nil)
	require.Less(t, duration, transferTime*3/2) // The sources alone would need 5 times transferTime.
	require.Less(t, sentBytes, 3*stateBytes)
	network.nodes[len(network.nodes)-1].requireExactCopy()

	for _, sourceFault := range sourceFaults {
		duration, _ = runMassRestore(newTestNetwork(state, 1), 2, 10, func(index int, joiner *testNode) bool {
			if index < 2 {
				sourceFault.apply(joiner)
			}
			return index < 2
		})
		require.Less(t, duration, 2*transferTime, sourceFault.name)
	}
}

func TestJoinersSpareTheUplinkOfOneThatIsBehind(t *testing.T) {
	const stateBytes, joinerCount = 12 << 20, 8
	state := newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 3, chainCount: 900, recordBytes: stateBytes})
	network := newTestNetwork(state, 1)
	var slow *testNode
	runMassRestore(network, 20, joinerCount, func(index int, joiner *testNode) bool {
		if index == 0 {
			slow, joiner.bytesPerSecond = joiner, linkBytesPerSecond*3/4
		}
		return false
	})
	otherBytes := 0
	for _, joiner := range network.nodes[len(network.nodes)-joinerCount+1:] {
		otherBytes += joiner.sentBytes
	}
	require.Less(t, 3*slow.sentBytes, otherBytes/(joinerCount-1))
	slow.requireExactCopy()
}

package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPivotIsAbandonedIfMostOfItsChainsHaveNoSource(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(2)
	for _, source := range sources {
		source.services[0].SetUnavailableChains(listChainIDs(testChainCount * 2 / 3))
	}
	joiner := network.addJoiner()

	require.True(t, network.scheduler.RunUntil(time.Hour, func() bool { return len(joiner.pivots) > 1 }))
	require.Empty(t, joiner.results)
	require.Empty(t, joiner.stores[0].ListSavepoints())

	sources[0].services[0].SetUnavailableChains(nil)
	joiner.requireExactCopy()
}

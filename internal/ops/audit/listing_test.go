package audit

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// newFixtureWithLateChains adds chains 5 and 7, whose first blocks are in batch 2.
func newFixtureWithLateChains() *fixture {
	f := newFixture()
	f.bodies[1].Blocks = append(f.bodies[1].Blocks, protocol.Block{Chain: 5}, protocol.Block{Chain: 7})
	return f
}

func TestDetectsAnOmittedChainThatIsNotInGenesis(t *testing.T) {
	for name, options := range map[string]Options{
		"genesis":        {},
		"state":          {StateOnly: true},
		"ranges of IDs":  {StateOnly: true, minChainsForRanges: 1},
		"early closing":  {SincePath: newFixtureWithLateChains().saveClosing(t, "", 1500)},
		"latest closing": {SincePath: newFixtureWithLateChains().saveClosing(t, "", 2500)},
	} {
		for nodeIndex := range 3 {
			for _, chain := range []uint64{5, 7} {
				f := newFixtureWithLateChains()
				f.options, f.nodes[nodeIndex].omittedChains = options, []uint64{chain}
				report, err := f.runAudit(t)
				require.NoError(t, err)
				require.ErrorContains(t, report.Err(), fmt.Sprintf("validator-%d does not list chain %d", nodeIndex, chain), name)
			}
		}
	}
}

func TestListingBeforeTheFirstBlockOfAChainIsComplete(t *testing.T) {
	for _, options := range []Options{{}, {minChainsForRanges: 1}, {SincePath: newFixtureWithLateChains().saveClosing(t, "", 2500)}} {
		f := newFixtureWithLateChains()
		f.options, f.nodes[2].statusHeight, f.nodes[2].listHeight = options, 1, 1
		f.requireCleanAudit(t)
	}
}

func TestAuditFromStateComparesAnIdleChainOnceABatchChangesIt(t *testing.T) {
	f := newFixture()
	f.options.StateOnly = true
	for _, listed := range f.nodes {
		listed.statusHeight, listed.listHeight = 1, 3
	}
	alterListings(0, 2, func(c *cairnv1.Chain) { c.Height, c.StateHash = 0, computeStateHash(2, 0).String() })(f)
	report, err := f.runAudit(t)
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "chain 2 at batch 3 has height 0")
}

func TestAuditFromStateComparesAChainThatOnlyOneNodeLists(t *testing.T) {
	for nodeIndex := range 3 {
		f := newFixtureWithLateChains()
		f.options.StateOnly = true
		for index, other := range f.nodes {
			if index != nodeIndex {
				other.omittedChains = []uint64{7}
			}
		}
		report, err := f.runAudit(t)
		require.NoError(t, err)
		require.ErrorContains(t, report.Err(), "does not list chain 7")
	}
}

func TestPageThatIsOutOfOrderIsAViolation(t *testing.T) {
	runViolationCases(t, Options{StateOnly: true}, []violationCase{
		{"before its start", CheckEqualHashes, "out of order", alterListings(2, 2, func(c *cairnv1.Chain) { c.Id = 1 })},
	})
}

func TestMergedBalancesAreInChainOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lists, expected := make([][]Balance, 7), []Balance{}
	for chain := range protocol.ChainID(500) {
		index := random.IntN(len(lists) - 1)
		expected = append(expected, Balance{chain, protocol.Amount(index)})
		lists[index] = append(lists[index], expected[chain])
	}
	require.Equal(t, expected, mergeBalances(lists))
}

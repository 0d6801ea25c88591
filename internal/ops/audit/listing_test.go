package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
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

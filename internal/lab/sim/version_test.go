package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestSwitchFromVersion1UnderFaults(t *testing.T) { requireVersionSwitch(t, protocol.Version1) }
func TestSwitchFromVersion2UnderFaults(t *testing.T) { requireVersionSwitch(t, protocol.Version2) }

func requireVersionSwitch(t *testing.T, firstVersion uint32) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawn := drawScenario(seed, protocol.Version3)
			drawn.switchesVersion, drawn.startsAtVersion2 = true, firstVersion == protocol.Version2
			s := newSimulation(seed, drawn, nil)
			_, err := s.runScenario()
			require.NoError(t, err)
			require.EqualValues(t, firstVersion, s.epochs[0].ProtocolVersion)
			require.EqualValues(t, protocol.Version3, s.getLatestEpoch().ProtocolVersion)
		})
	}
}

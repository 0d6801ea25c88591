package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPopulatedHeapGrowsInStepsWithinItsLimits(t *testing.T) {
	const unit = 100 << 20
	require.EqualValues(t, unit+heapStepBytes, computePopulatedBytes(20*unit, 100*unit, unit), "step")
	require.EqualValues(t, 21*unit, computePopulatedBytes(20*unit, 100*unit, 30*unit), "goal")
	require.EqualValues(t, 16*unit, computePopulatedBytes(20*unit, 20*unit, 30*unit), "memory limit")
}

package history

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestPartOfFormat3IsReadAndContinued(t *testing.T) {
	const name, chainCount = "000000000001-000000000064-0000000000001-0000000000022.part", 3
	content, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	require.Equal(t, format3Magic, string(content[len(content)-len(format3Magic):]))
	a := newTestArchive(t, generateBatches(3*partBatches, chainCount))
	a.store.parts[name] = content
	a.readable = protocol.NewBatchRanges(partBatches+1, 3*partBatches)
	a.advanceIndex(allSteps)
	require.Len(t, a.store.parts, 3)
	for chain := range protocol.ChainID(chainCount) {
		a.requireCorrectPeriod(a.newReader(3*partBatches), chain, 0, math.MaxInt64)
		a.requireCorrectPeriod(a.newReader(3*partBatches), chain, 10, 40)
	}
}

package netstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestIsFromHistoryStore(t *testing.T) {
	const archiveIndex = 4
	for name, test := range map[string]struct {
		storedHeight       *uint64
		isIntact, expected bool
	}{
		"no store":                            {nil, false, false},
		"surviving archive":                   {new(uint64(90)), true, false},
		"old disk continued from the store":   {new(uint64(100)), true, true},
		"empty disk before the first listing": {new(uint64(0)), false, true},
	} {
		survey := newHealthySurvey(archiveIndex)
		for index := range archiveIndex {
			getPartition(survey, index).Consensus.Intact = false
		}
		archive := getPartition(survey, archiveIndex)
		archive.Log.StoredBatchHeight, archive.Consensus.Intact = test.storedHeight, test.isIntact
		require.Equal(t, test.expected, survey.IsFromHistoryStore(protocol.KnownBatch{Height: 100}), name)
	}
}

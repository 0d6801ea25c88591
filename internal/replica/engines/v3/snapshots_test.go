package v3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestOnlyAChainWithDiskDamageIsServedWhileUnavailable(t *testing.T) {
	require.Equal(t, []protocol.ChainID{1, 2}, listUnservedChains([]engine.UnavailableChain{
		{Chain: 1, State: engine.StateStopped, Cause: storage.ErrCorrupt},
		{Chain: 2, State: engine.StateRefused, Cause: merkle.ErrInvalidPage},
		{Chain: 3, State: engine.StateRefused, Cause: storage.ErrCorrupt},
	}))
}

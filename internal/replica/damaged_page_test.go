package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestOnlyAChainWithDiskDamageIsServedWhileUnavailable(t *testing.T) {
	require.Equal(t, []protocol.ChainID{1, 2}, listUnservedChains([]ledger.UnavailableChain{
		{Chain: 1, State: ledger.StateStopped, Cause: storage.ErrCorrupt},
		{Chain: 2, State: ledger.StateRefused, Cause: merkle.ErrInvalidPage},
		{Chain: 3, State: ledger.StateRefused, Cause: storage.ErrCorrupt},
	}))
}

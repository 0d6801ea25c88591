package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The state keeps its size, so it would fit the memory of the shared version.
func TestApplyAfterAReloadDoesNotOverwriteTheSharedVersion(t *testing.T) {
	resident := NewResident(NewPlaceholder(1, nil).Pack())
	buildUpdate := func() *Update {
		var draft Draft
		draft.Load(&resident, nil)
		draft.chain.advanceHeight(1, protocol.Hash{})
		return new(draft.BuildUpdate(new(UpdateBuffer)))
	}
	resident.Apply(buildUpdate())
	update, shared := buildUpdate(), resident.Unpack(nil).Pack()
	require.True(t, update.isBuffered)
	resident = NewResident(shared)

	resident.Apply(update)

	require.EqualValues(t, 1, shared.Unpack(nil).Height())
	require.EqualValues(t, 2, resident.Unpack(nil).Height())
}

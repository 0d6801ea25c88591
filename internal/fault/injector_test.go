package fault

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func isSnapshotCorrupted(injector *Injector, chain *protocol.ChainID) bool {
	data := []byte{0}
	injector.CorruptSnapshot(chain, data)
	return data[0] != 0
}

func TestNilInjectorInjectsNothing(t *testing.T) {
	var injector *Injector
	require.Equal(t, WriteSucceeds, injector.DrawWrite())
	require.Equal(t, WriteSucceeds, injector.DrawChainSave(1))
	require.False(t, injector.Draw(1))
	require.False(t, isSnapshotCorrupted(injector, new(protocol.ChainID(1))))
	require.False(t, injector.IsDiskFull())
	require.False(t, injector.IsDeliveryHeld())
	require.False(t, injector.IsPeerCut(protocol.PublicKey{}))
}

func TestRuleWithChainSelectsOnlyThatChain(t *testing.T) {
	rule := Rule{Probability: 1, Chain: new(protocol.ChainID(0))}
	injector := NewInjector(1)
	injector.Set(Settings{FailWrites: rule, CorruptSnapshots: rule})

	require.Equal(t, WriteLost, injector.DrawChainSave(0))
	require.Equal(t, WriteSucceeds, injector.DrawChainSave(1))
	require.Equal(t, WriteSucceeds, injector.DrawWrite())
	require.True(t, isSnapshotCorrupted(injector, new(protocol.ChainID(0))))
	require.False(t, isSnapshotCorrupted(injector, new(protocol.ChainID(1))))
	require.False(t, isSnapshotCorrupted(injector, nil))
}

func TestOutcomesDependOnlyOnSeed(t *testing.T) {
	drawOutcomes := func(seed uint64) (outcomes []WriteOutcome) {
		injector := NewInjector(seed)
		injector.Set(Settings{FailWrites: Rule{Probability: 0.5}, AppliedFraction: 0.5})
		for range 100 {
			outcomes = append(outcomes, injector.DrawWrite())
		}
		return outcomes
	}
	require.Equal(t, drawOutcomes(1), drawOutcomes(1))
	require.NotEqual(t, drawOutcomes(1), drawOutcomes(2))
	require.Subset(t, drawOutcomes(1), []WriteOutcome{WriteSucceeds, WriteLost, WriteAppliedButFailed})
}

func TestValidateNamesProbabilityOutOfRange(t *testing.T) {
	for _, probability := range []float64{-0.1, 1.1, math.NaN()} {
		settings := Settings{FailWrites: Rule{Probability: probability}}
		require.ErrorContains(t, settings.Validate(), "fail_writes.probability")
	}
}

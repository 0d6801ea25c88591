package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyBudgetWarningPrecedesTheFirstDecline(t *testing.T) {
	require.NoError(t, CheckKeyBudget(3, 0.8))
	require.ErrorContains(t, CheckKeyBudget(3, 0.9), "partition 3 use 90% of their budget")
}

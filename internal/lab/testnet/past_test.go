package testnet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

func TestPastLoadOfAYearIsLongerThanAnyWorkload(t *testing.T) {
	spec := DefaultSpec()
	spec.PastLoad, spec.PastRate = 365*24*time.Hour, 100
	require.NoError(t, spec.Validate())

	accounts := spec.generateAccounts(netdir.PrivateKey{1})
	require.NoError(t, loadgen.AssignPastTraffic(accounts, spec.buildPastProfile(), 1_800_000_000_000))

	var sentCount uint64
	for _, account := range accounts {
		sentCount += account.Past.SentCount
	}
	require.EqualValues(t, spec.PastRate*spec.PastLoad.Seconds(), sentCount)
}

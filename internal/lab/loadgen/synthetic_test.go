package loadgen

import (
	"encoding/json"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
)

func newAccounts(accountCount, relayCount int) []Account {
	accounts := make([]Account, accountCount)
	for index := range accounts {
		accounts[index] = Account{ID: client.ChainID(index), Balance: 1e6, HasKey: true, IsRelay: index < relayCount}
	}
	return accounts
}

func newWorkload(t *testing.T, accountCount, relayCount int, configure func(*Profile)) *Synthetic {
	profile := DefaultProfile()
	profile.Seed, profile.Rate, profile.Duration = 1, 30_000, 10*time.Second
	configure(&profile)
	workload, err := NewSynthetic(profile, newAccounts(accountCount, relayCount))
	require.NoError(t, err)
	return workload
}

func TestTrafficFollowsProfile(t *testing.T) {
	// The sum of rank^-1.1 over 10,000 ranks is 6.603.
	for topShare, expected := range map[float64][2]float64{0: {1 / 6.603, 0.4665 / 6.603}, 0.5: {0.5, 0.5 * 0.4665 / 5.603}} {
		workload := newWorkload(t, 250_000, 16, func(p *Profile) { p.TopMerchantShare = topShare })
		require.Len(t, workload.merchants, 10_000)
		total := float64(workload.CountPayments())
		received, senders, relayed := map[client.ChainID]float64{}, map[client.ChainID]bool{}, 0.0
		for index := range workload.CountPayments() {
			payment := workload.GeneratePayment(index)
			received[payment.Recipient]++
			senders[payment.Sender] = true
			if payment.HasVia {
				relayed++
			}
		}
		require.InEpsilon(t, expected[0], received[workload.merchants[0]]/total, 0.03)
		require.InEpsilon(t, expected[1], received[workload.merchants[1]]/total, 0.03)
		require.InEpsilon(t, 0.1, relayed/total, 0.03)
		userCount := float64(len(workload.senders))
		require.InEpsilon(t, userCount*(1-math.Exp(-total/userCount)), len(senders), 0.01)
	}
}

func TestShardsTogetherSubmitTheWholeWorkload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runShards := func(shardCount int) (*Report, map[client.ChainID]client.Amount) {
			target, network := newFakeTarget(1e6, 1e6, 1e6, 1e6)
			var runs []*Run
			for index := range shardCount {
				workload := newWorkload(t, 4, 0, func(p *Profile) { p.Duration, p.ShardIndex, p.ShardCount = time.Second/10, index, shardCount })
				runs = append(runs, Start(t.Context(), target, workload, Options{}))
			}
			reports := make([]*Report, shardCount)
			for index, run := range runs {
				text, err := json.Marshal(run.Wait())
				require.NoError(t, err)
				require.NoError(t, json.Unmarshal(text, &reports[index]))
			}
			merged, err := MergeReports(reports)
			require.NoError(t, err)
			return merged, network.balances
		}
		expected, expectedBalances := runShards(1)
		merged, balances := runShards(3)
		require.Equal(t, Counts{Submitted: 3000, Sent: 3000}, merged.Counts)
		require.Equal(t, expectedBalances, balances)
		require.InDelta(t, expected.P99, merged.P99, 1)
	})
}

func TestWorstWindowSpansFixedBoundaries(t *testing.T) {
	// Six slow payments in second 9 and six in second 10 exceed 1% only together.
	recorder := newRecorder(time.Now())
	for index := range 6000 {
		offset, latency := time.Duration(index)*10*time.Millisecond, 10*time.Millisecond
		if index >= 994 && index < 1006 {
			latency = time.Second
		}
		recorder.recordSubmission(offset)
		recorder.recordCompletion(offset, offset+latency, true, "")
	}
	report := recorder.buildReport()
	require.InEpsilon(t, 10, report.P99, 0.01)
	require.InEpsilon(t, 1000, report.WorstWindowP99, 0.01)

	_, err := MergeReports([]*Report{report, {StartedAt: report.StartedAt}})
	require.ErrorContains(t, err, "report 2 of 2 has no per-second series")
}

func TestProfileRejectsValuesOutOfRange(t *testing.T) {
	for expected, change := range map[string]func(*Profile){
		"rate is NaN":      func(p *Profile) { p.Rate = math.NaN() },
		"duration is 0s":   func(p *Profile) { p.Duration = 0 },
		"relay share is 2": func(p *Profile) { p.RelayShare = 2 },
		"shard index is 1": func(p *Profile) { p.ShardIndex = 1 },
		"merchant count 2": func(p *Profile) { p.MerchantCount = 2 },
		"owner key":        func(*Profile) {},
	} {
		profile := DefaultProfile()
		profile.Rate, profile.Duration = 1, time.Second
		change(&profile)
		_, err := NewSynthetic(profile, []Account{{ID: 0}, {ID: 1}})
		require.ErrorContains(t, err, expected)
	}
}

package loadgen

import (
	"math"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// AssignPastTraffic gives accounts the expected traffic of a workload with profile that ends at end.
// Later workloads on these accounts have the same merchants.
func AssignPastTraffic(accounts []genesis.Account, profile Profile, end protocol.Timestamp) error {
	candidates, traffic := make([]Account, len(accounts)), make(map[client.ChainID]*genesis.Traffic, len(accounts))
	for index := range accounts {
		account := &accounts[index]
		account.Past = genesis.Traffic{Start: end.Add(-profile.Duration), End: end}
		candidates[index] = Account{ID: account.ID, Balance: account.Balance, IsRelay: account.Kind == client.ChainRelay, HasKey: true}
		traffic[account.ID] = &account.Past
	}
	// A past can be longer than any workload. Only its payment count depends on its duration.
	pastDuration := profile.Duration
	profile.Duration = min(pastDuration, maxDuration)
	s, err := NewSynthetic(profile, candidates)
	if err != nil {
		return err
	}
	paymentCount := int(float64(s.CountPayments()) * (pastDuration.Seconds() / profile.Duration.Seconds()))
	for index, sender := range s.senders {
		traffic[sender].SentCount = uint64((paymentCount + index) / len(s.senders))
	}
	for _, relay := range s.relays {
		count := uint64(float64(paymentCount) * profile.RelayShare / float64(len(s.relays)))
		traffic[relay].SentCount, traffic[relay].ReceivedCount = count, count
	}
	previousWeight, totalWeight := 0.0, s.cumulativeWeights[len(s.merchants)-1]
	for rank, weight := range s.cumulativeWeights {
		traffic[s.merchants[rank]].ReceivedCount = uint64(math.Ceil(float64(paymentCount) * (weight - previousWeight) / totalWeight))
		previousWeight = weight
	}
	return nil
}

package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Limits and defaults of a synthetic workload.
const (
	maxRate          = 10_000_000
	maxDuration      = 24 * time.Hour
	maxMerchantCount = 10_000
	// accountsPerMerchant sets the default merchant count of a small network.
	accountsPerMerchant = 10
	maxDefaultAmount    = 100
	// runsPerBalance is how many runs the senders' balances last at the default amounts.
	runsPerBalance = 40
	// indexBits holds the index of any payment at maxRate and maxDuration.
	indexBits = 40
	// ratePerScheduler keeps each signing goroutine below a third of a core.
	ratePerScheduler   = 8000
	checksumMultiplier = 0x9e3779b97f4a7c15
)

// Profile describes a synthetic workload. Start from DefaultProfile.
type Profile struct {
	// Rate is the payments per second of all shards together.
	Rate     float64
	Duration time.Duration
	// Seed determines the merchants and every payment.
	Seed uint64
	// MerchantSeed, if not 0, determines the merchants instead of Seed.
	MerchantSeed uint64
	// Stream selects one of many independent sequences of payments to the merchants of Seed.
	Stream uint64
	// MerchantCount is the number of recipients. Zero selects a tenth of the
	// accounts, and at most 10,000.
	MerchantCount int
	// Skew is the exponent of the Zipf distribution over the merchants.
	Skew float64
	// TopMerchantShare, if positive, replaces the first merchant's share of the payments.
	TopMerchantShare float64
	// TopSenderShare is the share of the payments that the first sender makes, beyond its even share.
	TopSenderShare float64
	// From BurstStart and for BurstDuration, the rate is BurstFactor times Rate.
	BurstStart, BurstDuration time.Duration
	BurstFactor               float64
	// RelayShare is the share of the payments that go via a relay, if there is one.
	RelayShare float64
	AccountMix
	// MaxAmount is the largest amount. Zero selects one, from 1 to 100, that the senders can pay.
	MaxAmount client.Amount
	// ShardCount generators with one Seed and different ShardIndex values together
	// submit exactly the payments of a single generator.
	ShardIndex, ShardCount int
}

// DefaultProfile returns the traffic mix of the reference workload, with a new seed.
func DefaultProfile() Profile {
	return Profile{
		Seed: uint64(rand.Uint32()), Skew: 1.1, RelayShare: 0.1, BurstFactor: 3, ShardCount: 1,
		AccountMix: AccountMix{KeyLifetime: client.DefaultIdempotencyLifetime},
	}
}

// Validate reports the first field that is out of range.
func (p *Profile) Validate() error {
	switch {
	case !isWithin(p.Rate, math.SmallestNonzeroFloat64, maxRate):
		return fmt.Errorf("rate is %g payments/s, expected more than 0 and at most %d", p.Rate, maxRate)
	case !isWithin(p.Duration, 1, maxDuration):
		return fmt.Errorf("duration is %s, expected more than 0 and at most %s", p.Duration, maxDuration)
	case p.MerchantCount < 0:
		return fmt.Errorf("merchant count is %d, expected 0 or more", p.MerchantCount)
	case !isWithin(p.Skew, 0, 10):
		return fmt.Errorf("skew is %g, expected 0 to 10", p.Skew)
	case !isWithin(p.TopMerchantShare, 0, 1):
		return fmt.Errorf("top merchant share is %g, expected 0 to 1", p.TopMerchantShare)
	case !isWithin(p.TopSenderShare, 0, 1):
		return fmt.Errorf("top sender share is %g, expected 0 to 1", p.TopSenderShare)
	case p.BurstStart < 0 || p.BurstDuration < 0:
		return fmt.Errorf("burst start is %s and burst duration is %s, expected 0 or more", p.BurstStart, p.BurstDuration)
	case p.BurstDuration > 0 && !isWithin(p.BurstFactor, 1, maxRate/p.Rate):
		return fmt.Errorf("burst factor is %g, expected 1 to %g", p.BurstFactor, maxRate/p.Rate)
	case !isWithin(p.RelayShare, 0, 1):
		return fmt.Errorf("relay share is %g, expected 0 to 1", p.RelayShare)
	case !isWithin(p.ShardIndex, 0, p.ShardCount-1):
		return fmt.Errorf("shard index is %d, expected at least 0 and less than the shard count %d", p.ShardIndex, p.ShardCount)
	}
	return p.validateMix()
}

// isWithin reports whether value is in [low, high]. NaN is in no range.
func isWithin[T cmp.Ordered](value, low, high T) bool { return value >= low && value <= high }

// Synthetic is a Workload of payments from users to merchants.
type Synthetic struct {
	profile                    Profile
	senders, merchants, relays []client.ChainID
	// shardSenders has a bit for each of senders, which is set if this shard submits its payments.
	// Every shard reads it for every payment, so it should fit the processor's cache.
	shardSenders []uint64
	// cumulativeWeights holds the running total of the merchants' Zipf weights.
	cumulativeWeights []float64
	// accountsChecksum covers the IDs from which the chains were chosen.
	accountsChecksum uint64
}

// NewSynthetic divides accounts, which are in ID order, into senders, merchants and relays.
// Those that received the most payments before genesis are the first merchants, whatever the seed.
func NewSynthetic(profile Profile, accounts []Account) (*Synthetic, error) {
	if err := profile.Validate(); err != nil {
		return nil, err
	}
	s := &Synthetic{profile: profile}
	var candidates []Account
	for _, account := range accounts {
		s.accountsChecksum = (s.accountsChecksum + uint64(account.ID) + 1) * checksumMultiplier
		if account.IsRelay {
			s.relays = append(s.relays, account.ID)
		} else {
			candidates = append(candidates, account)
		}
	}
	merchantCount := cmp.Or(profile.MerchantCount, min(max(len(candidates)/accountsPerMerchant, 1), maxMerchantCount))
	if merchantCount >= len(candidates) {
		return nil, fmt.Errorf("the network has %d chains that are not relays, expected more than the merchant count %d", len(candidates), merchantCount)
	}
	rand.New(rand.NewPCG(cmp.Or(profile.MerchantSeed, profile.Seed), math.MaxUint64)).Shuffle(len(candidates), func(i, j int) {
		candidates[i], candidates[j] = candidates[j], candidates[i]
	})
	slices.SortStableFunc(candidates, func(a, b Account) int { return cmp.Compare(b.PastReceivedCount, a.PastReceivedCount) })
	var totalWeight, totalBalance float64
	var senderIndexes [protocol.MaxPartitions][]int
	for rank, account := range candidates {
		if rank < merchantCount {
			totalWeight += math.Pow(float64(rank+1), -profile.Skew)
			s.merchants, s.cumulativeWeights = append(s.merchants, account.ID), append(s.cumulativeWeights, totalWeight)
		} else if account.HasKey && account.Balance > 0 {
			totalBalance += float64(account.Balance)
			senderIndexes[account.Partition] = append(senderIndexes[account.Partition], len(s.senders))
			s.senders = append(s.senders, account.ID)
		}
	}
	if len(s.senders) == 0 {
		return nil, errors.New("no chain besides the merchants has both a balance and an owner key in the keyring")
	}
	// Shards take equal ranges of the senders in partition order. Each then submits to
	// few nodes, so the number of messages does not grow with the number of shards.
	s.shardSenders = make([]uint64, len(s.senders)/64+1)
	for position, index := range slices.Concat(senderIndexes[:]...) {
		if position*profile.ShardCount/len(s.senders) == profile.ShardIndex {
			s.shardSenders[index/64] |= 1 << (index % 64)
		}
	}
	// The top sender pays its share from one balance.
	usableBalance := totalBalance / (1 + profile.TopSenderShare*float64(len(s.senders)-1))
	meanAmount := usableBalance / float64(s.CountPayments()) / runsPerBalance
	s.profile.MaxAmount = cmp.Or(profile.MaxAmount, client.Amount(min(max(2*meanAmount, 1), maxDefaultAmount)))
	return s, nil
}

// CountPayments returns the number of payments of all shards together.
func (s *Synthetic) CountPayments() int {
	p := &s.profile
	burstDuration := min(max(p.Duration-p.BurstStart, 0), p.BurstDuration)
	return max(int(math.Round(p.Rate*(p.Duration.Seconds()+(p.BurstFactor-1)*burstDuration.Seconds()))), 1)
}

// countDuePayments returns 0 for one of several shards, whose share of the payments is random.
func (s *Synthetic) countDuePayments(offset time.Duration) int {
	if s.profile.ShardCount > 1 {
		return 0
	}
	return sort.Search(s.CountPayments(), func(index int) bool { return s.computeOffset(index) > offset })
}

func (s *Synthetic) computeOffset(index int) time.Duration {
	p := &s.profile
	seconds := float64(index) / p.Rate
	if p.BurstDuration > 0 {
		// These seconds of payments at Rate pass BurstFactor times faster.
		burstSeconds := min(max(seconds-p.BurstStart.Seconds(), 0), p.BurstFactor*p.BurstDuration.Seconds())
		seconds -= burstSeconds - burstSeconds/p.BurstFactor
	}
	return time.Duration(seconds * float64(time.Second))
}

// GeneratePayment returns the payment at index. It depends only on the profile, the
// accounts and index, so any number of goroutines and shards produce the same workload.
func (s *Synthetic) GeneratePayment(index int) *Payment {
	senderIndex, random := s.drawSender(index)
	payment := &Payment{
		Offset: s.computeOffset(index),
		Sender: s.senders[senderIndex],
		Leg: client.Leg{
			Recipient: s.merchants[s.drawMerchantRank(random)],
			Amount:    1 + client.Amount(random.Uint64N(uint64(s.profile.MaxAmount))),
		},
		RecipientIsOpen: true,
	}
	hasTopSender, hasTopMerchant := s.profile.TopSenderShare > 0, s.profile.TopMerchantShare > 0
	involvesTopChain := hasTopSender && senderIndex == 0 || hasTopMerchant && payment.Recipient == s.merchants[0]
	payment.isOther = (hasTopSender || hasTopMerchant) && !involvesTopChain
	if len(s.relays) > 0 && random.Float64() < s.profile.RelayShare {
		payment.HasVia, payment.Via = true, s.relays[random.IntN(len(s.relays))]
	}
	s.profile.drawRules(payment, random)
	return payment
}

// drawSender returns the index in senders for the payment at index, and the source of its other fields.
func (s *Synthetic) drawSender(index int) (senderIndex int, random *rand.Rand) {
	random = rand.New(rand.NewPCG(s.profile.Seed, s.profile.Stream<<indexBits|uint64(index)))
	if share := s.profile.TopSenderShare; share > 0 && random.Float64() < share {
		return 0, random
	}
	return random.IntN(len(s.senders)), random
}

func (s *Synthetic) isShardPayment(index int) bool {
	if s.profile.ShardCount == 1 {
		return true
	}
	senderIndex, _ := s.drawSender(index)
	return s.isShardSender(senderIndex)
}

func (s *Synthetic) isShardSender(index int) bool { return s.shardSenders[index/64]>>(index%64)&1 == 1 }

func (s *Synthetic) listShardSenders() (senders []client.ChainID) {
	for index, sender := range s.senders {
		if s.isShardSender(index) {
			senders = append(senders, sender)
		}
	}
	return senders
}

func (s *Synthetic) drawMerchantRank(random *rand.Rand) int {
	low, high := 0.0, s.cumulativeWeights[len(s.cumulativeWeights)-1]
	if share := s.profile.TopMerchantShare; share > 0 {
		if random.Float64() < share {
			return 0
		}
		low = s.cumulativeWeights[0]
	}
	rank, _ := slices.BinarySearch(s.cumulativeWeights, high-random.Float64()*(high-low))
	return rank
}

func (s *Synthetic) schedulePayments(run *Run) {
	shardCount, paymentCount := s.profile.ShardCount, s.CountPayments()
	peakRate := s.profile.Rate
	if s.profile.BurstDuration > 0 {
		peakRate *= s.profile.BurstFactor
	}
	schedulerCount := min(int(peakRate)/shardCount/ratePerScheduler+1, runtime.GOMAXPROCS(0))
	var schedulers sync.WaitGroup
	for scheduler := range schedulerCount {
		visitPayments := func(visit func(index int, payment *Payment) bool) {
			for index := scheduler; index < paymentCount; index += schedulerCount {
				if s.isShardPayment(index) && !visit(index, s.GeneratePayment(index)) {
					return
				}
			}
		}
		holds := newHoldSchedule(run, s.profile.HoldDuration)
		if s.profile.HoldShare > 0 && s.profile.HoldDuration > 0 {
			schedulers.Go(func() { visitPayments(holds.createEarly) })
		}
		schedulers.Go(func() {
			for index, payment := range visitPayments {
				if !run.waitUntil(payment.Offset) {
					return
				}
				run.beginPayment(payment)
				holds.submitPayment(index, payment)
			}
		})
	}
	schedulers.Wait()
}

package loadgen

import (
	"math/rand/v2"
	"slices"

	"github.com/corvane-pay/cairn/client"
)

// merchantReadShare is the share of the balance reads that are of merchants. Wallets make the others.
const merchantReadShare = 0.1

// DrawReadChain returns the chain of a balance read. A merchant is drawn as often as it is paid.
func (s *Synthetic) DrawReadChain(random *rand.Rand) client.ChainID {
	if random.Float64() < merchantReadShare {
		return s.merchants[s.drawMerchantRank(random)]
	}
	return s.senders[random.IntN(len(s.senders))]
}

// ListChains returns the merchants, the busiest first, and then the senders.
func (s *Synthetic) ListChains() []client.ChainID { return slices.Concat(s.merchants, s.senders) }

package promises

import (
	"context"
	"math/rand/v2"

	"github.com/stretchr/testify/assert"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	// coldPaymentsPerInterval is the number of payments per merchantPaymentInterval.
	coldPaymentsPerInterval = 20
	minColdMapVersions      = 5
)

// scheduleColdPayments draws from all customers of the largest merchant, so most payments use a cold channel.
func (w *workload) scheduleColdPayments() {
	random := rand.New(rand.NewPCG(w.Spec.Seed, 6))
	for async.Sleep(w.schedule, merchantPaymentInterval) == nil {
		for range coldPaymentsPerInterval {
			transfer := w.drawTransfer(random, largestMerchant.id, random.IntN(largestMerchant.customerCount))
			w.submitters.Go(func() { w.submitPayment(w.clients[1], transfer) })
		}
	}
}

// watchColdMap checks that the largest merchant's channels are moved repeatedly, and that none is lost.
func (w *workload) watchColdMap() {
	var latest merkle.Ref
	versionCount := 0
	for async.Sleep(w.schedule, chainReadInterval) == nil {
		ctx, cancel := context.WithTimeout(w.schedule, chainReadTimeout)
		response, err := w.clients[0].GetChain(ctx, largestMerchant.id, client.ReadOptions{})
		cancel()
		if err != nil {
			continue
		}
		if root := decodeColdRoot(response.Proof.State); root != latest {
			assert.GreaterOrEqual(w.t, root.Count, latest.Count, "cold channels of chain %d", largestMerchant.id)
			latest, versionCount = root, versionCount+1
		}
	}
	w.t.Logf("%d versions of the cold map; the last has %d channels in %d bytes", versionCount, latest.Count, latest.Bytes)
	assert.GreaterOrEqual(w.t, versionCount, minColdMapVersions)
	assert.GreaterOrEqual(w.t, int(latest.Count), largestMerchant.customerCount)
}

// decodeColdRoot takes the preimage of the state hash of a chain without subscribers.
func decodeColdRoot(state []byte) (root merkle.Ref) {
	reader := codec.NewReader(state)
	skipFields := func(byteCount, uvarintCount int) {
		reader.ReadRaw(byteCount)
		for range uvarintCount {
			reader.ReadUvarint()
		}
	}
	skipFields(1, 1)                           // tag; chain ID
	skipFields(len(client.PublicKey{}), 3)     // owner; kind, balance, subscriber count
	skipFields(2*len(client.OperationID{}), 2) // highest executed and dropped IDs; next moved peer, epoch
	for range chain.MapColdChannels + 1 {
		root.Decode(reader)
	}
	return root
}

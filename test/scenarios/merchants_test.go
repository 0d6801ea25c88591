package scenarios

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/demo"
	"github.com/corvane-pay/cairn/internal/ops/audit"
)

var merchantCount = flag.Int("merchants", 0, "run TestManyMerchantsDeliverAfterRestoreOfEveryValidator with this many merchants, such as 300")

// F1 in version 4, for as many payments as its streams hold.
func TestManyMerchantsDeliverAfterRestoreOfEveryValidator(t *testing.T) {
	if *merchantCount == 0 {
		t.Skip("it needs -merchants")
	}
	const firstMerchant, concurrentTransferCount = demo.RecipientCount, 4
	spec := newSpec()
	spec.Chains = firstMerchant + *merchantCount
	spec.Config.MemoryLimit = 4 << 30
	s := startScenario(t, spec)
	s.stopLoad()
	validators, paymentCount := s.ListValidatorNodes(), uint64(*merchantCount*demo.HeldPaymentCount)
	s.WaitUntilDrained(validators)
	legs := make([]client.Leg, demo.HeldPaymentCount)
	for index := range legs {
		legs[index] = client.Leg{Recipient: client.ChainID(index % demo.RecipientCount), Amount: 1}
	}

	s.setFaults(validators, fault.Settings{HoldDelivery: true})
	var merchants errgroup.Group
	merchants.SetLimit(concurrentTransferCount)
	for index := range client.ChainID(*merchantCount) {
		merchants.Go(func() error {
			transfer := s.SignAsOwner(client.NewTransfer(firstMerchant+index, legs...))
			_, err := s.client.Submit(s.NewContext(), transfer, client.SubmitOptions{Wait: client.WaitSent})
			return err
		})
	}
	require.NoError(t, merchants.Wait())
	s.waitUntilPruned(validators)
	start := time.Now()
	s.restoreEveryValidator()
	t.Logf("restored %d validators in %s", len(validators), time.Since(start))

	for _, validator := range validators {
		var rebuiltCount uint64
		for _, partition := range s.getStatus(t, validator).Partitions {
			rebuiltCount += partition.GetLedger().GetRebuiltOutboxMessages()
			require.Zero(t, partition.GetLedger().GetStreamGapMessages())
		}
		require.Equal(t, paymentCount, rebuiltCount, validator.String())
	}
	require.EqualValues(t, paymentCount, s.RequireCleanAudit(audit.Options{StateOnly: true}).Ledger.InFlightTotal)
	start = time.Now()
	s.setFaults(validators, fault.Settings{})
	s.WaitUntilDrained(validators)
	t.Logf("delivered %d payments in %s", paymentCount, time.Since(start))
	s.finishWithAudit()
}

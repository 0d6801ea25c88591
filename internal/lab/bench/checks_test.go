package bench

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// requireOutcome expects no error if expected is empty.
func requireOutcome(t *testing.T, expected string, err error) {
	t.Helper()
	if expected == "" {
		require.NoError(t, err)
	} else {
		require.ErrorContains(t, err, expected)
	}
}

func TestBalancesMayDifferOnlyByPaymentsWithoutFinalResult(t *testing.T) {
	type balances = map[client.ChainID]uint64
	list := func(listed balances) *balanceListing {
		listing := newBalanceListing([]client.ChainID{1, 2, 3})
		for chain, balance := range listed {
			listing.addChains([]nodepool.ChainSummary{{ID: chain, Balance: client.Amount(balance)}})
		}
		return listing
	}
	_, err := newBalanceModel(list(balances{1: 100}))
	require.ErrorContains(t, err, "does not list chain 2")
	model, err := newBalanceModel(list(balances{1: 100, 2: 0, 3: 0, 8: 7, 9: 7}))
	require.NoError(t, err)
	require.ErrorContains(t, model.compareBalances(list(balances{1: 100, 2: 0, 3: 0, 8: 6, 9: 8})), "the load does not use")
	model, err = newBalanceModel(list(balances{1: 100, 2: 0, 3: 0}))
	require.NoError(t, err)
	model.applyResult(&loadhistory.Payment{Sender: 1, Recipient: 2, Amount: 10, Status: "credited"})
	model.applyResult(&loadhistory.Payment{Sender: 1, Recipient: 2, Amount: 20, Status: "expired"})
	model.applyResult(&loadhistory.Payment{Sender: 1, Recipient: 3, Amount: 5, Status: "unknown"})

	require.NoError(t, model.compareBalances(list(balances{1: 90, 2: 10, 3: 0})))
	require.NoError(t, model.compareBalances(list(balances{1: 85, 2: 10, 3: 5})))
	require.ErrorContains(t, model.compareBalances(list(balances{1: 80, 2: 20, 3: 0})), "2 balances differ")
	require.ErrorContains(t, model.compareBalances(list(balances{1: 90, 2: 0, 3: 0})), "chain 2 has balance 0, expected 10")
	require.ErrorContains(t, model.compareBalances(list(balances{1: 90, 2: 10})), "chain 3 is no longer listed")
}

func TestSampledCreditMustAgreeWithItsReceipt(t *testing.T) {
	for expected, alter := range map[string]func(*cairnv1.Payment, *error){
		"":                        func(*cairnv1.Payment, *error) {},
		"1ms before batch 7":      func(p *cairnv1.Payment, _ *error) { p.Legs[0].Steps[0].TimestampMs++ },
		"but batch 8 credited it": func(p *cairnv1.Payment, _ *error) { p.Legs[0].Steps[0].BatchHeight++ },
		"but batch 5 sent it":     func(p *cairnv1.Payment, _ *error) { p.BatchHeight++ },
		"the receipt pays 11":     func(p *cairnv1.Payment, _ *error) { p.Legs[0].Amount++ },
		"the receipt is for":      func(p *cairnv1.Payment, _ *error) { p.Sender++ },
		"STATUS_REFUNDED":         func(p *cairnv1.Payment, _ *error) { p.Status = cairnv1.Status_STATUS_REFUNDED },
		"no certified block":      func(p *cairnv1.Payment, _ *error) { p.Status = cairnv1.Status_STATUS_SENT },
		"have no receipt":         func(_ *cairnv1.Payment, err *error) { *err = client.ErrPruned },
	} {
		synctest.Test(t, func(t *testing.T) {
			attempt := &loadhistory.Payment{Recipient: 2, Amount: 10, BatchHeight: 4, CreditBatchHeight: 7, CompletedAt: 1_000_000}
			sampler := creditSampler{getClockLead: func() time.Duration { return 30 * time.Millisecond }}
			sampler.fetchPayment = func(context.Context, *loadhistory.Payment) (proven *cairnv1.Payment, err error) {
				proven = &cairnv1.Payment{Id: attempt.ID.String(), Status: cairnv1.Status_STATUS_CREDITED, BatchHeight: 4, Legs: []*cairnv1.PaymentLeg{
					{Recipient: 2, Amount: 10, Steps: []*cairnv1.PaymentStep{{BatchHeight: 7, TimestampMs: 1030}}},
				}}
				alter(proven, &err)
				return proven, err
			}
			sampler.sampleCredit(t.Context(), attempt)
			requireOutcome(t, expected, sampler.checkSamples())
		})
	}
}

func TestMonitorRequiresNodesToBeCurrentUnlessStopped(t *testing.T) {
	for expected, alter := range map[string]func(*cairnv1.NodeStatus, *error){
		"":                  func(*cairnv1.NodeStatus, *error) {},
		"behind":            func(s *cairnv1.NodeStatus, _ *error) { s.Partitions[0] = &cairnv1.PartitionStatus{} },
		"has restarted":     func(s *cairnv1.NodeStatus, _ *error) { s.StartTimeMs = s.TimeMs },
		"disk full":         func(s *cairnv1.NodeStatus, _ *error) { s.Partitions[0].Failure = "disk full" },
		"0 of 1 partitions": func(s *cairnv1.NodeStatus, _ *error) { s.Partitions = nil },
		"refused":           func(_ *cairnv1.NodeStatus, err *error) { *err = errors.New("connection refused") },
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := []netdir.Node{{APIAddress: "correct", Partitions: []client.PartitionID{0}}, {APIAddress: "altered", Partitions: []client.PartitionID{0}}}
			m := newMonitor(nodes, 1, baseLagLimit, func(_ context.Context, node netdir.Node) (status *cairnv1.NodeStatus, err error) {
				now := time.Now().Add(time.Minute).UnixMilli()
				status = &cairnv1.NodeStatus{TimeMs: now, StartTimeMs: 1, Partitions: []*cairnv1.PartitionStatus{{BatchHeight: uint64(now), BatchTimestampMs: now}}}
				if node.APIAddress == "altered" {
					alter(status, &err)
				}
				if err != nil {
					return nil, err
				}
				return status, nil
			})
			ctx, cancel := context.WithCancel(t.Context())
			var polling sync.WaitGroup
			defer polling.Wait()
			defer cancel()
			m.setStopped(nodes[1:], true)
			polling.Go(func() { m.pollNodes(ctx) })
			time.Sleep(5 * time.Second)
			require.NoError(t, m.takeLapses())
			m.setStopped(nodes[1:], false)
			time.Sleep(5 * time.Second)
			requireOutcome(t, expected, m.takeLapses())
			if expected == "" {
				require.InDelta(t, time.Minute+time.Millisecond, m.getClockLead(), float64(time.Millisecond))
			}
		})
	}
}

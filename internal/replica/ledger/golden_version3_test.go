package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Commit 0e0bb7a produced every expected value in this file. Certified history
// depends on them, so a difference is a bug in the code, never in the test.

func TestVersion3HistoryEqualsThatOfTheReleasedExecutor(t *testing.T) {
	t.Parallel()
	features := map[string]bool{}
	for seed, expected := range []map[string]string{
		{
			"bodies":            "f35d61b80c19d19f275c22c914534baa",
			"bundle proofs":     "ae3f3db36e5ef2b54efcd53beca1265b",
			"certificates":      "b8b7461915073efb7ed0da2c7ecfef21",
			"checkpoint proofs": "a2adba41fb6b451ee6ae0356ad9eb004",
			"epoch changes":     "557263cc2c53fdd301b43687a8b92889",
			"receipts":          "e79730ad0368681ba8ee169baabf6838",
			"snapshots":         "d5d751c5f7e5ec41ad3266a51b1f926c",
		},
		{
			"bodies":            "63c58ac57dd851d8002913b65c51af46",
			"bundle proofs":     "9f92f2f44cc2ba5e703a4580c5133ad9",
			"certificates":      "4315871d2d19bb8227b3162ff82672f8",
			"checkpoint proofs": "f0b811d34252d5a0a28e20237846bce6",
			"epoch changes":     "3354c69192cd67f5e5fa3bec3bae57d0",
			"receipts":          "a8cf010e4a216b6202119f2bc9894ff9",
			"snapshots":         "8e2f9e5e04534e6b8e809e81278bc626",
		},
	} {
		n := newGoldenNetwork(t, uint64(seed))
		n.runHistory(300)
		require.Equal(t, expected, n.formatDigests(), "seed %d", seed)
		maps.Copy(features, n.features)
	}
	require.Equal(t, []string{
		"approve_subscriber applied", "change_committee applied", "change_committee epoch_mismatch",
		"change_owner applied", "consumed credit", "consumed event", "consumed refund", "consumed subscribe",
		"consumed unsubscribe", "delete_record applied", "forwarded credit", "open_chain already_open",
		"open_chain applied", "page of cold channels", "page of outbox", "page of outcomes", "page of records",
		"publish applied", "remove_subscriber applied", "second epoch", "set_quota applied", "set_record applied",
		"set_record quota_exceeded", "set_subscription_policy applied", "subscribe applied", "subscribe quota_exceeded",
		"transfer applied", "transfer insufficient_funds", "transfer quota_exceeded", "unfinished record",
		"unsubscribe applied", "unsubscribe quota_exceeded",
	}, slices.Sorted(maps.Keys(features)))
}

// Version 3 meters a small operation at an eighth of its size, and lets it exceed the quota by the default quota.
func TestVersion3MetersSmallOperationsLikeTheReleasedExecutor(t *testing.T) {
	t.Parallel()
	const id, operationsPerBatch = 1, 2500
	n := newGoldenNetwork(t, 0)
	n.submitOperation(protocol.Operation{Chain: id, Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{UnpaidBytesPerHour: 100_000}})
	n.certifyBatch(n.findPartition(id))
	clear(n.signers) // The ledger checks no signatures.
	write := protocol.Operation{Chain: id, Kind: protocol.OperationSetRecord, Key: []byte{1}, Value: make([]byte, protocol.MaxUnmeteredBytes-129)}
	executedCount := 0
	for range 14 {
		for range operationsPerBatch {
			n.submitOperation(write)
		}
		n.now++
		for _, block := range n.certifyBatch(n.findPartition(id)).Body.Blocks {
			executedCount += len(block.Operations)
		}
	}
	require.Equal(t, 33158, executedCount)
	require.Equal(t, "46cab90f331f7fb078d71d44e94dcfa4", n.formatDigests()["certificates"])
}

// runHistory certifies batchCount batches in each partition, with an epoch change after half of them.
func (n *goldenNetwork) runHistory(batchCount int) {
	for step := range batchCount {
		n.now = n.now.Add(time.Duration(1+n.random.IntN(4000)) * time.Millisecond)
		if step == batchCount*3/4 {
			n.now = n.now.Add(time.Hour) // The hourly quotas recover, and every outcome expires.
		}
		switch step - batchCount/2 {
		case -1:
			n.proposeCommittee(n.now - 1) // It has expired.
		case 0:
			n.committees = append(n.committees, n.proposeCommittee(n.now))
			n.proposeCommittee(0) // The next epoch must certify it, so it is declined.
		}
		for range n.random.IntN(10) {
			n.submitRandomOperation()
		}
		for _, partition := range n.partitions {
			n.recordBatch(n.certifyBatch(partition))
			if step%10 == 9 {
				n.deliverUnfinished(partition)
				n.hashSnapshot(partition)
			}
		}
	}
}

func (n *goldenNetwork) submitRandomOperation() {
	random := n.random
	drawChain := func() protocol.ChainID { return protocol.ChainID(random.IntN(goldenChainCount + 3)) }
	drawSize := func(limit int) int { return 1 + random.IntN(limit)>>random.IntN(8) }
	drawOwner := func() protocol.PublicKey { return n.addSigner(fmt.Sprint("new-owner-", random.IntN(4))) }
	operation := protocol.Operation{Chain: drawChain(), Kind: protocol.OperationKind(1 + random.IntN(24))}
	switch operation.Kind {
	case protocol.OperationSetRecord:
		operation.Key, operation.Value = []byte{byte(random.IntN(4))}, bytes.Repeat([]byte{byte(random.IntN(3))}, drawSize(30_000))
	case protocol.OperationDeleteRecord:
		operation.Key = []byte{byte(random.IntN(4))}
	case protocol.OperationPublish:
		operation.Value = make([]byte, drawSize(100))
	case protocol.OperationSubscribe, protocol.OperationUnsubscribe, protocol.OperationApproveSubscriber, protocol.OperationRemoveSubscriber:
		operation.Target = drawChain() / 3
	case protocol.OperationChangeOwner:
		operation.Owner = drawOwner()
	case protocol.OperationOpenChain:
		operation.Owner, operation.ChainKind = drawOwner(), protocol.ChainAccount+protocol.ChainKind(random.IntN(2))
	case protocol.OperationSetQuota:
		operation.Quota = &protocol.Quota{RecordBytes: uint64(drawSize(60_000)), UnpaidBytesPerHour: uint64(drawSize(200_000))}
		if operation.Chain%4 == 1 {
			operation.Quota.PlaceholdersPerHour = uint64(drawSize(20))
		}
	case protocol.OperationSetSubscriptionPolicy:
		operation.Policy = protocol.SubscriptionsOpen + protocol.SubscriptionPolicy(random.IntN(2))
	case protocol.OperationChangeCommittee:
		next := &n.findPartition(operation.Chain).next
		next.Checkpoints = append(next.Checkpoints, operation.Chain)
		return
	default:
		operation.Kind = protocol.OperationTransfer
		for range drawSize(8) {
			leg := protocol.Leg{Recipient: drawChain(), Amount: protocol.Amount(drawSize(300_000)), Reference: make([]byte, random.IntN(40))}
			if random.IntN(5) == 0 {
				leg.HasVia, leg.Via = true, drawChain()
			}
			operation.Legs = append(operation.Legs, leg)
		}
	}
	switch random.IntN(200) {
	case 0: // A payroll to unopened chains gives the payer pages of channels.
		operation = protocol.Operation{Chain: operation.Chain, Kind: protocol.OperationTransfer}
		for index := range protocol.ChainID(400) {
			operation.Legs = append(operation.Legs, protocol.Leg{Recipient: 1000 + index, Amount: 1})
		}
	case 1: // A burst gives the chain pages of outcomes.
		for range 300 {
			n.submitOperation(protocol.Operation{Chain: operation.Chain, Kind: protocol.OperationDeleteRecord, Key: []byte{9}})
		}
	case 2, 3, 4: // The ID is at the limit of its validity, or 1 ms beyond it.
		age := n.network.OperationTTL + time.Duration(random.IntN(2))*time.Millisecond
		operation.ID = protocol.ComposeOperationID(n.now.Add(-age), protocol.DrawNonce(random))
	}
	n.submitOperation(operation)
}

// recordBatch notes the features of batch, and starts the epoch switch that it certifies.
func (n *goldenNetwork) recordBatch(batch *protocol.CertifiedBatch) {
	for index := range batch.Body.Blocks {
		block := &batch.Body.Blocks[index]
		for _, executed := range block.Operations {
			n.features[fmt.Sprint(executed.Operation.Kind, " ", executed.Result)] = true
		}
		for _, message := range block.Consumed {
			n.features[fmt.Sprint("consumed ", message.Kind)] = true
		}
		for _, message := range block.Outgoing {
			if message.Kind == protocol.MessageCredit && message.Payer != block.Chain {
				n.features["forwarded credit"] = true
			}
		}
		if block.FindCommitteeChange() != nil {
			change := batch.ProveBlock(index)
			n.hashBytes("epoch changes", codec.Encode(change))
			require.NoError(n.t, n.verifier.AddEpochChange(change))
			for _, partition := range n.partitions {
				partition.next.EpochChange = change
			}
		}
	}
	for _, block := range batch.Body.Checkpoints {
		if block.Checkpoint.Unfinished.Count > 0 {
			n.features["unfinished record"] = true
		}
	}
	if batch.Certificate.Header.Epoch > 0 {
		n.features["second epoch"] = true
	}
}

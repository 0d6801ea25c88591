package clientapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var waitForCredits = client.SubmitOptions{Wait: client.WaitCredited}

// createHold reserves legs on payer for an hour, with the payer's own key as the resolver.
func (n *testNetwork) createHold(payer client.ChainID, legs ...client.Leg) client.OperationID {
	hold := client.NewHold(payer, n.keyring.ListOwnerKeys(payer)[0].NewSigner().PublicKey(), time.Now().Add(time.Hour), legs...)
	n.requireStatus(client.StatusSent, hold)
	return hold.ID
}

func newKeyedTransfer(key string, legs ...client.Leg) *client.Operation {
	transfer := client.NewTransfer(1, legs...)
	transfer.Idempotency = client.NewIdempotency(key)
	return transfer
}

// submitTogether submits operations concurrently, each with a client of its own.
func (n *testNetwork) submitTogether(clients []*client.Client, operations ...*client.Operation) ([]client.Result, []error) {
	results, failures := make([]client.Result, len(operations)), make([]error, len(operations))
	var submissions sync.WaitGroup
	for index, operation := range operations {
		n.signOperation(operation)
		submissions.Go(func() { results[index], failures[index] = clients[index].Submit(n.ctx, operation, waitForCredits) })
	}
	submissions.Wait()
	return results, failures
}

func TestConcurrentWorkersGetOneResult(t *testing.T) {
	const roundCount = 10
	n := startNetwork(t, useAccountRules)
	var clients []*client.Client
	for _, node := range n.ListValidatorNodes(0, 1)[1:] {
		clients = append(clients, n.connect(client.Config{Genesis: n.client.Genesis(), Addresses: []string{node.Addresses.API}}))
	}
	paid := 0
	for round := range roundCount {
		hold := n.createHold(1, client.Leg{Recipient: 2, Amount: 10}, client.Leg{Recipient: 4, Amount: 10, Via: relayChain})
		results, failures := n.submitTogether(clients, client.NewCapture(1, hold), client.NewCapture(1, hold, 0, 3), client.NewVoid(1, hold))
		winnerCount := 0
		for index, result := range results {
			if failures[index] != nil {
				require.ErrorIs(t, failures[index], client.ErrHoldNotOpen)
				require.Equal(t, client.EffectFinal, cairnv1.ConvertError(failures[index]).Effect)
				continue
			}
			winnerCount++
			require.Equal(t, []client.Status{client.StatusCredited, client.StatusCredited, client.StatusSent}[index], result.Status)
			require.EqualValues(t, []int{20, 3, 0}[index], protocol.SumLegs(result.Payout))
			paid += int(protocol.SumLegs(result.Payout))
		}
		require.Equal(t, 1, winnerCount)

		key, leg := string(rune('a'+round)), client.Leg{Recipient: 2, Amount: 100}
		transfers := []*client.Operation{newKeyedTransfer(key, leg), newKeyedTransfer(key, leg), newKeyedTransfer(key, leg)}
		results, failures = n.submitTogether(clients, transfers...)
		require.NoError(t, errors.Join(failures...))
		paymentIDs := map[client.OperationID]bool{}
		for index, result := range results {
			require.Equal(t, client.StatusCredited, result.Status)
			if result.IsRepeat() {
				paymentIDs[result.FirstID] = true
			} else {
				paymentIDs[transfers[index].ID] = true
			}
		}
		require.Len(t, paymentIDs, 1)
		paid += 100
	}
	require.Equal(t, initialBalance-paid, n.getBalance(1))
}

// editingNode forwards to source, and changes the result of each submission on a stream with edit.
type editingNode struct {
	legOnlyNode
	edit func(*cairnv1.SubmitResult)
}

func (n editingNode) SubmitStream(ctx context.Context, stream *connect.BidiStream[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response := &cairnv1.SubmitStreamResponse{}
		for _, query := range request.CreditQueries {
			response.Credits = append(response.Credits, &cairnv1.CreditResult{Tag: query.Tag, Status: cairnv1.Status_STATUS_CREDITED})
		}
		if len(request.Submissions) > 0 {
			submitted, err := n.source.Submit(ctx, &cairnv1.SubmitRequest{Submissions: request.Submissions})
			if err != nil {
				return err
			}
			response.Results = submitted.Results
			for _, result := range response.Results {
				n.edit(result)
			}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (n editingNode) GetPayment(ctx context.Context, request *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	return n.source.GetPayment(ctx, request)
}

func TestOneNodeCannotFalsifyARepeatOrAPayout(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) {
		useOnePartition(spec)
		spec.ProtocolVersion = protocol.Version4
	})
	// The second transfer is looked up one leg at a time.
	smallLegs, largeLegs := []client.Leg{{Recipient: 2, Amount: 5}}, make([]client.Leg, 200)
	for index := range largeLegs {
		largeLegs[index] = client.Leg{Recipient: client.ChainID(4 + index%20), Amount: 1}
	}
	transfers := []*client.Operation{newKeyedTransfer("small", smallLegs...), newKeyedTransfer("large", largeLegs...)}
	for _, transfer := range transfers {
		n.requireStatus(client.StatusCredited, transfer)
	}
	for name, edit := range map[string]func(*cairnv1.SubmitResult){
		"omitted": func(result *cairnv1.SubmitResult) { result.FirstId, result.Payout = "", nil },
		"replaced": func(result *cairnv1.SubmitResult) {
			if result.FirstId != "" {
				result.FirstId = client.NewOperationID().String()
			}
			for _, leg := range result.Payout {
				leg.Amount++
			}
		},
		"forgotten": func(result *cairnv1.SubmitResult) {
			result.Status, result.Error = 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, "scripted")
		},
	} {
		node := n.client.ListNodes()[0]
		node.Address = serveNode(t, editingNode{legOnlyNode{source: n.client.ConnectNode(node)}, edit})
		connected := n.connect(client.Config{Genesis: n.client.Genesis(), Nodes: []client.Node{node}, DisableDiscovery: true})
		// A lookup that precedes the credit leaves a forgotten outcome unknown, so each operation is settled first.
		submit := func(operation *client.Operation) client.Result {
			n.requireStatus(client.StatusCredited, operation)
			_, err := n.client.GetBatchHeight(n.ctx, 0, client.ReadOptions{Validator: &node.Key})
			require.NoError(t, err)
			result, err := connected.Submit(n.ctx, operation, waitForCredits)
			require.NoError(t, err, name)
			require.Equal(t, client.StatusCredited, result.Status, name)
			return result
		}
		for _, first := range transfers {
			result := submit(newKeyedTransfer(string(first.Idempotency.Key), first.Legs...))
			require.Equal(t, first.ID, result.FirstID, name)
			require.Len(t, result.Credits, len(first.Legs), name)
		}
		result := submit(client.NewCapture(1, n.createHold(1, smallLegs...), 4))
		require.Len(t, result.Payout, 1, name)
		require.EqualValues(t, 4, result.Payout[0].Amount, name)
	}
}

func TestLargeHoldsEndAPageOfChains(t *testing.T) {
	const payerCount, holdCount = 4, 200
	n := startNetwork(t, useOnePartition)
	legs := slices.Repeat([]client.Leg{{Recipient: 9, Amount: 1, Reference: make([]byte, protocol.MaxReferenceBytes)}}, protocol.MaxHoldLegs)
	var payers []uint64
	var submissions errgroup.Group
	for payer := client.ChainID(10); payer < 10+payerCount; payer++ {
		quota := client.NewSetQuota(payer, client.Quota{HoldBytes: protocol.MaxHoldBytes})
		n.client.SignOperation(quota, n.keyring.RegistrarKey.NewSigner())
		_, err := n.client.Submit(n.ctx, quota, client.SubmitOptions{})
		require.NoError(t, err)
		for range holdCount {
			hold := n.signOperation(client.NewHold(payer, n.keyring.RegistrarKey.NewSigner().PublicKey(), time.Now().Add(time.Hour), legs...))
			submissions.Go(func() error {
				_, err := n.client.Submit(n.ctx, hold, client.SubmitOptions{})
				return err
			})
		}
		require.NoError(t, submissions.Wait())
		payers = append(payers, uint64(payer))
	}

	pageCount, heldTotal, listed := 0, uint64(0), map[uint64]int{}
	require.NoError(t, n.client.ListChains(n.ctx, 0, client.ReadOptions{}, func(page *cairnv1.ListChainsResponse) error {
		pageCount++
		for _, chain := range page.Chains {
			heldTotal += chain.Held
			listed[chain.Id]++
		}
		return nil
	}))
	require.Equal(t, 2, pageCount)
	require.EqualValues(t, payerCount*holdCount*len(legs), heldTotal)
	for id := range uint64(chainCount) {
		require.Equal(t, 1, listed[id], "chain %d", id)
	}
	height, err := n.client.GetBatchHeight(n.ctx, 0, client.ReadOptions{})
	require.NoError(t, err)
	request := &cairnv1.GetChainsRequest{Chains: payers, Options: &cairnv1.ReadOptions{MinBatchHeight: uint64(height)}}
	n.waitUntil(func() bool {
		page, err := n.connectNode(n.ListNodes()[0]).GetChains(n.ctx, request)
		return err == nil && len(page.Chains) == payerCount-1
	})
}

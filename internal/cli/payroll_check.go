package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// checkPayroll returns the reason for which the network would refuse or decline transfer,
// which pays rows, in its current state. It signs and submits nothing.
func (c *connection) checkPayroll(ctx context.Context, transfer *client.Operation, rows *payroll) error {
	key, err := c.findOwnerKey(ctx, transfer.Chain)
	if err != nil {
		return err
	}
	if c.command.Flag(operationIDFlag).Changed {
		if isExecuted, err := c.checkOperationID(ctx, transfer); isExecuted || err != nil {
			return err
		}
	}
	sender, err := c.GetChain(ctx, transfer.Chain, client.ReadOptions{})
	switch {
	case err != nil:
		return err
	case sender.Chain.Owner != key.NewSigner().PublicKey().String():
		return fmt.Errorf("the signature would be invalid: the keyring lacks key %s, which owns chain %d", sender.Chain.Owner, transfer.Chain)
	case sender.Chain.Status > cairnv1.ChainStatus_CHAIN_STATUS_ACTIVE:
		return fmt.Errorf("chain %d is %s", transfer.Chain, apiconv.FormatEnum(sender.Chain.Status, "CHAIN_STATUS_"))
	case sender.Chain.Balance-sender.Chain.Held < rows.total:
		return fmt.Errorf("insufficient funds: chain %d has %s available, and the rows add up to %s",
			transfer.Chain, formatAmount(c.Genesis(), sender.Chain.Balance-sender.Chain.Held), formatAmount(c.Genesis(), rows.total))
	}
	if err := c.checkRecipients(ctx, rows); err != nil {
		return err
	}
	if c.LatestEpoch().HasVersion(protocol.Version4) {
		return c.checkCongestion(ctx, transfer.Chain, rows)
	}
	if err := c.checkNewRecipients(ctx, sender, rows); err != nil {
		return err
	}
	if err := c.checkBacklogs(ctx, sender.Chain, rows); err != nil {
		return err
	}
	return c.checkRelayBacklogs(ctx, rows)
}

// checkCongestion applies the only limit on undelivered messages that protocol version 4 has.
func (c *connection) checkCongestion(ctx context.Context, sender client.ChainID, rows *payroll) error {
	for start := 0; start < len(rows.legs); start += cairnv1.MaxReadItems {
		var queries []*cairnv1.ChannelQuery
		for _, leg := range rows.legs[start:min(start+cairnv1.MaxReadItems, len(rows.legs))] {
			query := &cairnv1.ChannelQuery{Chain: uint64(sender), Recipient: new(uint64(leg.Recipient))}
			if leg.HasVia {
				query.Via = new(uint64(leg.Via))
			}
			queries = append(queries, query)
		}
		response, err := c.GetChannels(ctx, c.Network().PartitionOf(sender), queries, client.ReadOptions{})
		if err != nil {
			return err
		}
		for index, state := range response.States[:min(len(queries), len(response.States))] {
			if state.Error != nil {
				return fmt.Errorf("read chain %d: %w", sender, state.Error)
			}
			if state.Backpressure != "" {
				return fmt.Errorf("line %d: backpressure: %s", rows.lines[start+index], state.Backpressure)
			}
		}
	}
	return nil
}

// getBacklogLimit returns the limit of the node that has sent response, or the default if its release reports none.
func getBacklogLimit(response *cairnv1.GetChannelsResponse) uint64 {
	return cmp.Or(response.MaxChannelBacklog, replica.DefaultOptions().MaxChannelBacklog)
}

// checkRelayBacklogs applies the limits on the undelivered messages of each relay.
// A payer's token need not read the relays, whose limits then stay unchecked.
func (c *connection) checkRelayBacklogs(ctx context.Context, rows *payroll) error {
	partitions := map[client.PartitionID][]*cairnv1.ChannelQuery{}
	for _, leg := range rows.legs {
		if leg.HasVia {
			partition := c.Network().PartitionOf(leg.Via)
			partitions[partition] = append(partitions[partition], &cairnv1.ChannelQuery{Chain: uint64(leg.Via), Recipient: new(uint64(leg.Recipient))})
		}
	}
	for partition, partitionQueries := range partitions {
		for queries := range slices.Chunk(partitionQueries, cairnv1.MaxReadItems) {
			response, err := c.GetChannels(ctx, partition, queries, client.ReadOptions{})
			if errors.Is(err, client.ErrPermissionDenied) {
				printProgress(c.command, "warning: the backlogs of the relays in partition %d were not checked: %v", partition, err)
				break
			} else if err != nil {
				return err
			}
			for index, state := range response.States[:min(len(queries), len(response.States))] {
				if err := checkRelayState(queries[index], state, len(rows.legs), getBacklogLimit(response)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func checkRelayState(query *cairnv1.ChannelQuery, state *cairnv1.ChannelState, legCount int, limit uint64) error {
	const format = "backpressure: relay %d has %d undelivered %s, and nodes admit no such transfer at %d"
	outboxLimit := engine.ComputeOutboxLimit(limit)
	if legCount > engine.RelayShare {
		outboxLimit = engine.ComputeRelayCongestionLimit(limit)
	}
	switch {
	case state.Error != nil:
		return fmt.Errorf("read chain %d: %w", query.Chain, state.Error)
	case state.Backlog >= limit:
		return fmt.Errorf(format, query.Chain, state.Backlog, fmt.Sprint("messages for chain ", query.GetRecipient()), limit)
	case state.SubscriberBacklog >= limit:
		return fmt.Errorf(format, query.Chain, state.SubscriberBacklog, "events for one of its subscribers", limit)
	case state.CountRelayLoad() >= outboxLimit:
		return fmt.Errorf(format, query.Chain, state.CountRelayLoad(), "messages", outboxLimit)
	}
	return nil
}

// checkBacklogs applies the limits on the undelivered messages of sender and of each of its channels.
func (c *connection) checkBacklogs(ctx context.Context, sender *cairnv1.Chain, rows *payroll) error {
	limit := uint64(1) // The first response has the limit.
	for start := 0; start < len(rows.legs) && sender.OutboxMessages >= limit; start += cairnv1.MaxReadItems {
		var queries []*cairnv1.ChannelQuery
		for _, leg := range rows.legs[start:min(start+cairnv1.MaxReadItems, len(rows.legs))] {
			queries = append(queries, &cairnv1.ChannelQuery{Chain: sender.Id, Recipient: new(uint64(leg.FirstHop()))})
		}
		response, err := c.GetChannels(ctx, c.Network().PartitionOf(client.ChainID(sender.Id)), queries, client.ReadOptions{})
		if err != nil {
			return err
		}
		limit = getBacklogLimit(response)
		outboxCount := sender.OutboxMessages
		if len(response.States) > 0 && response.States[0].Kind == cairnv1.ChainKind_CHAIN_KIND_RELAY {
			outboxCount = response.States[0].CountRelayLoad()
		}
		if outboxLimit := engine.ComputeOutboxLimit(limit); outboxCount >= outboxLimit {
			return fmt.Errorf("backpressure: chain %d has %d undelivered messages in all, and nodes admit no more at %d", sender.Id, outboxCount, outboxLimit)
		}
		for index, channel := range response.States[:min(len(queries), len(response.States))] {
			if channel.Error != nil {
				return fmt.Errorf("read chain %d: %w", sender.Id, channel.Error)
			}
			if channel.Backlog >= limit {
				return fmt.Errorf("line %d: backpressure: chain %d has %d undelivered messages for chain %d, and nodes admit no more at %d",
					rows.lines[start+index], sender.Id, channel.Backlog, *queries[index].Recipient, limit)
			}
		}
	}
	return nil
}

// checkNewRecipients applies the limits on legs through a relay, or to a chain that sender has never paid.
func (c *connection) checkNewRecipients(ctx context.Context, sender *cairnv1.GetChainResponse, rows *payroll) error {
	id := client.ChainID(sender.Chain.Id)
	state, _, err := chain.DecodeState(id, sender.Proof.GetState())
	var cause string
	switch {
	case err != nil || !c.LatestEpoch().HasVersion(protocol.Version2):
		return err
	case state.Controls.HasExhaustedPlaceholders(protocol.Timestamp(sender.Position.TimestampMs)):
		cause = fmt.Sprintf("quota exceeded: chain %d has used its %d placeholders per hour", id, sender.Chain.Quota.GetPlaceholdersPerHour())
	case len(rows.legs) > 1 && sender.Chain.OutboxMessages >= protocol.MaxLegs:
		cause = fmt.Sprintf("chain %d has %d undelivered messages", id, sender.Chain.OutboxMessages)
	default:
		return nil
	}
	for start := 0; start < len(rows.legs); start += cairnv1.MaxReadItems {
		legs := rows.legs[start:min(start+cairnv1.MaxReadItems, len(rows.legs))]
		var queries []*cairnv1.ChannelQuery
		for _, leg := range legs {
			queries = append(queries, &cairnv1.ChannelQuery{Chain: uint64(id), Recipient: new(uint64(leg.Recipient))})
		}
		response, err := c.GetChannels(ctx, c.Network().PartitionOf(id), queries, client.ReadOptions{})
		if err != nil {
			return err
		}
		for index, channel := range response.States[:min(len(legs), len(response.States))] {
			if channel.Error != nil {
				return fmt.Errorf("read chain %d: %w", id, channel.Error)
			}
			if legs[index].HasVia || channel.Sent == 0 {
				return fmt.Errorf("line %d: %s, so it cannot pay a new recipient or use a relay now", rows.lines[start+index], cause)
			}
		}
	}
	return nil
}

// checkRoutes refuses a payroll with a leg that would be refunded. A node makes the same check, but
// skips it when a lookup is slow. A repetition of an executed payroll passes, and reports its result.
func (c *connection) checkRoutes(ctx context.Context, transfer *client.Operation, rows *payroll) error {
	err := c.checkRecipients(ctx, rows)
	if err != nil && c.command.Flag(operationIDFlag).Changed {
		isExecuted, lookupErr := c.checkOperationID(ctx, transfer)
		if isExecuted {
			return nil
		}
		err = errors.Join(lookupErr, err)
	}
	if err != nil && transfer.Idempotency != nil {
		return fmt.Errorf("%w; an earlier run with this idempotency key may have paid the file, so keep the key if you edit it", err)
	}
	return err
}

// checkOperationID reports whether transfer has already executed, and returns an error if its ID rules out a success.
func (c *connection) checkOperationID(ctx context.Context, transfer *client.Operation) (isExecuted bool, err error) {
	payment, err := c.GetSentPayment(ctx, transfer.Chain, transfer.ID)
	switch {
	case errors.Is(err, client.ErrExpired):
		return false, fmt.Errorf("--id %v has expired: %w", transfer.ID, err)
	case errors.Is(err, client.ErrNotFound):
		if time.Until(transfer.ID.Timestamp().Time()) > c.Genesis().OperationTTL/2 { // A node admits no later ID.
			return false, fmt.Errorf("--id %v is in the future: %w", transfer.ID, err)
		}
		return false, nil
	case err != nil:
		return false, fmt.Errorf("look up the payroll: %w (the outcome is unknown: retry only with --id %v)", err, transfer.ID)
	}
	switch {
	case payment.Digest != transfer.ComputeDigest(c.Network().ID).String():
		return true, fmt.Errorf("--id %v was used with other fields", transfer.ID)
	case payment.Status == cairnv1.Status_STATUS_DECLINED:
		return true, fmt.Errorf("operation %v was declined: %s", transfer.ID, payment.DeclineReason)
	}
	printProgress(c.command, "This payroll has already been sent with --id %v.", transfer.ID)
	return true, nil
}

func (c *connection) checkRecipients(ctx context.Context, rows *payroll) error {
	var ids []client.ChainID
	for _, leg := range rows.legs {
		ids = append(ids, leg.Recipient, leg.FirstHop())
	}
	states, err := c.readChainKinds(ctx, ids)
	if err != nil {
		return err
	}
	for index, leg := range rows.legs {
		if states[leg.Recipient].GetKind() == cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER {
			return fmt.Errorf("line %d: recipient chain %d has not been opened", rows.lines[index], leg.Recipient)
		}
		if leg.HasVia && states[leg.Via].GetKind() != cairnv1.ChainKind_CHAIN_KIND_RELAY {
			return fmt.Errorf("line %d: via chain %d is not a relay", rows.lines[index], leg.Via)
		}
		for _, id := range []client.ChainID{leg.Recipient, leg.FirstHop()} {
			if states[id].GetClosed() {
				return fmt.Errorf("line %d: chain %d is closed", rows.lines[index], id)
			}
		}
	}
	return nil
}

// readChainKinds returns the kind of each of ids and whether it is closed, from unproven answers.
func (c *connection) readChainKinds(ctx context.Context, ids []client.ChainID) (map[client.ChainID]*cairnv1.ChannelState, error) {
	partitions := map[client.PartitionID][]*cairnv1.ChannelQuery{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		partition := c.Network().PartitionOf(id)
		partitions[partition] = append(partitions[partition], &cairnv1.ChannelQuery{Chain: uint64(id)})
	}
	states := map[client.ChainID]*cairnv1.ChannelState{}
	for partition, partitionQueries := range partitions {
		for queries := range slices.Chunk(partitionQueries, cairnv1.MaxReadItems) {
			response, err := c.GetChannels(ctx, partition, queries, client.ReadOptions{})
			if err != nil {
				return nil, err
			}
			for index, state := range response.States[:min(len(queries), len(response.States))] {
				if state.Error != nil {
					return nil, fmt.Errorf("read chain %d: %w", queries[index].Chain, state.Error)
				}
				states[client.ChainID(queries[index].Chain)] = state
			}
		}
	}
	return states, nil
}

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ErrNotSubscribed reports a chain that a publisher does not list as a subscriber.
var ErrNotSubscribed = errors.New("not subscribed")

// ConfirmSubscription waits until publisher has consumed every message that
// subscriber has sent it, and returns ErrNotSubscribed unless publisher then lists
// subscriber. Call it once the operation of NewSubscribe has StatusSent.
func (c *Client) ConfirmSubscription(ctx context.Context, subscriber, publisher ChainID) error {
	outgoing, err := c.waitForChannel(ctx, &cairnv1.ChannelQuery{Chain: uint64(subscriber), Recipient: new(uint64(publisher))}, &cairnv1.ChannelState{})
	if err == nil {
		_, err = c.waitForChannel(ctx, &cairnv1.ChannelQuery{Chain: uint64(publisher), Sender: new(uint64(subscriber))}, outgoing)
	}
	if err != nil {
		return fmt.Errorf("wait until chain %d has consumed the subscription of chain %d: %w", publisher, subscriber, err)
	}
	state, err := c.GetChain(ctx, publisher, ReadOptions{})
	if errors.Is(err, ErrUnknownChain) { // From protocol version 4 on, a message does not create its recipient.
		return fmt.Errorf("chain %d is %w to chain %d, which has not been opened", subscriber, ErrNotSubscribed, publisher)
	}
	if err != nil {
		return fmt.Errorf("read the subscribers of chain %d: %w", publisher, err)
	}
	if subscribers := state.GetChain().GetSubscribers(); !slices.Contains(subscribers, uint64(subscriber)) {
		return fmt.Errorf("chain %d is %w to chain %d, which has %d subscribers: a publisher must be open, have fewer than %d, "+
			"and have approved the subscriber if it is a relay or its policy requires that",
			subscriber, ErrNotSubscribed, publisher, len(subscribers), protocol.MaxSubscribers)
	}
	return nil
}

// waitForChannel repeats query until a node can read the chain and reports that it has consumed what outgoing has sent.
func (c *Client) waitForChannel(ctx context.Context, query *cairnv1.ChannelQuery, outgoing *cairnv1.ChannelState) (state *cairnv1.ChannelState, err error) {
	err = async.PollUntil(ctx, minRetryDelay, func() (bool, error) {
		response, err := c.GetChannels(ctx, c.Network().PartitionOf(ChainID(query.Chain)), []*cairnv1.ChannelQuery{query}, ReadOptions{})
		if err != nil {
			return false, err
		}
		if len(response.States) != 1 {
			return false, newProofError("node returned %d channel states, expected 1", len(response.States))
		}
		state = response.States[0]
		return state.Error == nil && hasConsumed(state, outgoing), nil
	})
	return state, err
}

// hasConsumed compares sequence numbers only within one protocol version. No message crosses the upgrade to version 4.
func hasConsumed(incoming, outgoing *cairnv1.ChannelState) bool {
	if incoming.HasStreams != outgoing.HasStreams {
		return incoming.HasStreams
	}
	return incoming.Received >= outgoing.Sent
}

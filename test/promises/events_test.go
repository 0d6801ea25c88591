package promises

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

type subscription struct{ publisher, subscriber client.ChainID }

// eventRecord holds, by operation ID, the events that were published and those that watchers saw.
type eventRecord struct {
	// published is in order of execution. An event in uncertain may or may not exist.
	published, uncertain []string
	// subscribedAt excludes the payments of an older build, which had no subscribers.
	subscribedAt time.Time

	mutex   sync.Mutex
	watched map[subscription][]string
}

// startSubscribers subscribes to the publisher and the relay, and watches the
// subscribers through all faults. Without an archive, a watcher's cursor may be pruned.
func (w *workload) startSubscribers() {
	w.events.watched = map[subscription][]string{}
	var watchers sync.WaitGroup
	w.t.Cleanup(watchers.Wait)
	for _, subscriber := range subscriberChains {
		_, err := w.clients[0].Submit(w.NewContext(), w.SignAsOwner(client.NewApproveSubscriber(relayChain, subscriber)), client.SubmitOptions{})
		require.NoError(w.t, err)
		for _, publisher := range []client.ChainID{publisherChain, relayChain} {
			result, err := w.clients[0].Submit(w.NewContext(), w.SignAsOwner(client.NewSubscribe(subscriber, publisher)), client.SubmitOptions{})
			require.NoError(w.t, err)
			require.Equal(w.t, client.StatusSent, result.Status)
		}
		if w.Spec.Archives > 0 {
			watchers.Go(func() { w.watchEvents(subscriber) })
		}
	}
	w.events.subscribedAt = time.Now()
	w.WaitUntilDrained(w.ListNodes())
}

func (w *workload) watchEvents(subscriber client.ChainID) {
	err := w.clients[0].WatchChain(w.t.Context(), subscriber, client.StreamOptions{Follow: true}, func(update client.ChainUpdate) error {
		w.events.mutex.Lock()
		defer w.events.mutex.Unlock()
		for _, block := range update.Blocks {
			for _, message := range block.Consumed {
				key := subscription{client.ChainID(message.Sender), subscriber}
				if message.Kind == cairnv1.MessageKind_MESSAGE_KIND_EVENT {
					w.events.watched[key] = append(w.events.watched[key], message.OperationId)
				}
			}
		}
		return nil
	})
	assert.Error(w.t, w.t.Context().Err(), "the watch of chain %d ended early: %v", subscriber, err)
}

// publishEvents publishes one event at a time, so that their order is defined.
func (w *workload) publishEvents() {
	for async.Sleep(w.schedule, readInterval) == nil {
		event := w.SignAsOwner(client.NewPublish(publisherChain, []byte("event")))
		switch result, err := w.clients[1].Submit(w.NewContext(), event, client.SubmitOptions{}); {
		case result.Status == client.StatusSent:
			w.events.published = append(w.events.published, event.ID.String())
		case !errors.Is(err, client.ErrExpired):
			w.events.uncertain = append(w.events.uncertain, event.ID.String())
		}
	}
}

// checkEvents checks that each subscriber consumed every event once, and the publisher's in order.
func (w *workload) checkEvents() {
	var forwarded, uncertain []string
	w.forEachPayment(func(payment *loadhistory.Payment) {
		if payment.SubmittedAt < w.events.subscribedAt.UnixMicro() {
			return
		}
		if payment.Via == nil || *payment.Via != relayChain {
			return
		}
		switch client.Status(payment.Status) {
		case client.StatusSent, client.StatusCredited, client.StatusRefunded:
			forwarded = append(forwarded, payment.ID.String())
		case client.StatusUnknown:
			uncertain = append(uncertain, payment.ID.String())
		}
	})
	slices.Sort(forwarded)
	forwarded = slices.Compact(forwarded)
	uncertain = slices.DeleteFunc(uncertain, func(id string) bool {
		_, confirmed := slices.BinarySearch(forwarded, id)
		return confirmed
	})
	for _, subscriber := range subscriberChains {
		w.checkSubscription(subscription{publisherChain, subscriber}, w.events.published, w.events.uncertain)
		w.checkSubscription(subscription{relayChain, subscriber}, forwarded, uncertain)
	}
}

func (w *workload) checkSubscription(key subscription, expected, uncertain []string) {
	require.NotEmpty(w.t, expected)
	connection := w.clients[0]
	response, err := connection.ConnectNode(connection.ListNodes()[0]).GetChannels(w.NewContext(), &cairnv1.GetChannelsRequest{
		Partition: uint32(connection.Network().PartitionOf(key.subscriber)),
		Queries:   []*cairnv1.ChannelQuery{{Chain: uint64(key.subscriber), Sender: new(uint64(key.publisher))}},
	})
	require.NoError(w.t, err)
	// The channel may carry payments too.
	require.GreaterOrEqual(w.t, response.States[0].Received, uint64(len(expected)), "messages of %+v", key)
	if w.Spec.Archives == 0 {
		return
	}
	var actual []string
	require.Eventually(w.t, func() bool {
		w.events.mutex.Lock()
		defer w.events.mutex.Unlock()
		actual = slices.DeleteFunc(slices.Clone(w.events.watched[key]), func(id string) bool { return slices.Contains(uncertain, id) })
		return len(actual) >= len(expected)
	}, harness.Timeout, pollInterval, "the watcher of %+v must see %d events", key, len(expected))
	if key.publisher == relayChain {
		// Payments of different senders reach the relay in any order.
		slices.Sort(actual)
	}
	require.Equal(w.t, expected, actual, "events of %+v", key)
}

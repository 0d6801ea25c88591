package api

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestRelayRefusesTransfersByWhatItHasToSend(t *testing.T) {
	const channelLimit, openedID, unknownID, viaID = 10_000, 1, 2, 3
	network := protocoltest.NewCommittee(4, 1).Network
	for name, test := range map[string]struct {
		outboxCount, subscriberBacklog uint64
		recipient                      protocol.ChainID
		legCount                       int
		isRefused                      bool
	}{
		"stopped subscriber":              {channelLimit, channelLimit, openedID, 1, true},
		"payroll beside a full channel":   {channelLimit, 0, openedID, 1000, false},
		"payroll to unknown recipients":   {channelLimit, 0, unknownID, 1000, true},
		"payment to an unknown recipient": {channelLimit, 0, unknownID, 1, false},
		"payroll to a congested relay":    {50_000, 0, openedID, 1000, true},
		"payment to a congested relay":    {50_000, 0, openedID, 1, false},
		"payment to a full relay":         {1 << 16, 0, openedID, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			cache, now := newRecipientCache(), time.Now()
			cache.opened[openedID] = true
			if test.legCount > 1 {
				cache.uncongestedUntil[viaID] = now.Add(relayCheckInterval)
			}
			legs := slices.Repeat([]protocol.Leg{{Recipient: test.recipient, HasVia: true, Via: viaID}}, test.legCount)
			entry := &submission{request: &cairnv1.Submission{SkipRecipientCheck: true}, operation: &protocol.Operation{Legs: legs}}
			check := admissionCheck{entry, cache.listLookups(network, entry, now)}
			require.Len(t, check.lookups, 1)
			check.lookups[0].state = &cairnv1.ChannelState{
				Kind: cairnv1.ChainKind_CHAIN_KIND_RELAY, OutboxMessages: test.outboxCount, SubscriberBacklog: test.subscriberBacklog,
			}
			failure := check.findRefusal(channelLimit, cache.hasUnknownRelayedRecipient(entry.operation))
			require.Equal(t, test.isRefused, failure.GetReason() == cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE)
		})
	}
}

func TestRelayAdmitsTransfersBesideEventsForRemovedSubscribers(t *testing.T) {
	const channelLimit, outboxCount = 10_000, 100_000
	operation := &protocol.Operation{Legs: slices.Repeat([]protocol.Leg{{Recipient: 1, HasVia: true, Via: 2}}, 20)}
	check := admissionCheck{&submission{request: &cairnv1.Submission{}, operation: operation}, []*channelLookup{{
		query: &cairnv1.ChannelQuery{Chain: 2, Recipient: new(uint64(1))},
		state: &cairnv1.ChannelState{Kind: cairnv1.ChainKind_CHAIN_KIND_RELAY, OutboxMessages: outboxCount, RemovedSubscriberEvents: outboxCount - 1},
	}}}
	require.Nil(t, check.findRefusal(channelLimit, true))
}

// findRefusalBesideStalledEvents checks a single payment through a relay whose 16 subscribers are each subscriberBacklog events behind.
func findRefusalBesideStalledEvents(subscriberBacklog uint64) (failure *cairnv1.Error, isCachedAsUncongested bool) {
	const channelLimit, viaID = 10_000, 2
	operation := &protocol.Operation{Legs: []protocol.Leg{{Recipient: 1, HasVia: true, Via: viaID}}}
	check := admissionCheck{&submission{request: &cairnv1.Submission{}, operation: operation}, []*channelLookup{{
		query: &cairnv1.ChannelQuery{Chain: viaID, Recipient: new(uint64(1))},
		state: &cairnv1.ChannelState{
			Kind: cairnv1.ChainKind_CHAIN_KIND_RELAY, SubscriberBacklog: subscriberBacklog,
			OutboxMessages: 16 * subscriberBacklog, StalledSubscriberEvents: 16 * subscriberBacklog,
		},
	}}}
	cache := newRecipientCache()
	cache.recordLookups(protocoltest.NewCommittee(4, 1).Network, check.lookups, channelLimit)
	return check.findRefusal(channelLimit, false), !cache.uncongestedUntil[viaID].IsZero()
}

func TestRelayAdmitsTransfersBesideEventsForStalledSubscribers(t *testing.T) {
	failure, _ := findRefusalBesideStalledEvents(6000)
	require.Nil(t, failure)
}

func TestRelayWithAFullSubscriberChannelIsNotCachedAsUncongested(t *testing.T) {
	_, isCachedAsUncongested := findRefusalBesideStalledEvents(10_000)
	require.False(t, isCachedAsUncongested)
}

// The relay's load is below its congestion limit, but the memory for stalled events is full, so a sent payroll would stall halfway.
func TestRelayRefusesAPayrollWhoseEventsForAStoppedSubscriberWouldCongestIt(t *testing.T) {
	const channelLimit, viaID, eventCount, exemptCount = 10_000, 2, 70_000, 26_000
	operation := &protocol.Operation{Legs: slices.Repeat([]protocol.Leg{{Recipient: 1, HasVia: true, Via: viaID}}, protocol.MaxLegs)}
	check := admissionCheck{&submission{request: &cairnv1.Submission{}, operation: operation}, []*channelLookup{{
		query: &cairnv1.ChannelQuery{Chain: viaID, Recipient: new(uint64(1))},
		state: &cairnv1.ChannelState{
			Kind: cairnv1.ChainKind_CHAIN_KIND_RELAY, SubscriberBacklog: eventCount, OutboxMessages: eventCount, StalledSubscriberEvents: exemptCount,
		},
	}}}
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE, check.findRefusal(channelLimit, false).GetReason())
}

// Expected to fail: it passes while the bug shows. See journal/bugs/one-payroll-blocks-relay.md.
func TestKnownBugFullPayrollPastAStoppedSubscriberBlocksTheRelayForAllPayers(t *testing.T) {
	failure, _ := findRefusalBesideStalledEvents(protocol.MaxLegs)
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE, failure.GetReason(), "the bug is fixed: require the admission")
}

func TestRepeatWithAnInvalidSignatureGetsTheRefusalOfANewPayment(t *testing.T) {
	const unknownRecipient = cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT
	for reason, expected := range map[cairnv1.ErrorReason]cairnv1.ErrorReason{
		cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE: unknownRecipient,
		cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST:   unknownRecipient,
		cairnv1.ErrorReason_ERROR_REASON_OVERLOADED:        cairnv1.ErrorReason_ERROR_REASON_OVERLOADED,
	} {
		var result *cairnv1.SubmitResult
		entry := &submission{deliver: func(delivered *cairnv1.SubmitResult) { result = delivered }}
		entry.waivedRefusal.Store(cairnv1.NewError(unknownRecipient, "waived"))
		entry.fail(cairnv1.NewError(reason, "of the replica"))
		require.Equal(t, expected, result.Error.Reason)
	}
}

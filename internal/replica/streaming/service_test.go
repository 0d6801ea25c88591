package streaming

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

func (c *cluster) runPayments(duration time.Duration, afterStep func()) {
	for range duration / batchInterval {
		c.partitions[c.random.IntN(partitionCount)].pay(c.partitions[c.random.IntN(partitionCount)], c.random.IntN(20))
		c.scheduler.RunFor(batchInterval)
		afterStep()
	}
}

func TestAPaymentAndItsAckTakeThreeBatches(t *testing.T) {
	c := newCluster(t, 1)
	for range 20 {
		c.scheduler.RunFor(time.Duration(c.random.IntN(700)) * time.Millisecond)
		c.partitions[c.random.IntN(partitionCount)].pay(c.partitions[c.random.IntN(partitionCount)], 5)
		c.requireSettled(3 * batchInterval)
	}
	c.requireNoSuspicion()
	for _, p := range c.partitions {
		status := p.nodes[p.leader].service.Status()
		require.Zero(t, status.Substitutions+status.CertificateFetches)
		require.False(t, p.nodes[p.leader].service.HasWork())
	}
}

func TestDeliverySurvivesLossRestartsAndLeaderChanges(t *testing.T) {
	for seed := range uint64(4) {
		c := newCluster(t, seed)
		c.shouldDrop = func(_, _ *testNode, _ []byte) bool { return c.random.IntN(5) == 0 }
		c.scheduler.RunFor(batchInterval)
		c.runPayments(10*time.Second, func() {
			switch p, fault := c.partitions[c.random.IntN(partitionCount)], c.random.IntN(10); {
			case len(p.pending) > 0:
			case fault == 0:
				p.setLeader(c.random.IntN(memberCount))
			case fault == 1:
				p.nodes[1+c.random.IntN(memberCount-1)].rejoin(func(v4.Message) bool { return c.random.IntN(8) > 0 })
			}
		})
		c.requireSettled(5 * time.Second)
		c.requireNoSuspicion()
	}
}

func TestABacklogFillsEveryBatchAndBlamesNobody(t *testing.T) {
	const batchCount = 150
	c := newCluster(t, 1)
	source, destination := c.partitions[0], c.partitions[1]
	destination.isHalted = true
	source.pay(destination, batchCount*batchLimit)
	c.scheduler.RunFor(8 * time.Second)
	status := source.nodes[3].service.Status()
	require.Equal(t, source.chains[0], status.OldestSender)
	require.InDelta(t, 8, c.scheduler.Now().Sub(status.OldestUndelivered.Time()).Seconds(), 0.1)

	destination.isHalted = false
	c.partitions[2].pay(destination, 1)
	require.True(t, c.scheduler.RunUntil(3*batchInterval, func() bool { return len(destination.consumed[2]) == 1 }), "another source")
	c.requireSettled((batchCount + 3) * batchInterval)
	c.requireNoSuspicion()
	progress := source.nodes[3].service.TakeProgress(destination.id)
	require.Equal(t, batchCount*batchLimit, progress.AckedCount)
	require.InDelta(t, 15.5, progress.Delay.Seconds(), 0.2)
	require.Zero(t, source.nodes[3].service.Status().OldestUndelivered)
}

func TestEachBatchMakesRoomForMoreOfAFullWindow(t *testing.T) {
	c := newCluster(t, 1)
	c.partitions[0].data = make([]byte, protocol.MaxEventBytes)
	c.partitions[0].pay(c.partitions[1], 10*batchLimit)
	c.requireSettled(14 * batchInterval)
}

func TestOnlyTheOwnValidatorIsTrustedWithoutVotes(t *testing.T) {
	c := newCluster(t, 1)
	c.scheduler.RunFor(time.Second)
	provider, leader := c.partitions[0].nodes[0], c.partitions[1].nodes[1]
	forged := *provider.tip
	forged.Header.Height++
	payload := provider.streams.BuildDelivery(&forged, &v4.Congestion{}, leader.id, &stream.Request{}).AppendTo([]byte{byte(kindDelivery)})
	leader.service.HandleUnreachableProvider(provider.id)
	for _, member := range []int{0, 2, 3} {
		err := leader.service.HandleMessage(c.getKey(member), payload)
		require.Equal(t, c.getKey(member) == leader.service.subscriber.subscriptions[provider.id].substitute.key, err != nil)
	}
	require.False(t, leader.verifier.IsCertified(forged.Header.ComputeHash()))
}

func TestAnotherMemberSubstitutesForTheLeadersProvider(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(provider, leader *testNode)
		timeout     time.Duration
	}{
		"silent": {func(provider, _ *testNode) { provider.isDown = true }, time.Second},
		"unreachable": {func(provider, leader *testNode) {
			provider.isDown = true
			leader.service.HandleUnreachableProvider(provider.id)
		}, 5 * batchInterval},
		"lagging": {func(provider, _ *testNode) { provider.delay = time.Minute }, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			source, destination := c.partitions[0], c.partitions[1]
			leader := destination.nodes[destination.leader]
			c.scheduler.RunFor(time.Second)
			test.injectFault(source.nodes[destination.leader], leader)
			source.pay(destination, 10)
			destination.pay(source, 10)
			c.requireSettled(test.timeout)
			c.runPayments(2*time.Second, func() {})
			c.requireSettled(5 * batchInterval)
			require.EqualValues(t, 1, leader.service.Status().Substitutions)
			c.requireNoSuspicion()
		})
	}
}

func TestComplaintsReplaceAProviderThatAnswersWithoutMessages(t *testing.T) {
	c := newCluster(t, 1)
	source, destination := c.partitions[0], c.partitions[1]
	c.shouldDrop = func(from, to *testNode, payload []byte) bool {
		if from != destination.nodes[destination.leader] || to.partition != source || messageKind(payload[0]) != kindRequest {
			return false
		}
		emptyPoll := &request{partition: destination.id, isPoll: true}
		require.NoError(t, to.service.provider.handleRequest(c.getKey(to.member), emptyPoll))
		return true
	}
	source.pay(destination, 10)
	c.requireSettled(4 * time.Second)
	c.requireNoSuspicion()
}

// The rebuild drops one message, as a bug would. The leader of the destination uses that node as its provider.
func TestADroppedMessageIsReportedAndStillArrives(t *testing.T) {
	for _, canFetch := range []bool{true, false} {
		c := newCluster(t, 1)
		source, destination := c.partitions[0], c.partitions[1]
		c.shouldDrop = func(_, to *testNode, payload []byte) bool {
			return destination.isHalted && to.partition == destination || !canFetch && messageKind(payload[0]) == kindRepair
		}
		destination.isHalted = true
		source.pay(destination, 100)
		c.scheduler.RunFor(batchInterval)
		joiner := source.nodes[destination.leader]
		joiner.rejoin(func(message v4.Message) bool { return message.Sequence != 42 })
		require.Contains(t, joiner.log.String(), "messages 42 to 42 of the stream to partition 1 are missing")
		require.EqualValues(t, 1, joiner.service.Status().GapMessages)
		require.Contains(t, joiner.service.Status().FirstGap, "messages 42 to 42")
		c.scheduler.RunFor(100 * time.Millisecond)
		require.Equal(t, !canFetch, joiner.streams.HasGap())
		destination.isHalted = false
		c.requireSettled(time.Second)
		c.scheduler.RunFor(time.Second)
		require.Contains(t, joiner.log.String(), "the streams match their certified accumulators")
		require.Zero(t, joiner.service.Status().GapMessages)
	}
}

func TestVotersSuspectALeaderThatLeavesAnInputWaiting(t *testing.T) {
	for name, injectFault := range map[string]func(*partition){
		"range": func(p *partition) { p.changeSelection = func(s *stream.Selection) { s.CutRange(0, 0) } },
		"slow range": func(p *partition) {
			p.changeSelection = func(s *stream.Selection) { s.CutRange(0, 1) }
		},
		"ack": func(p *partition) { p.changeSelection = func(s *stream.Selection) { s.DropAck(0) } },
		"range with frozen timestamps": func(p *partition) {
			p.changeSelection, p.isTimeFrozen = func(s *stream.Selection) { s.CutRange(0, 0); s.DropAck(0) }, true
		},
		"parked message": func(p *partition) { p.shouldPark = func(*v4.Message) bool { return true } },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			source, faulty := c.partitions[0], c.partitions[1]
			c.scheduler.RunFor(time.Second)
			injectFault(faulty)
			source.pay(faulty, 1000)
			faulty.pay(source, 1)
			c.scheduler.RunFor(5 * time.Second)
			c.requireNoSuspicion()
			c.scheduler.RunFor(2 * time.Second)
			require.Greater(t, faulty.countSuspecting(), c.committee.Record.FaultLimit())
			require.Zero(t, source.countSuspecting())
			require.True(t, faulty.nodes[0].service.TakeSuspicion())

			faulty.changeSelection, faulty.isTimeFrozen = nil, false
			faulty.chooseTakes = takeInRotation(t, faulty.chains[0], batchLimit)
			faulty.setLeader(2)
			c.requireSettled(time.Second)
			c.scheduler.RunFor(7 * time.Second)
			for _, n := range faulty.nodes {
				require.False(t, n.service.TakeSuspicion())
			}
		})
	}
}

func TestBatchesThatOnlyParkMessagesHaveRoom(t *testing.T) {
	c := newCluster(t, 1)
	faulty := c.partitions[1]
	faulty.shouldPark = func(*v4.Message) bool { return true }
	c.partitions[0].pay(faulty, 160*batchLimit/2)
	faulty.changeSelection = func(s *stream.Selection) { s.CutRange(0, batchLimit/2) }
	c.scheduler.RunFor(150 * batchInterval)
	require.Greater(t, faulty.countSuspecting(), c.committee.Record.FaultLimit())
}

func takeInRotation(t *testing.T, recipient protocol.ChainID, maxCount int) func(*inbox.Inbox, *stream.Selection) []v4.Message {
	return func(parked *inbox.Inbox, _ *stream.Selection) []v4.Message {
		messages, err := parked.AppendNext(nil, recipient, maxCount)
		require.NoError(t, err)
		return messages
	}
}

// takeLikeACorrectLeader takes roomCount messages in rotation, and the oldest in a batch that serves those.
func takeLikeACorrectLeader(t *testing.T, recipient protocol.ChainID, roomCount int) func(*inbox.Inbox, *stream.Selection) []v4.Message {
	return func(parked *inbox.Inbox, selection *stream.Selection) []v4.Message {
		messages := takeInRotation(t, recipient, roomCount)(parked, selection)
		oldest, found, err := parked.FindOldest(recipient, nil)
		require.NoError(t, err)
		if !found || !selection.ServesOldest || slices.ContainsFunc(messages, func(message v4.Message) bool { return message.Equal(&oldest.Message) }) {
			return messages
		}
		return append([]v4.Message{oldest.Message}, messages...)
	}
}

// Each leader stays inside one rule. The time includes the wait for a voter's poll.
func TestNoMessageIsPassedOverForMuchMoreThan6Seconds(t *testing.T) {
	const victimSequence = 2
	isVictim := func(message *v4.Message) bool { return message.Sequence == victimSequence && message.Amount == 0 }
	withhold := func(s *stream.Selection) { s.CutRange(0, 0) }
	for name, injectFault := range map[string]func(source, faulty *partition){
		"range that is released in steps": func(_, faulty *partition) {
			faulty.changeSelection = withhold
			faulty.scheduler.Schedule(3*time.Second, func() {
				faulty.changeSelection = func(s *stream.Selection) { s.CutRange(0, 1-uint64(len(faulty.consumed[0]))) }
			})
		},
		"range that is parked late": func(_, faulty *partition) {
			faulty.changeSelection, faulty.shouldPark = withhold, isVictim
			faulty.scheduler.Schedule(3*time.Second, func() { faulty.changeSelection = nil })
		},
		"range of a source that backdates its batches": func(source, faulty *partition) {
			faulty.changeSelection, source.isTimeFrozen = withhold, true
			source.changeSelection = func(s *stream.Selection) { *s = stream.Selection{} }
		},
		"parked beside full ranges": func(_, faulty *partition) {
			faulty.shouldPark = isVictim
			faulty.partitions[2].pay(faulty, 200*batchLimit)
		},
		"parked beside full takes from the inbox": func(_, faulty *partition) {
			faulty.shouldPark = func(*v4.Message) bool { return true }
			faulty.partitions[2].pay(faulty, 200*batchLimit)
			faulty.chooseTakes = func(parked *inbox.Inbox, s *stream.Selection) []v4.Message {
				return slices.DeleteFunc(takeInRotation(t, faulty.chains[0], 2*batchLimit)(parked, s), func(m v4.Message) bool { return isVictim(&m) })
			}
		},
		"relay with subscribers beside a backlog": func(source, faulty *partition) {
			faulty.shouldPark, faulty.hasSubscribers = isVictim, true
			faulty.pay(source, 50_000)
			source.changeSelection = func(s *stream.Selection) { s.CutRange(faulty.id, 100) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			source, faulty := c.partitions[0], c.partitions[1]
			c.scheduler.RunFor(time.Second)
			injectFault(source, faulty)
			source.pay(faulty, 1)
			c.scheduler.RunFor(time.Second)
			source.pay(faulty, 1)
			source.pending[0].Amount = 0
			c.scheduler.RunFor(6*time.Second + 3*batchInterval)
			require.Greater(t, faulty.countSuspecting(), c.committee.Record.FaultLimit())
		})
	}
}

// The leader parks a message for each of 599 other chains in every batch, and takes those in the next.
func TestOtherRecipientsDoNotHideAStarvedChain(t *testing.T) {
	c := newCluster(t, 1)
	source, faulty := c.partitions[0], c.partitions[1]
	faulty.shouldPark = func(*v4.Message) bool { return true }
	faulty.chooseTakes = func(parked *inbox.Inbox, s *stream.Selection) (taken []v4.Message) {
		for _, recipient := range faulty.chains[1:] {
			taken = append(taken, takeInRotation(t, recipient, 1)(parked, s)...)
		}
		return taken
	}
	faulty.batchGap = 4 * batchInterval
	source.pay(faulty, 1)
	for range 7 * time.Second / faulty.batchGap {
		start := len(source.pending)
		source.pay(faulty, len(faulty.chains)-1)
		for index, recipient := range faulty.chains[1:] {
			source.pending[start+index].Recipient = recipient
		}
		c.scheduler.RunFor(faulty.batchGap)
	}
	require.Greater(t, faulty.countSuspecting(), c.committee.Record.FaultLimit())
}

func TestVotersSuspectALeaderThatServesABacklogSlowly(t *testing.T) {
	for name, injectFault := range map[string]func(*partition){
		"one share of the range every 4 s": func(faulty *partition) {
			faulty.changeSelection = func(s *stream.Selection) {
				if s.CutRange(0, minServedItems); faulty.nodes[0].tip.Header.Height%80 != 0 {
					s.CutRange(0, 0)
				}
			}
		},
		"one parked message in each batch": func(faulty *partition) {
			faulty.shouldPark, faulty.chooseTakes = func(*v4.Message) bool { return true }, takeLikeACorrectLeader(t, faulty.chains[0], 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			injectFault(c.partitions[1])
			c.partitions[0].pay(c.partitions[1], 10_000)
			c.scheduler.RunFor(6*time.Second + 3*batchInterval)
			require.Greater(t, c.partitions[1].countSuspecting(), c.committee.Record.FaultLimit())
		})
	}
}

func TestVotersDoNotSuspectACorrectLeader(t *testing.T) {
	for name, injectFault := range map[string]func(source, destination *partition){
		"lagging voter": func(source, destination *partition) {
			destination.nodes[3].delay = 7 * time.Second
			// Without acks, the voter's provider can still deliver what the voter has yet to consume.
			source.changeSelection = func(s *stream.Selection) { s.DropAck(destination.id) }
		},
		"inbox with more than a batch takes": func(source, destination *partition) {
			destination.shouldPark = func(*v4.Message) bool { return true }
			destination.chooseTakes = takeLikeACorrectLeader(t, destination.chains[0], minTakenMessages)
			source.pay(destination, 100*batchLimit)
		},
		"stopped recipient": func(_, destination *partition) {
			destination.shouldPark, destination.isStopped = func(*v4.Message) bool { return true }, true
		},
		"relay behind a backlog": func(source, destination *partition) {
			destination.shouldPark, destination.hasSubscribers = func(*v4.Message) bool { return true }, true
			destination.chooseTakes = takeLikeACorrectLeader(t, destination.chains[0], 0)
			destination.pay(source, 20_000)
			source.changeSelection = func(s *stream.Selection) { s.CutRange(destination.id, 50) }
		},
		"slow batches behind a backlog": func(source, destination *partition) {
			source.pay(destination, 20*batchLimit)
			destination.batchGap = 1400 * time.Millisecond
		},
		"no member has a message": func(source, destination *partition) {
			destination.isHalted = true
			source.scheduler.Schedule(time.Second, func() {
				for _, n := range source.nodes {
					n.rejoin(func(message v4.Message) bool {
						return message.Sequence != 500 || message.Recipient != destination.chains[0]
					})
				}
				destination.nodes[destination.leader].start()
				destination.isHalted = false
			})
		},
		"delivery is held": func(source, destination *partition) {
			destination.isHalted = true
			source.scheduler.Schedule(2*time.Second, func() {
				destination.isHalted = false
				source.shouldDrop = func(_, _ *testNode, _ []byte) bool { return true }
				destination.setLeader(2)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			injectFault(c.partitions[0], c.partitions[1])
			c.partitions[0].pay(c.partitions[1], 1000)
			c.runPayments(15*time.Second, func() {})
			require.Zero(t, c.partitions[1].countSuspecting())
		})
	}
}

func TestALeaderHasWorkForParkedMessagesOfRunningChains(t *testing.T) {
	c := newCluster(t, 1)
	destination := c.partitions[1]
	leader := destination.nodes[destination.leader].service
	destination.shouldPark, destination.isStopped = func(*v4.Message) bool { return true }, true
	c.partitions[0].pay(destination, 1)
	c.requireSettled(time.Second)
	require.False(t, leader.HasMessages())
	destination.isStopped = false
	require.True(t, c.scheduler.RunUntil(batchInterval, leader.HasMessages))
}

func (p *partition) listStreamRoom() []int {
	return p.nodes[p.leader].service.Select(0, 0, nil).(*stream.Selection).StreamRoom
}

func TestABacklogLeavesNoRoomUnlessItsDestinationHasStalled(t *testing.T) {
	c := newCluster(t, 1)
	source, destination := c.partitions[0], c.partitions[1]
	destination.isHalted = true
	source.sendPayroll(destination, 10*batchLimit)
	c.scheduler.RunFor(2 * batchInterval)
	require.Equal(t, []int{2 * batchLimit, -8 * batchLimit, 2 * batchLimit}, source.listStreamRoom())

	c.scheduler.RunFor(time.Second)
	require.Equal(t, batchLimit, source.listStreamRoom()[destination.id])

	source.sendPayroll(destination, 10*batchLimit)
	destination.isHalted = false
	c.scheduler.RunFor(3 * batchInterval)
	require.Negative(t, source.listStreamRoom()[destination.id])
	c.requireSettled(time.Second)
	require.Equal(t, 2*batchLimit, source.listStreamRoom()[destination.id])
}

func TestInputsWithSeveralMessagesGetAQuarterOfADrainingBacklog(t *testing.T) {
	const backlogCount, legCount = 60 * batchLimit, 64
	c := newCluster(t, 1)
	source, destination := c.partitions[0], c.partitions[1]
	destination.isHalted = true
	source.pay(destination, backlogCount)
	c.scheduler.RunFor(2 * time.Second)
	destination.isHalted = false
	c.scheduler.RunFor(3 * batchInterval)
	sentCount := 0
	source.changeSelection = func(s *stream.Selection) {
		for room := s.StreamRoom[destination.id]; room > 0; room -= legCount {
			source.sendPayroll(destination, legCount)
			sentCount += legCount
		}
	}
	c.scheduler.RunFor(40 * batchInterval)
	require.InDelta(t, len(destination.consumed[source.id])/acksPerCredit, sentCount, batchLimit)
}

func TestEveryNodeOfBothEndsFindsARollback(t *testing.T) {
	c := newCluster(t, 1)
	source, destination := c.partitions[0], c.partitions[1]
	source.pay(destination, 10)
	c.requireSettled(time.Second)
	for _, n := range source.nodes {
		n.streams = stream.NewSet(&c.committee.Network.Parameters, source.id)
		n.tip = &protocol.Certificate{Header: protocol.Header{Partition: source.id}}
		n.start()
	}
	source.sent[destination.id] = nil
	source.pay(destination, 30)
	c.scheduler.RunFor(1200 * time.Millisecond)
	for member := range memberCount {
		require.Equal(t, destination.id, source.nodes[member].service.Status().Mismatch.Peer)
		require.Equal(t, source.id, destination.nodes[member].service.Status().Mismatch.Peer)
		require.Nil(t, c.partitions[2].nodes[member].service.Status().Mismatch)
	}
	require.Len(t, destination.consumed[source.id], 10)

	n := destination.nodes[0]
	source.isHalted = true
	c.shouldDrop = func(_, _ *testNode, _ []byte) bool { return true }
	c.scheduler.RunFor(10 * time.Second)
	require.NotNil(t, n.service.Status().Mismatch, "silence ends no mismatch")
	now := protocol.NewTimestamp(c.scheduler.Now())
	n.verifier.AcceptResumeStatement(&protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Partition: source.id}}, NotBefore: now, NotAfter: now})
	require.Nil(t, n.service.Status().Mismatch)
}

func TestMalformedAndUnsolicitedPayloadsHaveNoEffect(t *testing.T) {
	c := newCluster(t, 1)
	c.scheduler.RunFor(time.Second)
	voter, outsider := c.partitions[1].nodes[0], c.getKey(3)
	payloadCount := c.payloadCount
	for _, payload := range [][]byte{
		nil, {0}, {byte(kindRequest)}, {byte(kindDelivery), 1}, {byte(kindRelayedDelivery), 1}, {byte(kindComplaint), partitionCount},
		{byte(kindRepair)}, (&request{partition: partitionCount}).AppendTo([]byte{byte(kindRequest)}), make([]byte, maxPayloadBytes+1),
	} {
		require.Error(t, voter.service.HandleMessage(outsider, payload))
	}
	poll := (&request{isPoll: true}).AppendTo([]byte{byte(kindRequest)})
	require.NoError(t, voter.service.HandleMessage(outsider, poll))
	require.Equal(t, payloadCount, c.payloadCount)
	for range 10 * maxRelayedPerTick {
		require.NoError(t, voter.service.HandleMessage(c.getKey(voter.leader), poll))
	}
	require.Equal(t, payloadCount+maxRelayedPerTick, c.payloadCount)
}

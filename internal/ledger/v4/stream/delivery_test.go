package stream

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// Deliveries are late, repeated and reordered, ranges are cut, leaders change and nodes restart.
func TestEveryMessageArrivesOnceAndInOrder(t *testing.T) {
	for seed := range uint64(8) {
		random, n := rand.New(rand.NewPCG(seed, 5)), newNetwork(t, 3)
		var deliveries [3][]*Delivery
		for range 400 {
			index := random.IntN(3)
			current, other := n.nodes[index], n.nodes[random.IntN(3)]
			switch step := random.IntN(20); {
			case step < 6:
				request := current.receiver.BuildRequest(other.set.partition)
				request.Start -= min(request.Start, random.Uint64N(8)*random.Uint64N(2))
				request.MaxBytes >>= random.IntN(20)
				deliveries[index] = append(deliveries[index], other.provide(current, request))
			case step < 14 && len(deliveries[index]) > 0:
				delivery := deliveries[index][len(deliveries[index])-1-random.IntN(1+random.IntN(len(deliveries[index])))*random.IntN(2)]
				_, err := current.receiver.AddDelivery(delivery, current.getPosition())
				require.NoError(t, err)
			case step == 14:
				n.nodes[index] = current.restore(keepAll)
			default:
				proposeRandomBatch(random, current)
			}
		}
		for range 3 {
			for _, current := range n.nodes {
				for _, other := range n.nodes {
					current.consume(other, 1<<20)
				}
			}
		}
		for index, current := range n.nodes {
			for otherIndex, other := range n.nodes {
				require.NotEmpty(t, current.sent[otherIndex])
				require.Equal(t, current.sent[otherIndex], other.consumed[index])
				require.Equal(t, current.set.States()[otherIndex].Sent, current.set.States()[otherIndex].Acked)
				require.True(t, current.peers[otherIndex].Congestion.Equal(&other.congestion))
				require.False(t, other.set.HasNews(&other.tip.Header, current.set.partition, new(current.receiver.BuildRequest(other.set.partition))))
			}
			require.Zero(t, current.selectInputs(10).CountItems())
		}
	}
}

func proposeRandomBatch(random *rand.Rand, current *node) {
	leader := current
	if random.IntN(4) == 0 {
		leader = current.restore(keepAll)
		require.NoError(current.t, leader.receive(current.nodes[random.IntN(3)]))
	}
	selection := leader.selectInputs(random.IntN(60))
	for range random.IntN(3) {
		selection.CutRange(protocol.PartitionID(random.IntN(3)), random.Uint64N(10))
	}
	selection.DropAck(protocol.PartitionID(random.IntN(9)))
	if random.IntN(5) == 0 {
		current.congestion = v4.Congestion{Recipients: current.chains[:random.IntN(3)]}
	}
	var messages []v4.Message
	for range random.IntN(40) {
		messages = append(messages, drawMessage(random, current.chains))
	}
	current.commit(selection, messages)
}

func TestSelectGivesEachSourceAnEqualShare(t *testing.T) {
	n := newNetwork(t, 4)
	destination := n.nodes[0]
	for index, count := range []int{5000, 10, 0, 5000} {
		n.nodes[index].pay(destination, count)
		require.NoError(t, destination.receive(n.nodes[index]))
	}
	countArrivals := func(maxMessages int) (counts [4]int) {
		selection := destination.selectInputs(maxMessages)
		for _, arrival := range selection.Arrivals {
			counts[arrival.Partition] = len(arrival.Messages)
		}
		destination.commit(selection, nil)
		return counts
	}
	var served [4]bool
	for range 4 {
		counts := countArrivals(1)
		served[slices.Index(counts[:], 1)] = true
	}
	require.Equal(t, [4]bool{true, true, false, true}, served)
	counts := countArrivals(1000)
	require.Equal(t, 1000, counts[0]+counts[1]+counts[3])
	require.InDelta(t, counts[0], counts[3], 1)
	require.Len(t, destination.consumed[1], 10)
}

func TestAReceiverHoldsOneWindowOfEachSource(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 100_000)
	for range 10 {
		request := destination.receiver.BuildRequest(0)
		request.MaxBytes = 1 << 30 // A faulty provider ignores the request's limit.
		_, err := destination.receiver.AddDelivery(source.provide(destination, request), destination.getPosition())
		require.NoError(t, err)
	}
	require.LessOrEqual(t, len(destination.receiver.buffers[0].messages.data), WindowBytes+MaxRangeBytes)
	require.False(t, source.set.HasNews(&source.tip.Header, 1, new(destination.receiver.BuildRequest(0))))
	selection := destination.selectInputs(30_000)
	require.Less(t, len(selection.EncodeEvidence(0)), 1500)
	destination.commit(selection, nil)
	require.True(t, source.set.HasNews(&source.tip.Header, 1, new(destination.receiver.BuildRequest(0))))
}

// newExchange returns two partitions. The second has received a range that is cut, an ack and a congested chain.
func newExchange(t testing.TB) (first, second *node) {
	n := newNetwork(t, 2)
	first, second = n.nodes[0], n.nodes[1]
	first.pay(second, 3)
	second.consume(first, 3)
	second.pay(first, 11)
	first.congestion.Recipients = first.chains[:1]
	first.consume(second, 5)
	first.pay(second, 10)
	require.NoError(t, second.receive(first))
	return first, second
}

func requireInvalidProof(t *testing.T, err error, context ...any) {
	t.Helper()
	require.ErrorIs(t, err, ErrInvalidProof, context...)
	_, isMismatch := errors.AsType[*MismatchError](err)
	require.False(t, isMismatch, context...)
}

func TestEveryByteOfADeliveryIsVerified(t *testing.T) {
	first, second := newExchange(t)
	encoded := codec.Encode(first.provide(second, Request{Start: 3, MaxBytes: 100}))
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		if delivery, err := codec.Decode[Delivery](changed); err == nil {
			_, err = NewReceiver(second.set, second.verifier).AddDelivery(delivery, second.getPosition())
			requireInvalidProof(t, err, "byte %d", index)
		}
	}
}

func TestEveryByteOfEvidenceIsVerified(t *testing.T) {
	first, second := newExchange(t)
	selection := second.selectInputs(4)
	require.Equal(t, 5, selection.CountItems())
	encoded := selection.EncodeEvidence(1)
	second.execute(selection)
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		_, err := second.update.VerifyEvidence(second.committee.NewVerifier(t), &second.tip.Header, second.describeNext(), changed)
		requireInvalidProof(t, err, "byte %d", index)
	}

	second.verifier = second.committee.NewVerifier(t)
	missing, err := second.vote(selection, selection.EncodeEvidence(0))
	require.NoError(t, err)
	require.Equal(t, []protocol.Hash{first.tip.Header.ComputeHash()}, missing)
	require.Equal(t, first.tip, selection.FindCertificate(missing[0]))
	missing, err = second.vote(selection, encoded)
	require.NoError(t, err)
	require.Empty(t, missing)
}

func TestEvidenceProvesOnlyItsOwnInputs(t *testing.T) {
	_, second := newExchange(t)
	evidence := second.selectInputs(4).EncodeEvidence(1)
	for name, change := range map[string]func(*Selection){
		"other amount":     func(s *Selection) { s.Arrivals[0].Messages[3].Amount++ },
		"shorter range":    func(s *Selection) { s.CutRange(0, 3) },
		"no range":         func(s *Selection) { s.CutRange(0, 0) },
		"no input":         func(s *Selection) { *s = Selection{} },
		"other ack height": func(s *Selection) { s.Acks[0].Height++ },
		"other ack bytes":  func(s *Selection) { s.Acks[0].Bytes++ },
		"other ack peak":   func(s *Selection) { s.Acks[0].Peaks[0][0]++ },
		"other congestion": func(s *Selection) { s.Acks[0].Congestion = v4.Congestion{} },
		"ack of more":      func(s *Selection) { s.Acks[0].Length, s.Acks[0].Peaks = 6, s.Acks[0].Peaks[:2] },
		"unproven partition": func(s *Selection) {
			s.Acks = append(s.Acks, v4.Ack{Partition: 1, Height: 9})
		},
	} {
		selection := second.selectInputs(4)
		change(selection)
		_, err := second.vote(selection, evidence)
		requireInvalidProof(t, err, name)
	}
}

func TestAProofForAnotherDestinationIsInvalid(t *testing.T) {
	n := newNetwork(t, 3)
	n.nodes[0].pay(n.nodes[1], 5)
	_, err := n.nodes[2].receiver.AddDelivery(n.nodes[0].provide(n.nodes[1], Request{MaxBytes: 1000}), n.nodes[2].getPosition())
	requireInvalidProof(t, err)
}

func TestASourceMustPrecedeItsBatch(t *testing.T) {
	first, second := newExchange(t)
	selection := second.selectInputs(4)
	require.Equal(t, first.tip.Header.Timestamp, selection.MinimumTimestamp())
	second.execute(selection)
	position := second.getPosition()
	position.Next.Timestamp = selection.MinimumTimestamp() - 1
	require.Zero(t, second.receiver.Select(4, position).CountItems())
	_, err := second.update.VerifyEvidence(second.verifier, position.Tip, position.Next, selection.EncodeEvidence(1))
	requireInvalidProof(t, err)
}

func TestADiscardedBatchProvesNothing(t *testing.T) {
	first, second := newExchange(t)
	selection := second.selectInputs(4)
	first.verifier.AcceptResumeStatement(&protocol.ResumeStatement{
		Batches: []protocol.KnownBatch{{Partition: 0, Height: first.tip.Header.Height - 1}}, NotBefore: first.now + 1,
	})
	_, err := second.vote(selection, selection.EncodeEvidence(0))
	require.ErrorIs(t, err, protocol.ErrDiscardedBatch)
	require.ErrorIs(t, second.receive(first), protocol.ErrDiscardedBatch)
	require.Zero(t, second.selectInputs(4).CountItems())
}

// A retired quorum certifies an extension of the consumed prefix, which would create money and block the real stream.
func TestRetiredKeysProveNothing(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 10)
	destination.consume(source, 10)
	forger := source.restore(keepAll)
	forger.pay(destination, 5)
	require.NoError(t, destination.receive(forger))
	forged := destination.selectInputs(5)
	source.pay(destination, 3)

	next, change := n.committee.ProposeSuccessor()
	require.NoError(t, n.verifier.AddEpochChange(n.committee.CertifyChange(change, protocol.ResultApplied)))
	n.committee, n.epochStart = next, n.now
	_, err := destination.vote(forged, forged.EncodeEvidence(1))
	require.NoError(t, err, "the previous epoch has a grace period")
	n.now = n.now.Add(next.Network.EpochGrace)
	_, err = destination.vote(forged, forged.EncodeEvidence(1))
	requireInvalidProof(t, err)
	requireInvalidProof(t, destination.receive(forger))
	require.Zero(t, destination.selectInputs(5).CountItems())

	// A current certificate proves the messages that were sent in the retired epoch.
	source.pay(destination, 0)
	for range 2 {
		destination.consume(source, 10)
	}
	require.Equal(t, source.sent[1], destination.consumed[0])
}

func requireMismatch(t *testing.T, err error, source, destination *node) {
	t.Helper()
	var mismatch *MismatchError
	require.ErrorAs(t, err, &mismatch)
	require.NotErrorIs(t, err, ErrInvalidProof)
	require.Equal(t, [2]protocol.PartitionID{source.set.partition, destination.set.partition}, [2]protocol.PartitionID{mismatch.Source, mismatch.Destination})
}

// The destination has consumed 100 messages. The source returns to 90, and sends more.
func TestBothEndsFindTheRollbackOfASource(t *testing.T) {
	for _, newCount := range []int{0, 10, 30} {
		n := newNetwork(t, 2)
		source, destination := n.nodes[0], n.nodes[1]
		source.pay(destination, 90)
		rolledBack := source.restore(keepAll)
		source.pay(destination, 10)
		destination.consume(source, 100)
		require.NoError(t, source.receive(destination))
		ack := source.selectInputs(0)

		require.NoError(t, rolledBack.receive(destination), "a node that only lags")
		require.NoError(t, destination.receive(rolledBack), "a provider that only lags")
		rolledBack.pay(destination, newCount)
		require.Zero(t, rolledBack.selectInputs(0).CountItems())
		requireMismatch(t, rolledBack.receive(destination), source, destination)
		requireMismatch(t, destination.receive(rolledBack), source, destination)
		if newCount < 30 {
			rolledBack.update.Reset(rolledBack.set)
			require.ErrorIs(t, rolledBack.update.ApplyAck(&ack.Acks[0]), ErrInvalidInput)
			continue
		}
		_, err := rolledBack.vote(ack, ack.EncodeEvidence(1))
		requireMismatch(t, err, source, destination)
		withGap := rolledBack.restore(func(*v4.Message) bool { return false })
		_, err = withGap.vote(ack, ack.EncodeEvidence(1))
		requireInvalidProof(t, err, "a voter with a gap")
		n.verifier = n.committee.NewVerifier(t)
		_, err = rolledBack.vote(ack, ack.EncodeEvidence(0))
		requireInvalidProof(t, err, "a header that is not known to be certified")
	}
}

func TestBothEndsFindTheRollbackOfADestination(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 100)
	destination.consume(source, 90)
	rolledBack := destination.restore(keepAll)
	destination.consume(source, 10)
	source.consume(destination, 0)
	require.NoError(t, rolledBack.receive(source), "a node that only lags")
	require.NoError(t, source.receive(rolledBack), "a provider that only lags")
	rolledBack.pay(source, 0)
	requireMismatch(t, rolledBack.receive(source), source, destination)
	requireMismatch(t, source.receive(rolledBack), source, destination)
}

func TestALagWithinOneMillisecondIsNoMismatch(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 90)
	lagging := source.restore(keepAll)
	n.now--
	source.pay(destination, 10)
	n.now--
	destination.consume(source, 100)
	require.Equal(t, lagging.tip.Header.Timestamp, destination.tip.Header.Timestamp)
	require.NoError(t, lagging.receive(destination))
	require.NoError(t, destination.receive(lagging))
}

// The source is rolled back before the destination has consumed what it has received, so no prefixes conflict.
func TestAReceiverNeverJoinsTwoHistoriesOfASource(t *testing.T) {
	for _, isConsumedFirst := range []bool{false, true} {
		n := newNetwork(t, 2)
		lost, destination := n.nodes[0], n.nodes[1]
		source, otherLeader := lost.restore(keepAll), destination.restore(keepAll)
		lost.pay(destination, 10)
		require.NoError(t, destination.receive(lost))
		source.pay(destination, 20)
		if isConsumedFirst {
			require.NoError(t, otherLeader.receive(source))
			destination.commit(otherLeader.selectInputs(4), nil)
			require.Zero(t, destination.selectInputs(20).CountItems())
		}
		destination.consume(source, 20)
		destination.consume(source, 20)
		require.Equal(t, source.sent[1], destination.consumed[0])
	}
}

func TestAHeaderOfAnEarlierVersionProvesNothing(t *testing.T) {
	first, second := newExchange(t)
	header := first.tip.Header
	header.ProtocolVersion, header.CongestionHash = protocol.Version3, v4.Hash{}
	first.tip, first.congestion = first.committee.CertifyHeader(header, protocol.PhaseCommit), v4.Congestion{}
	requireInvalidProof(t, second.receive(first))
}

func FuzzDelivery(f *testing.F) {
	first, second := newExchange(f)
	protocoltest.FuzzDecoder(f, first.provide(second, Request{Start: 3, MaxBytes: 100}))
}

// A faulty leader dates each batch of the source as late as its voters accept, which is beyond what this leader may propose.
func TestHeadersFromTheFutureDoNotStarveAReceiver(t *testing.T) {
	const lead = 5
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	selectedCount := 0
	for range 2 * lead {
		source.pay(destination, 1)
		position := destination.getPosition()
		position.Next.Timestamp -= lead
		_, err := destination.receiver.AddDelivery(source.provide(destination, destination.receiver.BuildRequest(0)), position)
		require.NoError(t, err)
		selectedCount = destination.receiver.Select(100, position).CountItems()
	}
	require.Positive(t, selectedCount)
}

func TestHeaderInDoubtNeedsARetentionNoticeOfTheLatestColdStart(t *testing.T) {
	n := newNetwork(t, 2)
	source, destination := n.nodes[0], n.nodes[1]
	source.pay(destination, 5)
	require.NoError(t, destination.receive(source))
	selection := destination.selectInputs(100)
	evidence, headerHash := selection.EncodeEvidence(1), source.tip.Header.ComputeHash()
	listMissing := func(filter recovery.HeaderFilter) []protocol.Hash {
		destination.receiver.SetHeaderFilter(0, filter)
		missing, err := destination.vote(selection, evidence)
		require.NoError(t, err)
		return missing
	}
	first, second := recovery.HeaderFilter{DoubtEnd: n.now + 1, ColdStart: 1}, recovery.HeaderFilter{DoubtEnd: n.now + 1, ColdStart: 2}

	require.Equal(t, []protocol.Hash{recovery.ComputeRetentionNotice(headerHash, 1)}, listMissing(first))
	require.Zero(t, destination.selectInputs(100).CountItems())
	destination.verifier.MarkCertified(recovery.ComputeRetentionNotice(headerHash, 1))
	require.Empty(t, listMissing(first))
	require.Equal(t, []protocol.Hash{recovery.ComputeRetentionNotice(headerHash, 2)}, listMissing(second))
	second.TipHash = headerHash
	require.Empty(t, listMissing(second))
	require.Empty(t, listMissing(recovery.HeaderFilter{DoubtEnd: source.tip.Header.Timestamp, ColdStart: 2}))
}

func TestNoLeaderCanUseAHeaderThatItsColdSourceHasLost(t *testing.T) {
	n := newNetwork(t, 2)
	lost, destination := n.nodes[0], n.nodes[1]
	lost.pay(destination, 3)
	source := lost.restore(keepAll)
	lost.pay(destination, 5)
	require.NoError(t, destination.receive(lost))
	withheld := destination.selectInputs(100)
	evidence := withheld.EncodeEvidence(0)
	_, err := destination.vote(withheld, evidence)
	require.NoError(t, err)

	destination.receiver.SetHeaderFilter(0, recovery.HeaderFilter{NotBefore: n.now + 1, TipHash: source.tip.Header.ComputeHash()})

	_, err = destination.vote(withheld, evidence)
	require.ErrorContains(t, err, "may have lost it")
	require.Zero(t, destination.selectInputs(100).CountItems())
	require.ErrorIs(t, destination.receive(lost), ErrInvalidProof)
	destination.consume(source, 100)
	source.pay(destination, 1)
	destination.consume(source, 100)
	require.Equal(t, source.sent[1], destination.consumed[0])
}

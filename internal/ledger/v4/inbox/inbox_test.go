package inbox

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var errUnreadable = errors.New("page is unreadable")

// fixture is an inbox with a store that keeps only the pages of the latest save.
type fixture struct {
	t          testing.TB
	parameters *protocol.Parameters
	inbox      *Inbox
	update     Update
	time       protocol.Timestamp
	lengths    [3]protocol.Sequence
	pages      map[merkle.Hash][]byte
	saved      merkle.Map
	readCount  int
	isFailing  bool
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, parameters: &protocol.Parameters{PartitionCount: 3}, pages: map[merkle.Hash][]byte{}}
	f.reopen()
	return f
}

func (f *fixture) ReadPage(ref merkle.Ref) ([]byte, error) {
	f.readCount++
	if data, found := f.pages[ref.Hash]; found && !f.isFailing {
		return data, nil
	}
	return nil, errUnreadable
}

func (f *fixture) save() {
	added, removed, err := merkle.Diff(f.saved, f.inbox.Map())
	require.NoError(f.t, err)
	for _, ref := range removed {
		delete(f.pages, ref.Hash)
	}
	for _, page := range added {
		f.pages[page.Ref.Hash] = page.Data
	}
	f.inbox.Release(f.inbox.Map())
	f.saved = f.inbox.Map()
}

func (f *fixture) reopen() {
	var err error
	f.inbox, err = Open(f.parameters, f.saved.Root(), f)
	require.NoError(f.t, err)
}

// newCredit returns the next message of the stream from the partition of sender.
func (f *fixture) newCredit(sender, recipient protocol.ChainID) v4.Message {
	length := &f.lengths[f.parameters.PartitionOf(sender)]
	*length++
	return v4.Message{BlockHeight: 1, Message: protocol.Message{
		Kind: protocol.MessageCredit, Sender: sender, Payer: sender, Recipient: recipient, Sequence: *length, Amount: 7,
	}}
}

// commit runs one batch, and returns its congested recipients.
func (f *fixture) commit(taken, parked []v4.Message) []protocol.ChainID {
	f.time++
	f.update.Reset(f.inbox, f.time)
	for index := range taken {
		if err := f.update.Take(&taken[index]); err != nil {
			f.t.Fatal(err)
		}
	}
	for index := range parked {
		f.update.Park(&parked[index])
	}
	_, congested, err := f.update.Finish()
	if err != nil {
		f.t.Fatal(err)
	}
	f.inbox.Commit(&f.update)
	return congested
}

func (f *fixture) makeCredits(sender, recipient protocol.ChainID, count int) (messages []v4.Message) {
	for range count {
		messages = append(messages, f.newCredit(sender, recipient))
	}
	return messages
}

func (f *fixture) listNext(recipient protocol.ChainID, maxCount int) []v4.Message {
	messages, err := f.inbox.AppendNext(nil, recipient, maxCount)
	require.NoError(f.t, err)
	return messages
}

// model holds the parked messages in the order of their arrival.
type model struct {
	entries     []Entry
	nextSenders map[protocol.ChainID]protocol.ChainID
}

func (m *model) findHead(recipient, sender protocol.ChainID) int {
	return slices.IndexFunc(m.entries, func(entry Entry) bool { return entry.Recipient == recipient && entry.Sender == sender })
}

func (m *model) listEntries(recipient protocol.ChainID) []Entry {
	return slices.DeleteFunc(slices.Clone(m.entries), func(entry Entry) bool { return entry.Recipient != recipient })
}

func (m *model) listRotation(recipient protocol.ChainID) (messages []v4.Message) {
	depths, counts := map[[2]uint64]int{}, map[protocol.ChainID]int{}
	identify := func(message v4.Message) [2]uint64 { return [2]uint64{uint64(message.Sender), uint64(message.Sequence)} }
	for _, entry := range m.listEntries(recipient) {
		depths[identify(entry.Message)] = counts[entry.Sender]
		counts[entry.Sender]++
		messages = append(messages, entry.Message)
	}
	start := m.nextSenders[recipient]
	slices.SortFunc(messages, func(a, b v4.Message) int {
		return cmp.Or(depths[identify(a)]-depths[identify(b)], cmp.Compare(a.Sender-start, b.Sender-start))
	})
	return messages
}

func (m *model) computeRoot(t *testing.T) merkle.Ref {
	var edits merkle.Batch
	for _, entry := range m.entries {
		key := queueID{entry.Recipient, entry.Sender}.encodeKey(entry.Sequence)
		edits.Set(key[:], entry.AppendContent(codec.AppendInt64(nil, entry.ParkTime)))
	}
	messages, err := merkle.OpenMap(Layout, merkle.Ref{}, nil).Apply(&edits)
	require.NoError(t, err)
	return messages.Root()
}

var testChains = []protocol.ChainID{0, 1, 2, 3, 256, 1 << 40, math.MaxUint64 - 1, math.MaxUint64}

// executeRandomBatch returns the model after a random update of f.inbox.
func (m *model) executeRandomBatch(t *testing.T, random *rand.Rand, f *fixture, update *Update) *model {
	next := &model{slices.Clone(m.entries), maps.Clone(m.nextSenders)}
	drawChain := func() protocol.ChainID { return testChains[random.IntN(1+random.IntN(len(testChains)))] }
	update.Reset(f.inbox, f.time)
	for range random.IntN(1 << random.IntN(11)) {
		recipient, sender := drawChain(), drawChain()
		head := next.findHead(recipient, sender)
		isEmpty, err := update.IsQueueEmpty(recipient, sender)
		require.NoError(t, err)
		require.Equal(t, head < 0, isEmpty)
		if !isEmpty {
			require.NoError(t, update.Take(&next.entries[head].Message))
			next.entries, next.nextSenders[recipient] = slices.Delete(next.entries, head, head+1), sender+1
		}
	}
	for range random.IntN(1 << random.IntN(10)) {
		message := f.newCredit(drawChain(), drawChain())
		if random.IntN(10) == 0 {
			message.Data = make([]byte, 1+random.IntN(protocol.MaxEventBytes))
		}
		update.Park(&message)
		next.entries = append(next.entries, Entry{message, f.time})
	}
	maps.DeleteFunc(next.nextSenders, func(recipient, _ protocol.ChainID) bool { return len(next.listEntries(recipient)) == 0 })
	root, _, err := update.Finish()
	require.NoError(t, err)
	require.Equal(t, next.computeRoot(t), root)
	return next
}

func (m *model) requireQueries(t *testing.T, random *rand.Rand, f *fixture) {
	var expected []Recipient
	skipped := testChains[random.IntN(len(testChains))]
	for _, recipient := range testChains {
		entries, maxCount := m.listEntries(recipient), random.IntN(1<<random.IntN(10))
		require.EqualValues(t, len(entries), f.inbox.CountMessages(recipient))
		rotation := m.listRotation(recipient)[:min(maxCount, len(entries))]
		require.True(t, slices.EqualFunc(rotation, f.listNext(recipient, maxCount), func(a, b v4.Message) bool { return a.Equal(&b) }))
		if len(entries) == 0 || recipient == skipped {
			continue
		}
		oldest := slices.MinFunc(entries, func(a, b Entry) int {
			return cmp.Or(cmp.Compare(a.ParkTime, b.ParkTime), cmp.Compare(a.Sender, b.Sender))
		})
		require.Contains(t, f.inbox.ListWaitingSince(oldest.ParkTime), recipient)
		expected = append(expected, Recipient{recipient, uint64(len(entries)), oldest.ParkTime})
		if random.IntN(2) == 0 {
			entry, found, err := f.inbox.FindOldest(recipient, nil)
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, oldest, entry)
		}
	}
	slices.SortStableFunc(expected, func(a, b Recipient) int { return cmp.Compare(a.OldestTime, b.OldestTime) })
	listed, err := f.inbox.ListRecipients(func(id protocol.ChainID) bool { return id == skipped })
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, listed), "recipients are %v, expected %v", listed, expected)
	for range 50 {
		source := protocol.PartitionID(random.IntN(3))
		first, count := protocol.Sequence(random.Uint64N(uint64(f.lengths[source])+9)), random.Uint64()>>min(random.IntN(1000), 55+random.IntN(10))
		require.Equal(t, slices.ContainsFunc(m.entries, func(entry Entry) bool {
			return f.parameters.PartitionOf(entry.Sender) == source && entry.Sequence >= first && uint64(entry.Sequence-first) < count
		}), f.inbox.HasParked(source, first, count), "%d messages from %d", count, first)
	}
}

func TestCompetingUpdatesMatchTheModel(t *testing.T) {
	for seed := range uint64(10) {
		random, f := rand.New(rand.NewPCG(seed, 4)), newFixture(t)
		committed := &model{nextSenders: map[protocol.ChainID]protocol.ChainID{}}
		var updates [2]Update
		for range 40 {
			f.time += protocol.Timestamp(random.IntN(2))
			models := [2]*model{committed.executeRandomBatch(t, random, f, &updates[0]), committed.executeRandomBatch(t, random, f, &updates[1])}
			if random.IntN(4) == 0 {
				f.save()
			}
			if random.IntN(2) == 0 {
				committed.requireQueries(t, random, f)
			}
			winner := random.IntN(2)
			f.inbox.Commit(&updates[winner])
			committed = models[winner]
			if random.IntN(10) == 0 {
				f.save()
				f.reopen()
				clear(committed.nextSenders)
			}
		}
	}
}

func TestTakeAcceptsOnlyTheHeadOfAQueue(t *testing.T) {
	f := newFixture(t)
	messages := f.makeCredits(1, 2, 2)
	f.commit(nil, messages)
	changed, unparked := messages[0], f.newCredit(3, 2)
	changed.Amount++
	f.update.Reset(f.inbox, f.time)
	f.update.Park(&unparked)
	for _, invalid := range []v4.Message{messages[1], changed, unparked, {}} {
		require.ErrorIs(t, f.update.Take(&invalid), ErrNotHead)
	}
	require.NoError(t, f.update.Take(&messages[0]))
	require.ErrorIs(t, f.update.Take(&messages[0]), ErrNotHead)
	require.NoError(t, f.update.Take(&messages[1]))
	require.ErrorIs(t, f.update.Take(&messages[1]), ErrNotHead)
}

func TestAnUnreadablePageIsNeitherAnEmptyQueueNorAnInvalidBatch(t *testing.T) {
	f := newFixture(t)
	messages := f.makeCredits(1, 2, 1000)
	f.commit(nil, messages)
	f.save()
	f.isFailing = true
	f.update.Reset(f.inbox, f.time)
	isEmpty, err := f.update.IsQueueEmpty(2, 1)
	require.False(t, isEmpty)
	require.ErrorIs(t, err, errUnreadable)
	require.NotErrorIs(t, f.update.Take(&messages[0]), ErrNotHead)
	f.update.Park(new(f.newCredit(1, 2)))
	_, _, err = f.update.Finish()
	require.ErrorIs(t, err, errUnreadable)
	require.Panics(t, func() { _, _, _ = f.update.Finish() })
	_, err = f.inbox.AppendNext(nil, 2, 5)
	require.ErrorIs(t, err, errUnreadable)
	_, err = Open(f.parameters, f.saved.Root(), f)
	require.ErrorIs(t, err, errUnreadable)
	f.isFailing = false
	f.commit(messages, nil)
	require.Zero(t, f.inbox.Map().Root())
}

// Parking acknowledges a message, so only the list of congested recipients bounds the inbox of a stopped chain.
func TestAStoppedRecipientBecomesCongestedAndPagesToDisk(t *testing.T) {
	f := newFixture(t)
	first, second := f.makeCredits(1, 9, v4.CongestionThreshold), f.makeCredits(1, 4, v4.CongestionThreshold+1)
	require.Empty(t, f.commit(nil, first[:v4.CongestionThreshold-1]))
	earlier := f.commit(nil, first[v4.CongestionThreshold-1:])
	require.Equal(t, []protocol.ChainID{4, 9}, f.commit(nil, second))
	require.Equal(t, []protocol.ChainID{9}, earlier)

	f.save()
	require.Less(t, f.inbox.Map().ResidentBytes(), 1024)
	f.reopen()
	require.Less(t, f.inbox.Map().ResidentBytes(), 1024)
	require.Equal(t, []protocol.ChainID{4, 9}, f.inbox.ListCongested())
	readCount := f.readCount
	require.Equal(t, []protocol.ChainID{4, 9}, f.commit(nil, nil))
	isEmpty, err := f.resetUpdate().IsQueueEmpty(5, 1)
	require.True(t, isEmpty && err == nil)
	require.Equal(t, readCount, f.readCount, "other chains read no page")

	require.Equal(t, []protocol.ChainID{4}, f.commit([]v4.Message{first[0], second[0]}, nil))
	require.Equal(t, []protocol.ChainID{4}, f.commit(second[1:2], f.makeCredits(2, 4, 1)))
	require.Empty(t, f.commit(second[2:3], nil))
}

func (f *fixture) resetUpdate() *Update {
	f.update.Reset(f.inbox, f.time)
	return &f.update
}

func TestAPayrollDoesNotDelayTheOtherPayersOfARelay(t *testing.T) {
	const employer, relay, messagesPerBlock = 50, 7, 16
	f := newFixture(t)
	payroll := f.makeCredits(employer, relay, protocol.MaxLegs)
	f.commit(nil, payroll)
	f.save()
	for payer := protocol.ChainID(0); payer < 100; payer += 7 {
		payment := f.newCredit(payer, relay)
		f.commit(nil, []v4.Message{payment})
		next := f.listNext(relay, messagesPerBlock)
		require.Contains(t, next[:2], payment)
		f.commit(next, nil)
		legs := slices.DeleteFunc(next, func(message v4.Message) bool { return message.Sender != employer })
		require.Equal(t, payroll[:messagesPerBlock-1], legs)
		payroll = payroll[len(legs):]
	}
}

func TestRotationReachesEverySenderWithOneMessagePerBlock(t *testing.T) {
	f := newFixture(t)
	f.commit(nil, slices.Concat(f.makeCredits(1, 7, 100), f.makeCredits(2, 7, 100), f.makeCredits(3, 7, 100)))
	var senders []protocol.ChainID
	for range 6 {
		next := f.listNext(7, 1)
		f.commit(next, nil)
		senders = append(senders, next[0].Sender)
	}
	require.Equal(t, []protocol.ChainID{1, 2, 3, 1, 2, 3}, senders)
}

func TestRootMatchesItsTestVector(t *testing.T) {
	f := newFixture(t)
	f.commit(nil, slices.Concat(f.makeCredits(1, 7, 200), f.makeCredits(300, 1<<40, 3)))
	require.Equal(t, "2f9309fc891d236d451c7742338877b662ac33f2e1657bd2f173078ddc128c31", f.inbox.Map().Root().Hash.String())
}

package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// draftFixture is a committee of 16 whose leader is about to propose. Nothing is delivered unless a test does so.
type draftFixture struct {
	t                       *testing.T
	leader, forwarder, leaf *Machine
	height                  protocol.BatchHeight
	now                     time.Time
	// first is the payload of a first part, which forwarder passes on to leaf.
	first []byte
}

func newDraftFixture(t *testing.T) *draftFixture {
	t.Parallel()
	c := launchCluster(t, 1, 16, 0)
	require.True(t, c.runUntil(time.Minute, func() bool {
		leader := c.findLeader()
		if leader == nil || slices.ContainsFunc(c.nodes, func(n *node) bool { return n.machine.position != leader.machine.position }) {
			return false
		}
		_, canPropose := leader.machine.CanPropose()
		return canPropose && leader.machine.CanSendDraft()
	}))
	leader := c.findLeader()
	f := &draftFixture{t: t, leader: leader.machine, height: leader.machine.position.Height, now: leader.getTime()}
	findMachine := func(key protocol.PublicKey) *Machine {
		return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.machine.key == key })].machine
	}
	require.True(t, f.leader.SendDraftPart(f.now, f.height, 0, []byte("first"), false))
	sent := f.leader.TakeOutput().ImmediateMessages
	require.Len(t, sent, 4, "one copy for each forwarder")
	f.forwarder, f.first = findMachine(sent[0].To[0]), sent[0].Payload
	forwarded := f.deliverPayload(f.leader, f.forwarder, f.first).ImmediateMessages
	require.Equal(t, f.first, forwarded[0].Payload)
	f.leaf = findMachine(forwarded[0].To[0])
	return f
}

func (f *draftFixture) deliverPayload(from, to *Machine, payload []byte) Output {
	require.NoError(f.t, to.HandleMessage(f.now, from.key, payload))
	return to.TakeOutput()
}

func (f *draftFixture) deliverFromLeader(sent message) Output {
	return f.deliverPayload(f.leader, f.leaf, encodeMessage(sent))
}

func TestDraftIsCompleteOnceEveryPartHasArrivedInAnyOrder(t *testing.T) {
	f := newDraftFixture(t)

	last := f.deliverFromLeader(&draftMessage{height: f.height, index: 1, isLast: true}).DraftParts
	first := f.deliverPayload(f.forwarder, f.leaf, f.first).DraftParts

	require.False(t, last[0].IsComplete)
	require.True(t, first[0].IsComplete)
	require.Equal(t, f.leader.key, first[0].Sender)
	require.Equal(t, "first", string(first[0].Content))
	require.Empty(t, f.deliverPayload(f.forwarder, f.leaf, f.first).DraftParts)
	require.Empty(t, f.deliverPayload(f.leader, f.forwarder, f.first).ImmediateMessages, "a part is forwarded once")
}

func TestForwarderCannotAlterOrDisplaceADraft(t *testing.T) {
	f := newDraftFixture(t)
	altered := slices.Clone(f.first)
	altered[len(altered)-len(protocol.Signature{})-1]++

	require.Empty(t, f.deliverPayload(f.forwarder, f.leaf, altered).DraftParts)

	require.Empty(t, f.deliverPayload(f.forwarder, f.leaf, f.first).DraftParts, "a member causes one failed check per height")
	require.Len(t, f.deliverPayload(f.leader, f.leaf, f.first).DraftParts, 1)
}

func TestLeaderCannotMakeAVoterKeepUnboundedDrafts(t *testing.T) {
	f := newDraftFixture(t)
	keptBytes := 0
	for height := range f.height + 10 {
		for index := range uint8(MaxDraftParts) {
			for _, part := range f.deliverFromLeader(&draftMessage{height: height, index: index, content: make([]byte, MaxDraftBytes/4)}).DraftParts {
				keptBytes += len(part.Content)
			}
		}
	}
	require.Equal(t, 2*MaxDraftBytes, keptBytes)
	require.Empty(t, f.deliverFromLeader(&draftMessage{height: f.height, index: 2, isLast: true}).DraftParts)
	require.Error(t, f.leaf.HandleMessage(f.now, f.leader.key, encodeMessage(&draftMessage{height: f.height, index: MaxDraftParts})))
}

func TestVoterRequestsTheProposalIfItsDraftIsLate(t *testing.T) {
	f := newDraftFixture(t)
	f.deliverFromLeader(&headerMessage{header: protocol.Header{Height: f.height}})
	require.Nil(t, f.leaf.FindAwaitedHeader())
	require.Zero(t, f.leaf.counters.TreeFallbacks)

	f.leaf.Tick(f.now.Add(2 * f.leaf.config.Proposals.ForwarderWait))

	require.EqualValues(t, 1, f.leaf.counters.TreeFallbacks)
}

func TestRemindedVoterRequestsNoProposalWhileItRebuildsThat(t *testing.T) {
	f := newDraftFixture(t)
	reminder := &positionMessage{position: Position{Height: f.height}, purpose: purposeProposalNotice}
	f.deliverFromLeader(&headerMessage{header: protocol.Header{Height: f.height}})
	require.Len(t, f.deliverFromLeader(reminder).ImmediateMessages, 1)

	f.deliverFromLeader(&draftMessage{height: f.height, isLast: true})

	require.Empty(t, f.deliverFromLeader(reminder).ImmediateMessages)
}

func TestSuppliedBodyDoesNotExemptAHeaderFromItsChecks(t *testing.T) {
	f := newDraftFixture(t)
	f.deliverFromLeader(&draftMessage{height: f.height, isLast: true})
	f.deliverPayload(f.forwarder, f.leaf, encodeMessage(&headerMessage{header: protocol.Header{Height: f.height}}))
	require.Nil(t, f.leaf.FindAwaitedHeader(), "only the leader proposes")
	f.deliverFromLeader(&headerMessage{header: protocol.Header{Height: f.height}})
	require.NotNil(t, f.leaf.FindAwaitedHeader())

	f.leaf.SupplyBody(f.now, []byte("body"), nil)

	require.Empty(t, f.leaf.TakeOutput().Validate)
	require.Nil(t, f.leaf.FindAwaitedHeader())
}

func TestHeaderNamesTheForwardersOfItsVotes(t *testing.T) {
	f := newDraftFixture(t)
	f.leader.config.Proposals.VoteTreeMinMembers = 16
	require.True(t, f.leader.SendDraftPart(f.now, f.height, 1, []byte("last"), true))
	f.leader.TakeOutput()
	proposal := &proposalMessage{header: protocol.Header{Height: f.height}}
	f.leader.sendProposal(proposal.header.ComputeHash(), proposal)
	header := f.leader.TakeOutput().ImmediateMessages[0]
	require.Len(t, header.To, 15)
	require.Equal(t, f.forwarder.key, header.To[0])

	f.deliverPayload(f.leader, f.forwarder, header.Payload)
	f.deliverPayload(f.forwarder, f.leaf, f.first)
	f.deliverFromLeader(&draftMessage{height: f.height, index: 1, isLast: true})
	f.deliverPayload(f.leader, f.leaf, header.Payload)
	require.Equal(t, []protocol.PublicKey{f.leader.key}, f.leaf.voteTree.listRecipients(), "a leaf that requests the body votes directly")
	f.leaf.SupplyBody(f.now, nil, nil)

	require.Equal(t, []protocol.PublicKey{f.forwarder.key}, f.leaf.voteTree.listRecipients())
	require.Contains(t, f.forwarder.voteTree.branch.leaves, f.leaf.key)
	require.Len(t, f.leader.voteTree.listDirectRecipients(false), 4)
}

func TestLeafIgnoresAForwarderThatIsNoMember(t *testing.T) {
	f := newDraftFixture(t)
	f.deliverFromLeader(&draftMessage{height: f.height, isLast: true})
	f.deliverFromLeader(&headerMessage{header: protocol.Header{Height: f.height}, forwarders: []protocol.MemberIndex{90, 91, 92, 93}})

	f.leaf.SupplyBody(f.now, nil, nil)

	require.Equal(t, []protocol.PublicKey{f.leader.key}, f.leaf.voteTree.listRecipients())
}

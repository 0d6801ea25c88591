package chain

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// Genesis opens every chain below unopenedChain.
const (
	payerChain protocol.ChainID = iota
	merchantChain
	relayChain
	unopenedChain

	initialBalance = 1_000_000
)

var (
	ownerKey, otherKey, registrarKey = protocoltest.DeriveKey(1), protocoltest.DeriveKey(2), protocoltest.DeriveKey(3)

	errMissingPage = errors.New("missing page")
)

// pageStore is the PageSource of one chain.
type pageStore map[PageRef][]byte

func (s pageStore) ReadPage(_ protocol.ChainID, kind MapKind, ref merkle.Ref, _ []byte) ([]byte, error) {
	if data, found := s[PageRef{kind, ref}]; found {
		return data, nil
	}
	return nil, errMissingPage
}

// testChain is one chain on two nodes. The leader builds every block from
// genesis. The voter verifies it, and is restored from its store at each checkpoint.
type testChain struct {
	leader, voter, saved *Chain
	store                pageStore
	head                 []byte
	entry                protocol.ManifestEntry
	run                  testRun
}

type testLedger struct {
	t              require.TestingT
	context        Context
	chains         map[protocol.ChainID]*testChain
	blocks         []*protocol.Block
	operationCount uint64
	replayer       Replayer
}

func newTestLedger(t require.TestingT) *testLedger {
	return &testLedger{t: t, chains: map[protocol.ChainID]*testChain{}, context: Context{
		Network: &protocol.Network{Parameters: protocol.DefaultParameters()},
		Epoch:   &protocol.EpochRecord{RegistrarKey: registrarKey, ProtocolVersion: protocol.Version1}, Timestamp: 1_800_000_000_000,
	}}
}

func (l *testLedger) getChain(id protocol.ChainID) *testChain {
	if l.chains[id] == nil {
		store := pageStore{}
		initial := NewPlaceholder(id, store)
		if id < unopenedChain {
			account := Account{ID: id, Owner: ownerKey, Kind: protocol.ChainAccount, Balance: initialBalance}
			if id == relayChain {
				account.Kind = protocol.ChainRelay
			}
			initial, _ = NewGenesis(account, merkle.Ref{}, store)
		}
		l.chains[id] = &testChain{leader: initial, voter: initial, store: store, run: testRun{base: initial.Pack()}}
	}
	return l.chains[id]
}

func (l *testLedger) getState(id protocol.ChainID) State { return l.getChain(id).voter.State() }

// newRequest gives operation a new ID unless it has one, and the key that it needs now.
func (l *testLedger) newRequest(operation protocol.Operation) Request {
	l.operationCount++
	if operation.ID == (protocol.OperationID{}) {
		var entropy [16]byte
		binary.BigEndian.PutUint32(entropy[12:], uint32(l.operationCount)*0x9e3779b1)
		operation.ID = protocol.ComposeOperationID(l.context.Timestamp, entropy)
	}
	key, _ := l.getChain(operation.Chain).leader.FindSigningKey(&operation, l.context.Epoch)
	return Request{Operation: &operation, Digest: operation.ComputeDigest(l.context.Network.ID), Key: key}
}

func (l *testLedger) newTransfer(payer protocol.ChainID, legs ...protocol.Leg) Request {
	return l.newRequest(protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: legs})
}

func (l *testLedger) executeBlock(id protocol.ChainID, messages []protocol.Message, requests ...Request) Execution {
	c := l.getChain(id)
	l.context.BatchHeight++
	draft := NewDraft(c.leader)
	execution, err := draft.BuildBlock(&l.context, messages, requests)
	require.NoError(l.t, err)
	c.leader = draft.Chain()
	if execution.Block == nil {
		return execution
	}
	require.LessOrEqual(l.t, len(codec.Encode(execution.Block)), execution.BlockBytes)
	effects := l.verifyBlock(c, execution.Block)
	require.Len(l.t, effects.Authorizations, len(execution.Authorizations))
	for i, expected := range execution.Authorizations {
		expected.Operation = effects.Authorizations[i].Operation
		require.True(l.t, expected == effects.Authorizations[i]) //nolint:testifylint // Equal is too slow for large blocks.
	}
	return execution
}

func (l *testLedger) executeOperation(operation protocol.Operation) Execution {
	return l.executeBlock(operation.Chain, nil, l.newRequest(operation))
}

func (l *testLedger) verifyBlock(c *testChain, block *protocol.Block) (effects Effects) {
	decoded, err := codec.Decode[protocol.Block](codec.Encode(block))
	require.NoError(l.t, err)
	draft := NewDraft(c.voter)
	require.NoError(l.t, draft.VerifyBlock(&l.context, decoded, decoded.ComputeHash(), &effects))
	c.voter, l.blocks = draft.Chain(), append(l.blocks, decoded)
	c.run.blocks, c.run.contexts = append(c.run.blocks, decoded), append(c.run.contexts, l.context)
	return effects
}

func (l *testLedger) applyAck(ack protocol.Ack) {
	c := l.getChain(ack.Sender)
	c.run.acks = append(c.run.acks, ack)
	for _, version := range []**Chain{&c.leader, &c.voter} {
		draft := NewDraft(*version)
		require.NoError(l.t, draft.ApplyAcks([]protocol.Ack{ack}))
		*version = draft.Chain()
	}
}

func (l *testLedger) checkpointAndRestore(id protocol.ChainID) {
	l.requireReplayMatchesLeader(id)
	c := l.getChain(id)
	l.context.BatchHeight++
	draft := NewDraft(c.leader)
	block, err := draft.BuildCheckpoint(&l.context)
	require.NoError(l.t, err)
	next := draft.Chain()
	l.verifyBlock(c, block)
	snapshot, err := c.voter.Export(block, c.saved)
	require.NoError(l.t, err)
	for _, page := range snapshot.Added {
		c.store[PageRef{page.Kind, page.Ref}] = page.Data
	}
	for _, ref := range snapshot.Removed {
		delete(c.store, ref)
	}
	complete, err := next.Export(block, nil)
	require.NoError(l.t, err)
	require.Equal(l.t, complete.Head, snapshot.Head)
	require.Len(l.t, c.store, len(complete.Added), "the store must hold no obsolete page")

	c.leader, c.head, c.entry = next, snapshot.Head, protocol.NewManifestEntry(block, next.BlockHash(), next.BatchHeight())
	head, err := DecodeHead(id, c.entry, c.head)
	require.NoError(l.t, err)
	restored, err := head.Restore()
	require.NoError(l.t, err)
	c.saved, c.run = restored.Unpack(c.store), testRun{base: restored}
	require.NoError(l.t, c.saved.VerifyPages())
	c.voter = c.saved
}

func (l *testLedger) listOutbox(id protocol.ChainID) (messages []protocol.Message) {
	require.NoError(l.t, l.getChain(id).voter.IterateOutbox(0, 0, func(entry *protocol.OutboxEntry) bool {
		messages = append(messages, entry.Message)
		return true
	}))
	return messages
}

// drainOutboxes delivers from the voter's outboxes until they are empty.
func (l *testLedger) drainOutboxes() {
	for {
		inboxes := map[protocol.ChainID][]protocol.Message{}
		for _, sender := range slices.Sorted(maps.Keys(l.chains)) {
			for _, message := range l.listOutbox(sender) {
				inboxes[message.Recipient] = append(inboxes[message.Recipient], message)
			}
		}
		if len(inboxes) == 0 {
			return
		}
		for _, recipient := range slices.Sorted(maps.Keys(inboxes)) {
			acks := l.executeBlock(recipient, inboxes[recipient]).Acks
			require.NotEmpty(l.t, acks, "delivery must make progress")
			for _, ack := range acks {
				require.NoError(l.t, l.getChain(recipient).voter.CheckAck(ack))
				l.applyAck(ack)
			}
		}
	}
}

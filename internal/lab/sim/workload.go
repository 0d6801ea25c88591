package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

const (
	maxOperationGap = 160 * time.Millisecond
	maxReadGap      = 30 * time.Millisecond
	// retryProbability, per poll, makes clients retry about once per second.
	retryProbability = 0.1
)

// drawChain prefers low IDs, and includes IDs that genesis does not open.
func (s *simulation) drawChain() protocol.ChainID {
	return protocol.ChainID(min(s.random.IntN(chainCount), s.random.IntN(2*chainCount)))
}

func (s *simulation) drawOperation() protocol.Operation {
	operation := protocol.Operation{Chain: s.drawChain()}
	legCount := 1
	switch s.random.IntN(30) {
	case 0:
		operation.Kind, operation.Owner, operation.ChainKind = protocol.OperationOpenChain, ownerSigner.PublicKey(), protocol.ChainAccount
		return operation
	case 1, 2:
		operation.Kind, operation.Key = protocol.OperationSetRecord, []byte{byte(s.random.IntN(2))}
		operation.Value = make([]byte, s.random.IntN(2))
		return operation
	case 3:
		operation.Kind = drawElement(s.random, protocol.OperationSubscribe, protocol.OperationUnsubscribe, protocol.OperationPublish)
		return operation
	case 4:
		legCount = 1 + s.random.IntN(40) // enough for an outbox of several pages
	case 5, 6:
		if s.usesStreams() { // The relay, chain 0, gets subscribers.
			return drawElement(s.random,
				protocol.Operation{Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsOpen},
				protocol.Operation{Kind: protocol.OperationSubscribe, Chain: operation.Chain},
			)
		}
	}
	operation.Kind = protocol.OperationTransfer
	for range legCount {
		amount := drawElement[protocol.Amount](s.random, 1, 2, 3, 5, 8, initialBalance/protocol.Amount(legCount))
		operation.Legs = append(operation.Legs, protocol.Leg{Recipient: s.drawChain(), Amount: amount, HasVia: s.drawBool(0.2)})
	}
	return operation
}

func (s *simulation) drawOperationID() protocol.OperationID {
	var entropy [16]byte
	binary.BigEndian.PutUint64(entropy[8:], s.random.Uint64())
	return protocol.ComposeOperationID(protocol.NewTimestamp(s.scheduler.Now()), entropy)
}

func (s *simulation) signOperation(operation protocol.Operation) *protocol.Operation {
	operation.ID = s.drawOperationID()
	if s.scenario.excludesHalf(protocol.GetOperationHalf(operation.ComputeDigest(s.network.ID))) {
		return s.signOperation(operation) // Another ID gives another digest.
	}
	if s.scenario.usesAccountRules && operation.Change == nil {
		return s.signWith(s.drawSigner(&operation), operation)
	}
	operation.Signature = computeSignature(&operation, s.network)
	return &operation
}

// findSigningKey returns the zero key for a committee change.
func findSigningKey(operation *protocol.Operation) protocol.PublicKey {
	if isSignedForAccountRules(operation) {
		return getSigner(operation)
	}
	switch operation.Kind {
	case protocol.OperationChangeCommittee:
		return protocol.PublicKey{}
	case protocol.OperationOpenChain, protocol.OperationSetQuota:
		return registrarSigner.PublicKey()
	default:
		return ownerSigner.PublicKey()
	}
}

func computeSignature(operation *protocol.Operation, network *protocol.Network) protocol.Signature {
	if key := findSigningKey(operation); !key.IsZero() {
		return signer(key).Sign(operation.ComputeDigest(network.ID))
	}
	return protocol.Signature{}
}

// submitRandomOperation submits a new operation, or repeats any earlier one.
func (s *simulation) submitRandomOperation() {
	if len(s.operations) > 0 && s.drawBool(0.25) {
		s.submitOperation(drawElement(s.random, s.operations...), func() {})
		return
	}
	s.operations = append(s.operations, s.signOperation(s.drawOperation()))
	s.vouchForForgedCopy(s.operations[len(s.operations)-1])
	s.submitOperation(s.operations[len(s.operations)-1], func() {})
}

// drawHost returns an honest, running node of the partition of chain id, or nil.
func (s *simulation) drawHost(id protocol.ChainID) *node {
	return s.drawNode(func(n *node) bool { return n.isHonestAndRunning() && n.hostsPartition(s.network.PartitionOf(id)) })
}

func (s *simulation) submitOperation(operation *protocol.Operation, onCertified func()) {
	if n := s.drawHost(operation.Chain); n != nil {
		s.submitToNode(n, operation, func(err error) {
			if err == nil {
				onCertified()
			}
		})
	}
}

func (s *simulation) submitToNode(n *node, operation *protocol.Operation, onResult func(error)) {
	n.process.getReplica(s.network.PartitionOf(operation.Chain)).Submit([]*protocol.Operation{operation}, func(_ int, result replica.Result) {
		s.checker.observeResult(n, operation, result)
		onResult(result.Err)
	})
}

// requirePayments retries a transfer from each open chain until one is certified.
func (s *simulation) requirePayments() {
	hasPaid, probability := make([]bool, openChainCount), 1.0
	s.waitUntil("payment from every chain", func() bool {
		s.restartStoppedNodes()
		for id := range protocol.ChainID(openChainCount) {
			if !hasPaid[id] && s.drawBool(probability) {
				legs := []protocol.Leg{{Recipient: s.drawChain(), Amount: 1}}
				s.submitOperation(s.signOperation(protocol.Operation{Chain: id, Kind: protocol.OperationTransfer, Legs: legs}), func() { hasPaid[id] = true })
			}
		}
		probability = retryProbability
		return !slices.Contains(hasPaid, false)
	})
}

// chainRead is a node's answer about one chain.
type chainRead struct {
	id          protocol.ChainID
	height      protocol.BlockHeight
	stateHash   protocol.Hash
	balance     protocol.Amount
	outboxCount uint64
	// isOfVersion4 is set only in checker.reads.
	isOfVersion4 bool
}

func newChainRead(version engine.Chain) chainRead {
	return chainRead{version.ID(), version.Height(), version.ComputeStateHash(), version.State().Balance, version.CountUndelivered(), false}
}

// readChain calls onAnswer unless n refuses. An unknown chain has height 0.
func (s *simulation) readChain(n *node, id protocol.ChainID, onAnswer func(chainRead)) {
	p := n.process
	hosted := p.getReplica(s.network.PartitionOf(id))
	if view, ok := hosted.PeekChain(id, false); ok {
		s.checker.observeRead(p, &view.Certificate.Header, newChainRead(view.Chain))
	}
	hosted.Read(func(view *replica.View, err error) {
		if err != nil {
			return
		}
		read := chainRead{id: id}
		if version, err := view.ReadChain(id); err == nil {
			read = newChainRead(version)
		} else if !errors.Is(err, engine.ErrUnknownChain) {
			return
		}
		s.checker.observeRead(p, &view.Certificate().Header, read)
		onAnswer(read)
	})
}

func (s *simulation) readRandomChain() {
	if n := s.drawNode((*node).isHonestAndRunning); n != nil {
		if id := s.drawChain(); n.hostsPartition(s.network.PartitionOf(id)) {
			s.readChain(n, id, func(chainRead) {})
		}
	}
}

// finalState collects every node's answer about every chain at one instant.
type finalState struct {
	// accounts are those of genesis.
	accounts []genesis.Account
	chains   map[protocol.ChainID]chainRead
	// missingCount counts the answers that are outstanding, refused, different
	// from another node's, or that show undelivered messages. It also counts those of nodes that lag behind a message.
	missingCount int
}

func (f *finalState) isSettled() bool { return f != nil && f.missingCount == 0 }

func (s *simulation) readFinalState() *finalState {
	final := &finalState{accounts: s.accounts, chains: map[protocol.ChainID]chainRead{}}
	if s.checker.countUnconsumed() != 0 {
		final.missingCount++
	}
	for _, n := range s.listNodes(s.mustRecover) {
		for id := range protocol.ChainID(chainCount) {
			if !n.hostsPartition(s.network.PartitionOf(id)) {
				continue
			}
			final.missingCount++
			if !n.process.satisfies(s.checker.hasAppliedAllMessages) {
				continue
			}
			s.readChain(n, id, func(read chainRead) {
				if other, found := final.chains[id]; read.outboxCount == 0 && (!found || other == read) {
					final.chains[id] = read
					final.missingCount--
				}
			})
		}
	}
	return final
}

package sim

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account/accounttest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file adds controls, holds and idempotency keys to a scenario with usesAccountRules.

const recoveryDelay = 1500 * time.Millisecond

var (
	controllerSigner, resolverSigner, recoveredSigner = newSigner("controller"), newSigner("resolver"), newSigner("recovered owner")
	// recoverableChains alternate between the keys of ownerSigner and recoveredSigner.
	recoverableChains = []protocol.ChainID{2, 3}
)

// getSigner returns the key that has made a simulated signature.
func getSigner(operation *protocol.Operation) protocol.PublicKey {
	return protocol.PublicKey(operation.Signature[:])
}

// isSignedForAccountRules reports a signature whose authority depends on the history, which checkAccountRules follows.
func isSignedForAccountRules(operation *protocol.Operation) bool {
	return slices.Contains([]signer{controllerSigner, resolverSigner, recoveredSigner}, signer(getSigner(operation)))
}

func (s *simulation) signWith(key signer, operation protocol.Operation) *protocol.Operation {
	operation.Signature = key.Sign(operation.ComputeDigest(s.network.ID))
	return &operation
}

// drawSigner returns a key that may have the authority for an operation other than a capture or a void.
func (s *simulation) drawSigner(operation *protocol.Operation) signer {
	switch key := signer(findSigningKey(operation)); {
	case operation.Kind.IsSignedByController():
		return controllerSigner
	case key == ownerSigner && slices.Contains(recoverableChains, operation.Chain):
		return drawElement(s.random, ownerSigner, recoveredSigner)
	default:
		return key
	}
}

// startRulesWorkload submits until the network is healed. The ordinary workload repeats these operations too.
func (s *simulation) startRulesWorkload() {
	generator := &accounttest.Generator{
		Random: s.random, DrawChain: s.drawChain, RecoverableChains: recoverableChains, ClosableChains: []protocol.ChainID{0, 3, 4},
		Owners:    []protocol.PublicKey{ownerSigner.PublicKey(), recoveredSigner.PublicKey()},
		Resolvers: []protocol.PublicKey{ownerSigner.PublicKey(), resolverSigner.PublicKey()},
		MaxAmount: initialBalance / 8, MaxLifetime: 4 * time.Second,
	}
	s.repeatUntilHealed(maxOperationGap/2, func() {
		operation := generator.DrawOperation(s.drawOperationID())
		for s.scenario.excludesHalf(protocol.GetOperationHalf(operation.ComputeDigest(s.network.ID))) {
			operation = generator.DrawOperation(s.drawOperationID())
		}
		key := s.drawSigner(&operation)
		if operation.Kind.IsSignedByResolver() {
			key = signer(generator.DrawResolver(&operation))
		}
		s.operations = append(s.operations, s.signWith(key, operation))
		s.submitOperation(s.operations[len(s.operations)-1], func() {})
	})
}

// ruleForgeries are the streamForgeries of a scenario with usesAccountRules. Each has the right roots.
var ruleForgeries = []streamForgery{
	{"unfreeze by the owner", func(p *streamProposal) bool {
		return p.addOperation(ownerSigner, controllerSigner, protocol.Operation{Kind: protocol.OperationUnfreeze})
	}},
	{"closure by the leader", func(p *streamProposal) bool {
		return p.addOperation(newSigner("leader"), controllerSigner, protocol.Operation{Kind: protocol.OperationCloseChain, Target: chainCount})
	}},
	{"capture or void by another key", func(p *streamProposal) bool {
		index := slices.IndexFunc(p.input.Operations, func(request partition.Request) bool { return request.Operation.Kind.IsSignedByResolver() })
		if index >= 0 {
			p.input.Operations[index].Operation = p.shadow.simulation.signWith(controllerSigner, *p.input.Operations[index].Operation)
			p.header.SplitsChecks = true
		}
		return index >= 0
	}},
	{"payment with the key that the same block replaces", func(p *streamProposal) bool {
		change := protocol.Operation{Kind: protocol.OperationChangeOwner, Owner: resolverSigner.PublicKey()}
		payment := protocol.Operation{Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Amount: 1}}}
		return p.addOperation(ownerSigner, ownerSigner, change) && p.addOperation(ownerSigner, resolverSigner, payment)
	}},
	{"recovery without its delay", func(p *streamProposal) bool {
		p.input.Epoch = new(*p.input.Epoch)
		p.input.Epoch.RecoveryDelay = time.Millisecond
		return p.addOperation(controllerSigner, controllerSigner, protocol.Operation{Kind: protocol.OperationRecoverOwner, Owner: ownerSigner.PublicKey()})
	}},
}

// addOperation adds operation, which actual signs in the place of required, to an active chain of the partition that has
// ownerSigner's key. It reports whether there is one. Each recipient of the proposal gets the same operation.
func (p *streamProposal) addOperation(actual, required signer, operation protocol.Operation) bool {
	for operation.Chain = range protocol.ChainID(openChainCount) {
		row, details, err := p.shadow.ReadChain(operation.Chain)
		hasOperation := slices.ContainsFunc(p.input.Operations, func(request partition.Request) bool {
			return request.Operation.Chain == operation.Chain && request.Operation.Kind.IsSignedByController()
		})
		if err != nil || row.Status != v4.StatusActive || row.Owner != ownerSigner.PublicKey() || details.RecoveryTime != 0 || hasOperation {
			continue
		}
		operation.ID = protocol.ComposeOperationID(p.header.Timestamp, [16]byte{14: byte(p.header.Partition), 15: byte(operation.Kind)})
		signed := p.shadow.simulation.signWith(actual, operation)
		p.input.Operations = append(p.input.Operations, partition.Request{Operation: signed, Key: required.PublicKey()})
		p.header.SplitsChecks = true
		return true
	}
	return false
}

package partition_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// modelRules is a chain's controls, holds and idempotency keys. It keeps expired holds and due recoveries, and compares times when it reads them.
type modelRules struct {
	status                v4.Status
	owner, recoveredOwner protocol.PublicKey
	recoveryTime          protocol.Timestamp
	quota                 protocol.Quota
	// holds has the operation that has created each hold that is not resolved.
	holds map[protocol.OperationID]*protocol.Operation
	keys  map[string]modelKey
	// keyExpiries has an element for each key that counts against the quota.
	keyExpiries []protocol.Timestamp
}

type modelKey struct {
	id     protocol.OperationID
	fields string
	expiry protocol.Timestamp
}

func (r *modelRules) getOwner(now protocol.Timestamp) protocol.PublicKey {
	if r.recoveryTime != 0 && now >= r.recoveryTime {
		return r.recoveredOwner
	}
	return r.owner
}

// measureHolds returns the amount and the size of the holds that are open at time now.
func (r *modelRules) measureHolds(now protocol.Timestamp) (held protocol.Amount, size uint64) {
	for _, creation := range r.holds {
		if now <= creation.Hold.Deadline {
			held += protocol.SumLegs(creation.Legs)
			size += v4.CountHoldBytes(creation.Legs)
		}
	}
	return held, size
}

func (m *model) findSigner(operation *protocol.Operation, now protocol.Timestamp) protocol.PublicKey {
	switch chain := m.chains[operation.Chain]; operation.Kind {
	case protocol.OperationOpenChain, protocol.OperationSetQuota:
		return registrarKey
	case protocol.OperationFreeze, protocol.OperationUnfreeze, protocol.OperationRecoverOwner, protocol.OperationCloseChain:
		return controllerKey
	case protocol.OperationCaptureHold, protocol.OperationVoidHold:
		creation := chain.holds[operation.Hold.ID]
		require.True(m.t, creation != nil && now <= creation.Hold.Deadline, "hold %s is resolved twice, or after its deadline", operation.Hold.ID)
		return creation.Owner
	default:
		return chain.getOwner(now)
	}
}

func (m *model) executeWithRules(operation *protocol.Operation, now protocol.Timestamp) (result protocol.Result, firstID protocol.OperationID) {
	chain := m.chains[operation.Chain]
	if operation.Idempotency == nil {
		return m.executeWithoutKey(operation, now), firstID
	}
	name, fields := string(operation.Idempotency.Key), fmt.Sprint(operation.Kind, operation.Legs, operation.Owner)
	switch first := chain.keys[name]; {
	case now < first.expiry && first.fields == fields:
		return protocol.ResultRepeated, first.id
	case now < first.expiry:
		return protocol.ResultKeyConflict, first.id
	}
	if result = m.executeWithoutKey(operation, now); result == protocol.ResultApplied {
		chain.keys[name] = modelKey{operation.ID, fields, now.Add(operation.Idempotency.Lifetime)}
		chain.keyExpiries = append(chain.keyExpiries, chain.keys[name].expiry)
	}
	return result, firstID
}

func (m *model) removeExpiredKeys(header *protocol.Header) {
	for id, chain := range m.chains {
		if m.network.PartitionOf(id) == header.Partition {
			chain.keyExpiries = slices.DeleteFunc(chain.keyExpiries, func(expiry protocol.Timestamp) bool { return expiry <= header.Timestamp })
		}
	}
}

func (m *model) executeWithoutKey(operation *protocol.Operation, now protocol.Timestamp) protocol.Result {
	chain, kind := m.chains[operation.Chain], operation.Kind
	switch {
	case kind == protocol.OperationOpenChain:
		return m.executeOperation(operation)
	case kind == protocol.OperationSetQuota:
		chain.quota = operation.Quota.FillFrom(chain.quota)
	case kind == protocol.OperationCloseChain:
		chain.owner, chain.recoveryTime = chain.getOwner(now), 0
		chain.status = v4.StatusClosed
		if clear(chain.holds); chain.balance > 0 {
			m.payLegs(operation, []protocol.Leg{{Recipient: operation.Target, Amount: chain.balance}})
		}
	case chain.status == v4.StatusClosed:
		return protocol.ResultChainClosed
	case kind == protocol.OperationFreeze:
		chain.status = v4.StatusFrozen
	case kind == protocol.OperationUnfreeze:
		chain.status = v4.StatusActive
	case kind == protocol.OperationRecoverOwner:
		chain.owner = chain.getOwner(now)
		chain.recoveredOwner, chain.recoveryTime = operation.Owner, now.Add(recoveryDelay)
	case kind == protocol.OperationVoidHold:
		delete(chain.holds, operation.Hold.ID)
	case chain.status == v4.StatusFrozen:
		return protocol.ResultChainFrozen
	case kind == protocol.OperationCancelRecovery && now >= chain.recoveryTime:
		return protocol.ResultNoRecovery
	case kind == protocol.OperationCancelRecovery:
		chain.recoveryTime = 0
	case kind == protocol.OperationCaptureHold:
		return m.executeCapture(chain, operation)
	case kind == protocol.OperationTransfer || kind == protocol.OperationCreateHold:
		return m.executePayment(chain, operation, now)
	default:
		return m.executeOperation(operation)
	}
	return protocol.ResultApplied
}

func (m *model) executePayment(chain *modelChain, operation *protocol.Operation, now protocol.Timestamp) protocol.Result {
	held, holdBytes := chain.measureHolds(now)
	switch isHold := operation.Hold != nil; {
	case isHold && now > operation.Hold.Deadline:
		return protocol.ResultHoldExpired
	case held+protocol.SumLegs(operation.Legs) > chain.balance:
		return protocol.ResultInsufficientFunds
	case isHold && holdBytes+v4.CountHoldBytes(operation.Legs) > cmp.Or(chain.quota.HoldBytes, protocol.DefaultHoldBytes),
		operation.Idempotency != nil && uint64(len(chain.keyExpiries)) >= cmp.Or(chain.quota.LiveKeys, protocol.DefaultLiveKeys):
		return protocol.ResultQuotaExceeded
	case isHold:
		chain.holds[operation.ID] = operation
	default:
		m.payLegs(operation, operation.Legs)
	}
	return protocol.ResultApplied
}

func (m *model) executeCapture(chain *modelChain, capture *protocol.Operation) protocol.Result {
	legs, amounts := slices.Clone(chain.holds[capture.Hold.ID].Legs), capture.Hold.Amounts
	for index := range amounts {
		if len(amounts) != len(legs) || amounts[index] > legs[index].Amount {
			return protocol.ResultHoldExceeded
		}
		legs[index].Amount = amounts[index]
	}
	delete(chain.holds, capture.Hold.ID)
	m.payLegs(capture, slices.DeleteFunc(legs, func(leg protocol.Leg) bool { return leg.Amount == 0 }))
	return protocol.ResultApplied
}

// listOpenHolds returns the IDs of the holds that are open at time now.
func (r *modelRules) listOpenHolds(now protocol.Timestamp) []protocol.OperationID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.holds)), func(id protocol.OperationID) bool { return now > r.holds[id].Hold.Deadline })
}

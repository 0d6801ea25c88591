package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ruledChain is what the certified operations of one chain have made of its controls, holds and idempotency keys.
// It checks what may be applied, and leaves the causes of declines to the executor's tests.
type ruledChain struct {
	balance               protocol.Amount
	status                v4.Status
	owner, recoveredOwner protocol.PublicKey
	recoveryTime          protocol.Timestamp
	// holds has the creation of each hold that is not resolved.
	holds map[protocol.OperationID]*protocol.Operation
	keys  map[string]usedKey
}

type usedKey struct {
	id     protocol.OperationID
	expiry protocol.Timestamp
}

// checkAccountRules requires that every control, hold and idempotency key has held in the batches of streams.
func (s *simulation) checkAccountRules(streams *streamAudit) error {
	chains := make([]ruledChain, chainCount+1)
	for id := range chains {
		chains[id] = ruledChain{owner: ownerSigner.PublicKey(), holds: map[protocol.OperationID]*protocol.Operation{}, keys: map[string]usedKey{}}
		if id < len(s.accounts) {
			chains[id].balance = s.accounts[id].Balance
		}
	}
	for _, p := range streams.partitions {
		for _, batch := range p.batches {
			for _, block := range batch.body.Blocks {
				if block.Chain == protocol.AdminChain || block.IsUnopened() {
					continue
				}
				if err := chains[block.Chain].applyBlock(&block, batch.header.Timestamp, s.counters); err != nil {
					return fmt.Errorf("account rules: block %d of chain %d: %w", block.Height, block.Chain, err)
				}
			}
		}
	}
	return nil
}

func (c *ruledChain) applyBlock(block *v4.Block, now protocol.Timestamp, counters map[string]int) error {
	for _, consumed := range block.Consumed {
		if c.status == v4.StatusClosed && consumed.Kind == protocol.MessageCredit && consumed.Action != v4.ActionRefund {
			return errors.New("a closed chain takes a credit")
		}
		if consumed.Action == v4.ActionAccept && consumed.IsPayment() {
			c.balance += consumed.Amount
		}
	}
	if c.recoveryTime != 0 && c.recoveryTime <= now {
		c.owner, c.recoveryTime = c.recoveredOwner, 0
		counters["completed recovery"]++
	}
	for index := range block.Operations {
		executed := &block.Operations[index]
		if err := c.applyOperation(executed, now); err != nil {
			return fmt.Errorf("%s %s: %w", executed.Operation.Kind, executed.Operation.ID, err)
		}
		counters[formatResultEvent(executed.Operation.Kind, executed.Result)]++
	}
	return nil
}

func formatResultEvent(kind protocol.OperationKind, result protocol.Result) string {
	return fmt.Sprintf("%s with the result %s", kind, result)
}

func (c *ruledChain) applyOperation(executed *v4.Executed, now protocol.Timestamp) error {
	operation := &executed.Operation
	if err := errors.Join(c.checkSigner(operation, now), c.applyKey(executed, now)); err != nil || executed.Result != protocol.ResultApplied {
		return err
	}
	paid := protocol.SumLegs(listPaidLegs(executed))
	isByAuthority := getSigner(operation) == controllerSigner.PublicKey() || getSigner(operation) == registrarSigner.PublicKey()
	switch {
	case c.status != v4.StatusActive && !isByAuthority && operation.Kind != protocol.OperationVoidHold:
		return fmt.Errorf("it is applied although the chain is %s", c.status)
	case c.status == v4.StatusClosed && operation.Kind.IsSignedByController() && operation.Kind != protocol.OperationCloseChain:
		return errors.New("it is applied although the chain is closed")
	case operation.Kind.IsSignedByResolver() && paid > protocol.SumLegs(c.holds[operation.Hold.ID].Legs):
		return errors.New("it pays more than the hold")
	case operation.Kind == protocol.OperationCloseChain && paid != c.balance:
		return fmt.Errorf("it sweeps %d of %d", paid, c.balance)
	}
	c.applyEffect(operation, now)
	var held protocol.Amount
	for _, creation := range c.holds {
		if now <= creation.Hold.Deadline {
			held += protocol.SumLegs(creation.Legs)
		}
	}
	if held+paid > c.balance {
		return fmt.Errorf("it spends held money: it pays %d and leaves %d on hold, but the balance is %d", paid, held, c.balance)
	}
	c.balance -= paid
	return nil
}

func (c *ruledChain) checkSigner(operation *protocol.Operation, now protocol.Timestamp) error {
	expected := c.owner
	switch operation.Kind {
	case protocol.OperationOpenChain, protocol.OperationSetQuota:
		expected = registrarSigner.PublicKey()
	case protocol.OperationFreeze, protocol.OperationUnfreeze, protocol.OperationRecoverOwner, protocol.OperationCloseChain:
		expected = controllerSigner.PublicKey()
	case protocol.OperationCaptureHold, protocol.OperationVoidHold:
		creation := c.holds[operation.Hold.ID]
		if creation == nil || now > creation.Hold.Deadline {
			return errors.New("its hold is already resolved or has expired")
		}
		expected = creation.Owner
	default:
	}
	if getSigner(operation) != expected {
		return errors.New("a key without authority has signed it")
	}
	return nil
}

func (c *ruledChain) applyKey(executed *v4.Executed, now protocol.Timestamp) error {
	idempotency := executed.Operation.Idempotency
	if idempotency == nil {
		return nil
	}
	first := c.keys[string(idempotency.Key)]
	if now >= first.expiry {
		first = usedKey{}
	}
	if executed.FirstID != first.id {
		return fmt.Errorf("it has the result %s and names %s, but its idempotency key is used by %s", executed.Result, executed.FirstID, first.id)
	}
	if executed.Result == protocol.ResultApplied {
		c.keys[string(idempotency.Key)] = usedKey{executed.Operation.ID, now + protocol.Timestamp(idempotency.Lifetime/time.Millisecond)}
	}
	return nil
}

func (c *ruledChain) applyEffect(operation *protocol.Operation, now protocol.Timestamp) {
	switch operation.Kind {
	case protocol.OperationChangeOwner:
		c.owner = operation.Owner
	case protocol.OperationFreeze:
		c.status = v4.StatusFrozen
	case protocol.OperationUnfreeze:
		c.status = v4.StatusActive
	case protocol.OperationRecoverOwner:
		c.recoveredOwner, c.recoveryTime = operation.Owner, now.Add(recoveryDelay)
	case protocol.OperationCancelRecovery:
		c.recoveryTime = 0
	case protocol.OperationCloseChain:
		c.status, c.recoveryTime = v4.StatusClosed, 0
		clear(c.holds)
	case protocol.OperationCreateHold:
		c.holds[operation.ID] = operation
	case protocol.OperationCaptureHold, protocol.OperationVoidHold:
		delete(c.holds, operation.Hold.ID)
	default:
	}
}

// listPaidLegs returns the legs that executed pays if it is applied. Those of a new hold are only reserved.
func listPaidLegs(executed *v4.Executed) []protocol.Leg {
	if executed.Operation.Kind == protocol.OperationTransfer {
		return executed.Operation.Legs
	}
	return executed.Payout
}

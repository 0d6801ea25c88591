// Package accounttest draws random controls, holds and keyed payments for the tests of the executor, the
// audit and the simulator. It may import protocol.
package accounttest

import (
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// recentHoldCount is the number of holds, open or not, from which a capture or a void takes its own.
const recentHoldCount = 6

// Generator draws operations that often concern the same chains, holds and keys.
type Generator struct {
	Random *rand.Rand
	// DrawChain returns a payer or a recipient.
	DrawChain func() protocol.ChainID
	// Only RecoverableChains get another of Owners, and only ClosableChains are closed.
	RecoverableChains, ClosableChains []protocol.ChainID
	Owners, Resolvers                 []protocol.PublicKey
	MaxAmount                         protocol.Amount
	// MaxLifetime bounds the time for which a hold or a key lasts.
	MaxLifetime time.Duration

	// holds has the operations that create the latest holds.
	holds []*protocol.Operation
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// DrawOperation returns a valid operation with id, and without a signature.
func (g *Generator) DrawOperation(id protocol.OperationID) protocol.Operation {
	operation := protocol.Operation{Chain: g.DrawChain(), ID: id}
	switch choice := g.Random.IntN(100); {
	case choice < 25:
		g.addKey(&operation, protocol.OperationTransfer)
	case choice < 50 || len(g.holds) == 0:
		g.addHold(&operation)
	case choice < 75:
		g.addResolution(&operation)
	case choice < 79:
		operation.Kind = protocol.OperationFreeze
	case choice < 89:
		operation.Kind = protocol.OperationUnfreeze
	case choice < 93:
		operation.Chain, operation.Kind = drawElement(g.Random, g.RecoverableChains...), protocol.OperationRecoverOwner
		operation.Owner = drawElement(g.Random, g.Owners...)
	case choice < 96:
		operation.Chain, operation.Kind = drawElement(g.Random, g.RecoverableChains...), protocol.OperationCancelRecovery
	case choice < 98:
		operation.Kind = protocol.OperationSetQuota
		operation.Quota = &protocol.Quota{LiveKeys: 1 + g.Random.Uint64N(2), HoldBytes: 100 * g.Random.Uint64N(4)}
	default:
		operation.Chain, operation.Kind = drawElement(g.Random, g.ClosableChains...), protocol.OperationCloseChain
		for operation.Target = operation.Chain; operation.Target == operation.Chain; {
			operation.Target = g.DrawChain()
		}
	}
	return operation
}

func (g *Generator) drawLifetime() time.Duration {
	return time.Duration(1+g.Random.Int64N(g.MaxLifetime.Milliseconds())) * time.Millisecond
}

// addKey draws from so few keys and legs that repeats and conflicts are frequent.
func (g *Generator) addKey(operation *protocol.Operation, kind protocol.OperationKind) {
	operation.Kind = kind
	operation.Idempotency = &protocol.Idempotency{Key: []byte{byte(g.Random.IntN(3))}, Lifetime: g.drawLifetime()}
	operation.Legs = []protocol.Leg{{Recipient: operation.Chain + 1, Amount: drawElement(g.Random, 1, 1, 1, g.MaxAmount)}}
}

func (g *Generator) addHold(operation *protocol.Operation) {
	operation.Kind, operation.Owner = protocol.OperationCreateHold, drawElement(g.Random, g.Resolvers...)
	operation.Hold = &protocol.HoldTerms{Deadline: operation.ID.Timestamp().Add(g.drawLifetime())}
	if g.Random.IntN(4) == 0 {
		g.addKey(operation, protocol.OperationCreateHold)
	}
	for count := 1 + g.Random.IntN(3); operation.Idempotency == nil && count > 0; count-- {
		leg := protocol.Leg{Recipient: g.DrawChain(), Amount: 1 + protocol.Amount(g.Random.Uint64N(uint64(g.MaxAmount)))}
		if g.Random.IntN(4) == 0 {
			leg.HasVia, leg.Via = true, g.DrawChain()%2
			leg.Reference = []byte("order")
		}
		operation.Legs = append(operation.Legs, leg)
	}
	g.holds = append(g.holds[max(0, len(g.holds)+1-recentHoldCount):], new(*operation))
}

func (g *Generator) addResolution(operation *protocol.Operation) {
	hold := drawElement(g.Random, g.holds...)
	operation.Chain, operation.Hold = hold.Chain, &protocol.HoldTerms{ID: hold.ID}
	operation.Kind = drawElement(g.Random, protocol.OperationCaptureHold, protocol.OperationCaptureHold, protocol.OperationVoidHold)
	if operation.Kind == protocol.OperationVoidHold || g.Random.IntN(3) == 0 {
		return
	}
	for _, leg := range hold.Legs {
		operation.Hold.Amounts = append(operation.Hold.Amounts, drawElement(g.Random, 0, 1, 1, leg.Amount, leg.Amount, leg.Amount+1))
	}
	if g.Random.IntN(10) == 0 {
		operation.Hold.Amounts = append(operation.Hold.Amounts, 1)
	}
	last := &operation.Hold.Amounts[len(operation.Hold.Amounts)-1]
	*last = max(*last, 1)
}

// DrawResolver returns the key for a capture or a void that DrawOperation has just returned, and sometimes another.
func (g *Generator) DrawResolver(operation *protocol.Operation) protocol.PublicKey {
	for _, hold := range g.holds {
		if hold.ID == operation.Hold.ID && g.Random.IntN(10) > 0 {
			return hold.Owner
		}
	}
	return drawElement(g.Random, g.Resolvers...)
}

package mempool

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

const testRelay = 1

// relayLedger has one relay, whose payments via itself to the recipients in unforwarded have been sent.
type relayLedger struct {
	accountLedger
	unforwarded map[protocol.ChainID]bool
}

type selfRoutingRelay struct {
	engine.Sender
	unforwarded map[protocol.ChainID]bool
}

func (l relayLedger) ReadSender(id protocol.ChainID) (engine.Sender, error) {
	sender, err := l.accountLedger.ReadSender(id)
	return selfRoutingRelay{sender, l.unforwarded}, err
}

func (r selfRoutingRelay) State() engine.AccountState {
	state := r.Sender.State()
	state.Kind = protocol.ChainRelay
	return state
}

func (r selfRoutingRelay) ListSelfRoutedRecipients() (map[protocol.ChainID]bool, error) {
	return r.unforwarded, nil
}

func newRelayPool(t *testing.T) (*testPool, relayLedger) {
	pool, ledger := newTestPool(t, 10_000, 32<<20), relayLedger{unforwarded: map[protocol.ChainID]bool{}}
	pool.Open(ledger, pool.header)
	return pool, ledger
}

func (p *testPool) addRelayTransfer(t *testing.T, recipient protocol.ChainID, isViaItself bool) protocol.OperationID {
	transfer := p.newTransfer(testRelay, 1)
	transfer.Legs[0].Recipient = recipient
	if isViaItself {
		transfer.Legs[0].HasVia = true
		transfer.Legs[0].Via = testRelay
	}
	p.Submit([]*protocol.Operation{transfer}, func(_ int, result Result) { require.NoError(t, result.Err) })
	p.FinishCheck(make([]error, len(p.StartCheck(1000).Requests)))
	return transfer.ID
}

func TestRelayThatMixesRoutesKeepsTheirOrderAndStarvesNeither(t *testing.T) {
	const batchCount, transfersPerBatch, maxWaitBatches = 100, 20, 6
	pool, ledger := newRelayPool(t)
	random := rand.New(rand.NewPCG(1, 2))
	arrivalBatches := map[protocol.OperationID]int{}
	for batch := range batchCount {
		for range transfersPerBatch {
			arrivalBatches[pool.addRelayTransfer(t, protocol.ChainID(2+random.IntN(3)), random.IntN(2) == 0)] = batch
		}
		selected := pool.SelectRequests(1000, 1000, func(protocol.ChainID) bool { return false })
		var sent []protocol.ChainID
		for _, request := range selected {
			if leg := request.Operation.Legs[0]; leg.HasVia {
				sent = append(sent, leg.Recipient)
			} else {
				require.False(t, ledger.unforwarded[leg.Recipient] || slices.Contains(sent, leg.Recipient), "batch %d", batch)
			}
			delete(arrivalBatches, request.Operation.ID)
			pool.finishEntry(pool.verified[request.Digest], Result{})
		}
		clear(ledger.unforwarded) // Each batch forwards the payments of the one before.
		for _, recipient := range sent {
			ledger.unforwarded[recipient] = true
		}
		for _, arrivalBatch := range arrivalBatches {
			require.Less(t, batch-arrivalBatch, maxWaitBatches)
		}
	}
}

func TestPaymentThatWaitsForItsRelayIsNotCensored(t *testing.T) {
	const censorshipTimeout = 3 * time.Second
	pool, ledger := newRelayPool(t)
	pool.config.Forward = func(protocol.PublicKey, []engine.Request) {}
	ledger.unforwarded[2] = true
	pool.addRelayTransfer(t, 2, false)
	pool.addRelayTransfer(t, 3, true)
	now := protocoltest.GenesisTime.Time()
	pool.config.Now = func() time.Time { return now }
	sweepAfterTimeout := func() time.Time {
		now = now.Add(2 * censorshipTimeout)
		return pool.Sweep(100, time.Time{}, censorshipTimeout)
	}
	require.Zero(t, sweepAfterTimeout())
	clear(ledger.unforwarded)
	require.NotZero(t, sweepAfterTimeout())
}

func TestPaymentThatWaitsForItsRelayIsForwardedAgain(t *testing.T) {
	pool, ledger := newRelayPool(t)
	ledger.unforwarded[2] = true
	pool.addRelayTransfer(t, 2, false)
	pool.proposer = protocoltest.NewSigner("leader").PublicKey()
	forwardedCount := 0
	pool.config.Forward = func(_ protocol.PublicKey, operations []engine.Request) { forwardedCount += len(operations) }
	now := protocoltest.GenesisTime.Time().Add(time.Minute)
	pool.config.Now = func() time.Time { return now }

	require.Zero(t, pool.Sweep(100, now, 3*time.Second))

	require.Equal(t, 1, forwardedCount, "a leader that has lost it would never drain the relay's payments via itself")
}

package mempool

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// findResult decides request from the certified state if it can. Otherwise it
// returns the sender and sets request.Key, which must be zero or still current.
func (p *Pool) findResult(request *engine.Request) (sender engine.Sender, result Result, isDecided bool) {
	operation, header := request.Operation, p.header
	sender, err := p.ledger.ReadSender(operation.Chain)
	if err != nil {
		return nil, Result{Err: err}, true
	}
	outcome, hasOutcome, err := sender.FindOutcome(operation.ID)
	epoch := p.config.Verifier.LatestEpoch()
	key, keyErr := sender.FindSigningKey(operation, epoch)
	switch {
	case err != nil:
		err = fmt.Errorf("%w: chain %d: %w", engine.ErrChainRefused, operation.Chain, err)
	case hasOutcome && outcome.MatchesDigest(request.Digest):
		return nil, Result{Outcome: outcome, Repeated: true, MayConflict: outcome.HasWeakDigest}, true
	case hasOutcome:
		err = fmt.Errorf("%w: %s in block %d of chain %d", ErrConflict, operation.ID, outcome.BlockHeight, operation.Chain)
	case sender.IsOutcomeDropped(operation.ID):
		err = ErrOutcomeUnknown
	case p.isExpired(operation):
		err = ErrExpired
	case operation.Change != nil && operation.Change.Record.Epoch <= sender.State().Epoch:
		err = fmt.Errorf("%w: the committee of epoch %d is already decided", ErrInvalidOperation, operation.Change.Record.Epoch)
	case operation.Change != nil && operation.Change.Record.CheckDeadline(header.Timestamp) != nil:
		err = fmt.Errorf("%w: %w", ErrInvalidOperation, operation.Change.Record.CheckDeadline(header.Timestamp))
	case operation.GetFirstVersion() > max(epoch.ProtocolVersion, protocol.Version1):
		err = fmt.Errorf("%w: %w", ErrInvalidOperation, operation.CheckVersion(epoch.ProtocolVersion))
	case keyErr != nil:
		err = keyErr
	case !request.Key.IsZero() && request.Key != key:
		err = fmt.Errorf("%w: chain %d now requires key %s", ErrInvalidSignature, operation.Chain, key)
	default:
		if err = sender.CheckQuota(operation, header); err != nil {
			break
		}
		request.Key = key
		return sender, Result{}, false
	}
	return nil, Result{Err: err}, true
}

// finishIfDecided ends an admitted operation that the certified state decides,
// or that this node can no longer follow.
func (p *Pool) finishIfDecided(admitted *entry) bool {
	_, result, isDecided := p.findResult(&admitted.Request)
	if !isDecided {
		return false
	}
	if err := result.Err; err != nil && !errors.Is(err, ErrExpired) && !errors.Is(err, ErrConflict) && !errors.Is(err, engine.ErrHoldNotOpen) {
		result.Err = newInterruption(err)
	}
	result.Repeated = false
	p.finishEntry(admitted, result)
	return true
}

// finishLateResolvers answers the captures and voids of holds that the latest batch has ended.
// No leader can include them, and they would otherwise wait for a sweep.
func (p *Pool) finishLateResolvers(holds map[shareID]bool) {
	if len(holds) == 0 {
		return
	}
	for _, waiting := range p.queue {
		if !waiting.isFinished && waiting.Operation.Kind.IsSignedByResolver() && holds[computeShareID(waiting.Operation)] {
			p.finishIfDecided(waiting)
		}
	}
}

func (p *Pool) isExpired(operation *protocol.Operation) bool {
	return p.header.Timestamp > operation.ID.Timestamp().Add(p.network.OperationTTL)
}

package api

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// After a failed write, a chain refuses every request until a restart (P3). So the server neither fetches a proof for
// a client's request about it, nor returns a batch with one of its blocks. The lookups that the server makes
// for a running chain's request, such as that of a transfer's recipient, still go to other validators.

// chainFilter reports whether a request covers a chain.
type chainFilter func(protocol.ChainID) bool

func matchChain(id protocol.ChainID) chainFilter {
	return func(other protocol.ChainID) bool { return other == id }
}

func matchEveryChain(protocol.ChainID) bool { return true }

// checkNotStopped returns an error if this node has stopped partition id, or one of its chains that coversChain accepts.
// Unlike the error of a read, it does not depend on whether the replica is also stale or drained.
func (s *Server) checkNotStopped(id protocol.PartitionID, coversChain chainFilter) error {
	p, err := s.findPartition(destination{partition: id})
	switch {
	case p != nil:
		return p.checkNotStopped(coversChain)
	case s.hasFailedToOpen(id):
		return err
	}
	return nil
}

// checkChainNotStopped is checkNotStopped for chain id.
func (s *Server) checkChainNotStopped(id protocol.ChainID) error {
	return s.checkNotStopped(s.network.PartitionOf(id), matchChain(id))
}

func (p *partition) checkNotStopped(coversChain chainFilter) error {
	status := p.replica.Status()
	if status.Phase == replica.PhaseStopped {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_STOPPED, "partition %d is %s", p.id, explainPhase(status))
	}
	for _, unavailable := range status.UnavailableChains {
		if unavailable.State == engine.StateStopped && coversChain(unavailable.Chain) {
			return unavailable.BuildError()
		}
	}
	return nil
}

// checkBatchNotStopped refuses a batch with an ordinary or checkpoint block of a stopped chain.
func (p *partition) checkBatchNotStopped(batch *engine.Batch) error {
	for id := range batch.Body.IterateChains {
		// A restart would not help a refused chain, and its certified blocks do not depend on its snapshot.
		if err := p.replica.CheckChain(id); errors.Is(err, engine.ErrChainStopped) {
			return err
		}
	}
	return nil
}

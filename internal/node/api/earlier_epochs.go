package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// earlierEpochs holds the committee changes from genesis to a later trust root, which
// receipts carry. The node acts on none of them. The zero value is ready to use.
type earlierEpochs struct {
	verifier atomic.Pointer[protocol.Verifier]
}

// encodeEpochChanges returns the committee changes that lead from epoch first to epoch last.
func (s *Server) encodeEpochChanges(ctx context.Context, first, last protocol.Epoch) (encoded [][]byte, err error) {
	changes, isComplete := s.config.Verifier.ListChangesFrom(first)
	if first < last && !isComplete {
		earlier, err := s.earlierEpochs.loadVerifier(ctx, s)
		if err != nil {
			return nil, err
		}
		changes = append(earlier.ListEpochChanges(first), s.config.Verifier.ListEpochChanges(first)...)
	}
	for _, change := range changes {
		if change.Certificate.Header.Epoch < last {
			encoded = append(encoded, codec.Encode(change))
		}
	}
	return encoded, nil
}

// loadEarlierVerifier is earlierEpochs.loadVerifier for a caller without a context.
func (s *Server) loadEarlierVerifier() (*protocol.Verifier, error) {
	const loadTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	return s.earlierEpochs.loadVerifier(ctx, s)
}

// buildStoredVerifier returns a verifier of the epochs before the trust root, or nil if the node has not stored them all.
func (s *Server) buildStoredVerifier() *protocol.Verifier {
	verifier, err := protocol.NewVerifier(s.config.Genesis, s.config.Verifier.Scheme(), nil)
	for _, change := range s.config.Verifier.ListEarlierChanges() {
		if err == nil {
			err = verifier.AddEpochChange(change)
		}
	}
	if err != nil || s.config.Verifier.IsBeforeTrustRoot(verifier.LatestEpoch().Epoch) {
		return nil
	}
	return verifier
}

// loadVerifier takes the changes from the store or from another node, unless an earlier call has.
func (e *earlierEpochs) loadVerifier(ctx context.Context, s *Server) (*protocol.Verifier, error) {
	if loaded := e.verifier.Load(); loaded != nil {
		return loaded, nil
	}
	if stored := s.buildStoredVerifier(); stored != nil {
		e.verifier.Store(stored)
		return stored, nil
	}
	root := s.config.Verifier.GetTrustRoot()
	to := s.locateChain(uint64(protocol.AdminChain), cairnv1.Routing_ROUTING_UNSPECIFIED)
	candidates := append(s.listOwnHosts(to), s.listOtherHosts(to)...)
	nodepool.PreferArchives(candidates)
	verifier, err := nodepool.Call(ctx, candidates, nodepool.ReadHedgeDelay, func(ctx context.Context, endpoint *nodepool.Endpoint) (*protocol.Verifier, error) {
		verifier, err := protocol.NewVerifier(s.config.Genesis, s.config.Verifier.Scheme(), nil)
		if err == nil {
			err = extendToTrustRoot(ctx, verifier, endpoint, root)
		}
		return verifier, err
	})
	if err != nil {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED,
			"no reachable node has the committee changes before epoch %d; for a receipt that verifies from that epoch, set first_epoch (--first-epoch): %v",
			root.Epoch, err)
	}
	e.verifier.Store(verifier)
	return verifier, nil
}

// extendToTrustRoot adds the changes that endpoint knows to verifier. They must end at
// root, because the retired keys of earlier committees can sign other sequences.
func extendToTrustRoot(ctx context.Context, verifier *protocol.Verifier, endpoint *nodepool.Endpoint, root *protocol.EpochRecord) error {
	for latest := protocol.Epoch(0); latest < root.Epoch; latest = verifier.LatestEpoch().Epoch {
		response, err := endpoint.Service.ListEpochChanges(ctx, &cairnv1.ListEpochChangesRequest{AfterEpoch: uint64(latest)})
		if err != nil {
			return err
		}
		for _, described := range response.Changes {
			change, err := codec.Decode[protocol.EpochChange](described.Proof)
			if err != nil || change.Certificate.Header.Epoch >= root.Epoch || verifier.AddEpochChange(change) != nil {
				break
			}
		}
		if verifier.LatestEpoch().Epoch == latest {
			break
		}
	}
	if networkID := verifier.Network().ID; verifier.LatestEpoch().ComputeDigest(networkID) != root.ComputeDigest(networkID) {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "its committee changes do not lead from genesis to the record of epoch %d", root.Epoch)
	}
	return nil
}

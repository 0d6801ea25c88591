package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// HasCurrentReplica reports whether a replica follows the network, so that the verifier's latest epoch is the network's.
func (s *Server) HasCurrentReplica() bool {
	for _, p := range s.partitions {
		if status := p.replica.Status(); status.Serving && status.Staleness == nil {
			return true
		}
	}
	return false
}

func (s *Server) isMember(key protocol.PublicKey) bool {
	_, found := s.config.Verifier.LatestEpoch().FindMember(key)
	return found
}

// selectVerifier returns the verifier for a certificate of epoch that endpoint has sent.
func (s *Server) selectVerifier(ctx context.Context, endpoint *nodepool.Endpoint, epoch protocol.Epoch) (*protocol.Verifier, error) {
	switch verifier := s.config.Verifier; {
	case verifier.IsBeforeTrustRoot(epoch):
		return s.earlierEpochs.loadVerifier(ctx, s)
	case epoch > verifier.LatestEpoch().Epoch:
		return verifier, s.fetchEpochChanges(ctx, endpoint)
	default:
		return verifier, nil
	}
}

// fetchEpochChanges verifies and adds the committee changes that endpoint knows.
func (s *Server) fetchEpochChanges(ctx context.Context, endpoint *nodepool.Endpoint) error {
	for verifier := s.config.Verifier; ; {
		previous := verifier.LatestEpoch().Epoch
		response, err := endpoint.Service.ListEpochChanges(ctx, &cairnv1.ListEpochChangesRequest{AfterEpoch: uint64(previous)})
		if err != nil {
			return err
		}
		for _, described := range response.Changes {
			change, err := codec.Decode[protocol.EpochChange](described.Proof)
			if err == nil && change.Certificate.Header.Epoch >= verifier.LatestEpoch().Epoch {
				err = verifier.AddEpochChange(change)
			}
			if err != nil {
				return err
			}
		}
		if verifier.LatestEpoch().Epoch == previous {
			return nil
		}
	}
}

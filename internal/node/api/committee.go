package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// epochSyncInterval is how long the result of syncEpochs is reused.
const epochSyncInterval = time.Second

// epochSync is the latest result of syncEpochs for one partition. Its mutex is held while that runs.
type epochSync struct {
	mutex      sync.Mutex
	finishedAt time.Time
	err        error
}

// HasCurrentReplica reports whether a replica follows the network, so that the verifier's latest epoch is the network's.
func (s *Server) HasCurrentReplica() bool {
	for _, p := range s.partitions {
		if status := p.replica.Status(); status.Serving && status.Staleness == nil {
			return true
		}
	}
	return false
}

// fetchCommittee returns the current committee. Without a current replica, the verifier may
// know only the trust root, so it first asks the hosts of partition id for later changes.
func (s *Server) fetchCommittee(id protocol.PartitionID) (*protocol.EpochRecord, error) {
	if s.HasCurrentReplica() {
		return s.config.Verifier.LatestEpoch(), nil
	}
	latest := &s.getFloor(id).epochSync
	latest.mutex.Lock()
	defer latest.mutex.Unlock()
	if time.Since(latest.finishedAt) > epochSyncInterval {
		latest.err = s.syncEpochs(id)
		latest.finishedAt = time.Now()
	}
	return s.config.Verifier.LatestEpoch(), latest.err
}

// syncEpochs returns nil once the verifier has the changes that a quorum of its latest committee knows. An old
// committee may be much smaller than the current one, so over a third of the listed validators must answer too.
func (s *Server) syncEpochs(id protocol.PartitionID) error {
	ctx, cancel := context.WithTimeout(s.ctx, heightQueryTimeout)
	defer cancel()
	hosts := slices.DeleteFunc(s.pool.ListCandidates(id), func(endpoint *nodepool.Endpoint) bool {
		return endpoint.Archive || endpoint.Key == s.config.Self.Key && s.hasFailedToOpen(id)
	})
	fetchChanges := func(ctx context.Context, endpoint *nodepool.Endpoint) (struct{}, error) {
		return struct{}{}, s.fetchEpochChanges(ctx, endpoint)
	}
	var answered []protocol.PublicKey
	for answer := range nodepool.CallKeys(ctx, hosts, len(hosts), heightQueryTimeout, fetchChanges) {
		if answer.Err != nil {
			break
		}
		answered = append(answered, answer.Key)
		if committee := s.config.Verifier.LatestEpoch(); countMembers(committee, answered) >= committee.Quorum() && 3*len(answered) > len(hosts) {
			return nil
		}
	}
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY,
		"%d validators reported their epoch in partition %d, which is not a quorum of epoch %d", len(answered), id, s.config.Verifier.LatestEpoch().Epoch)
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

// countMembers returns the number of members of committee among keys, which may repeat.
func countMembers(committee *protocol.EpochRecord, keys []protocol.PublicKey) (count int) {
	for _, member := range committee.Members {
		if slices.Contains(keys, member.Key) {
			count++
		}
	}
	return count
}

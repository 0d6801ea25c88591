package api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The node that hosts a partition holds its floor for the whole validator (P5). The validator's other
// nodes read from that host, or after a survey, and raise its floor before they pass on a later height.
//
// They do so with a GetChannels call whose floorHeader signs min_batch_height with the validator's key.
// A host of an earlier release ignores the header, and answers once it has reached that height.
const floorHeader = "Cairn-Floor"

// computeFloorDigest hashes a text whose first byte no hash domain of package protocol uses.
func (s *Server) computeFloorDigest(id protocol.PartitionID, height uint64) protocol.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "cairn floor 1 %x %d %d", s.network.ID[:], id, height))
}

// acceptFloor raises the floor to height, and returns true, if the call of ctx has a floorHeader for it.
func (s *Server) acceptFloor(ctx context.Context, id protocol.PartitionID, height uint64) bool {
	info, isRemote := connect.CallInfoForHandlerContext(ctx)
	if !isRemote {
		return false
	}
	signature, _ := hex.DecodeString(info.RequestHeader().Get(floorHeader)) // A malformed one has the wrong length.
	if len(signature) != len(protocol.Signature{}) || !protocol.Ed25519.Verify(s.config.Self.Key, s.computeFloorDigest(id, height), protocol.Signature(signature)) {
		return false
	}
	s.getFloor(id).raiseTo(height)
	return true
}

// publishFloor must succeed before the server passes on another node's answer. It returns once the validator's host of
// partition id cannot answer below the server's floor: it has accepted that height, or holds no lease with a lower one.
func (s *Server) publishFloor(ctx context.Context, id protocol.PartitionID) error {
	floor := s.getFloor(id)
	height := floor.acknowledged.Load()
	if s.partitions[id] != nil || height <= floor.published.Load() {
		return nil
	}
	leaseExpiry := floor.getLeaseExpiry(s.startedAt)
	for floor.published.Load() < height {
		hosts := s.listCandidates(destination{partition: id, routing: cairnv1.Routing_ROUTING_VALIDATOR})
		if len(hosts) == 0 {
			return nil
		}
		// A host of an earlier release requests no lease, so only a failure lets the expiry count.
		var expired <-chan time.Time
		if floor.hasPublicationFailed.Load() {
			expired = time.After(time.Until(leaseExpiry))
		}
		select {
		case <-s.startPublication(id, hosts[0]):
		case <-expired:
			raiseHeight(&floor.published, height)
		case <-ctx.Done():
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY,
				"the host of partition %d at %s has not accepted batch height %d: %v", id, hosts[0].Address, height, ctx.Err())
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	return nil
}

// startPublication sends the floor to host, unless a call is already running. The channel is closed after the call.
func (s *Server) startPublication(id protocol.PartitionID, host *nodepool.Endpoint) <-chan struct{} {
	floor := s.getFloor(id)
	floor.publicationMutex.Lock()
	defer floor.publicationMutex.Unlock()
	if floor.publication == nil {
		floor.publication = make(chan struct{})
		s.startTask(func() {
			height := floor.acknowledged.Load()
			_, _, err := s.sendFloor(id, host, height)
			floor.hasPublicationFailed.Store(err != nil)
			if err == nil {
				raiseHeight(&floor.published, height)
			} else {
				async.Sleep(s.ctx, heartbeatInterval)
			}
			floor.publicationMutex.Lock()
			defer floor.publicationMutex.Unlock()
			close(floor.publication)
			floor.publication = nil
		})
	}
	return floor.publication
}

// sendFloor returns the height and the process ID in the response to a lease request.
func (s *Server) sendFloor(id protocol.PartitionID, host *nodepool.Endpoint, height uint64) (grantedHeight uint64, processID string, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, heightQueryTimeout)
	defer cancel()
	ctx, info := connect.NewClientContext(ctx)
	signature := s.config.Signer.Sign(s.computeFloorDigest(id, height))
	info.RequestHeader().Set(floorHeader, hex.EncodeToString(signature[:]))
	options := &cairnv1.ReadOptions{MinBatchHeight: height, Routing: cairnv1.Routing_ROUTING_LOCAL, AllowStale: true}
	response, err := host.Service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: uint32(id), Options: options})
	return response.GetPosition().GetBatchHeight(), info.ResponseHeader().Get(floorHeader), err
}

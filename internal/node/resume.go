package node

import (
	"context"

	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// describeRecoveryLog returns what a recovery must know of a hosted partition, apart from its status and its batches.
func (n *node) describeRecoveryLog(ctx context.Context, partition protocol.PartitionID) (*cairnv1.GetRecoveryLogResponse, error) {
	response, hosted := &cairnv1.GetRecoveryLogResponse{}, n.replicas.Load().partitions[partition].replica
	if height, hasState := hosted.FindEarliestStateHeight(); hasState {
		response.EarliestStateHeight = new(uint64(height))
	}
	if h := n.history; h != nil {
		segment, err := offline.FindContinuation(ctx, h.stores, partition, h.partitions[partition].log)
		if err != nil {
			return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "find the end of the history stores: %v", err)
		}
		if segment != nil {
			response.StoredBatchHeight = uint64(segment.Heights.Last)
		}
	}
	for _, statement := range n.verifier.ListResumeStatements() {
		response.ResumeStatements = append(response.ResumeStatements, codec.Encode(statement))
	}
	return response, nil
}

package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxRecoveryLogBytes ends the batches of a GetRecoveryLogResponse.
const maxRecoveryLogBytes = 4 << 20

// GetRecoveryLog implements cairnv1.CairnServiceHandler.
func (s *Server) GetRecoveryLog(ctx context.Context, request *cairnv1.GetRecoveryLogRequest) (*cairnv1.GetRecoveryLogResponse, error) {
	p := s.partitions[protocol.PartitionID(request.Partition)]
	if p == nil || uint32(p.id) != request.Partition {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, "the node runs no replica of partition %d", request.Partition)
	}
	if request.LastBatchHeight == 0 {
		return s.config.DescribeRecoveryLog(ctx, p.id)
	}
	if request.FirstBatchHeight == 0 || request.FirstBatchHeight > request.LastBatchHeight {
		return nil, newRequestError("first_batch_height is %d, expected 1 to %d", request.FirstBatchHeight, request.LastBatchHeight)
	}
	if status := p.replica.Status(); status.Phase == replica.PhaseStopped {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_STOPPED, "partition %d is %s", p.id, explainPhase(status))
	}
	release, err := acquireReadSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	response := &cairnv1.GetRecoveryLogResponse{}
	for height, byteCount := request.FirstBatchHeight, 0; height <= request.LastBatchHeight && byteCount < maxRecoveryLogBytes; height++ {
		batch, err := p.replica.ReadBatch(protocol.BatchHeight(height))
		if err == nil {
			err = p.checkBatchNotStopped(batch)
		}
		if err != nil {
			return nil, err
		}
		certificate := codec.Encode(batch.Certificate)
		response.Certificates, response.Bodies = append(response.Certificates, certificate), append(response.Bodies, batch.Body.Encoded())
		byteCount += len(certificate) + len(batch.Body.Encoded())
	}
	return response, nil
}

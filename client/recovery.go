package client

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ReadRecoveryLog returns the verified batches from first to last that node holds, also if it waits for a
// resume statement. It is for "cairn resume": that statement may discard them.
func (c *Client) ReadRecoveryLog(ctx context.Context, node Node, partition PartitionID, first, last BatchHeight) (batches []*CertifiedBatch, _ error) {
	for first <= last {
		response, err := c.ConnectNode(node).GetRecoveryLog(ctx, &cairnv1.GetRecoveryLogRequest{
			Partition: uint32(partition), FirstBatchHeight: uint64(first), LastBatchHeight: uint64(last),
		})
		if err != nil {
			return nil, cairnv1.ConvertError(err)
		}
		if len(response.Bodies) == 0 || len(response.Bodies) != len(response.Certificates) {
			return nil, newProofError("response has %d certificates and %d bodies", len(response.Certificates), len(response.Bodies))
		}
		for index, body := range response.Bodies {
			batch, err := c.decodeBatch(ctx, &cairnv1.StreamBatchesResponse{Certificate: response.Certificates[index], Body: body}, partition, first)
			if err != nil {
				return nil, err
			}
			batches, first = append(batches, batch), first+1
		}
	}
	return batches, nil
}

// DecodeLockedBatch verifies GetRecoveryLogResponse.Lock and LockedBody. The result's certificate is that lock, which confirms nothing.
func (c *Client) DecodeLockedBatch(ctx context.Context, partition PartitionID, response *cairnv1.GetRecoveryLogResponse) (*CertifiedBatch, error) {
	lock, err := codec.Decode[protocol.Certificate](response.Lock)
	if err != nil {
		return nil, err
	}
	if lock.Header.Partition != partition {
		return nil, newProofError("lock is for partition %d, expected %d", lock.Header.Partition, partition)
	}
	if err := c.verifyWithEpochs(ctx, lock, func() error { return c.verifier.VerifyLock(lock) }); err != nil {
		return nil, err
	}
	return formats.DecodeBatch(c.network, partition, lock, response.LockedBody)
}

// DecodeResumeStatement verifies an element of GetRecoveryLogResponse.ResumeStatements.
func (c *Client) DecodeResumeStatement(encoded []byte) (*protocol.ResumeStatement, error) {
	statement, err := codec.Decode[protocol.ResumeStatement](encoded)
	if err != nil {
		return nil, err
	}
	return statement, c.verifier.VerifyPastResumeStatement(statement)
}

// VerifyResumeSigners returns an error unless the governance of the latest known epoch has signed statement, and that of
// each epoch whose end statement discards. A node can be in any of those epochs, and verifies only with its own.
func (c *Client) VerifyResumeSigners(statement *protocol.ResumeStatement) error {
	records := []*protocol.EpochRecord{c.verifier.LatestEpoch()}
	for _, change := range c.verifier.ListEpochChanges(0) {
		if header := &change.Certificate.Header; statement.DiscardsBatch(protocol.NewKnownBatch(header)) {
			record, _ := c.verifier.FindEpoch(header.Epoch)
			records = append(records, record)
		}
	}
	for _, record := range records {
		if err := record.VerifyGovernanceSignatures(c.verifier.Scheme(), statement.ComputeDigest(c.verifier.Network().ID), statement.Signatures); err != nil {
			return err
		}
	}
	return nil
}

package replica

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ReadBatch reads a durable batch from the log. It blocks, and its error may
// wrap storage.ErrPruned or storage.ErrNotFound.
func (r *Replica) ReadBatch(height protocol.BatchHeight) (batch *protocol.CertifiedBatch, err error) {
	err = r.visitBatches(height, 1, func(certificate *protocol.Certificate, body []byte) (err error) {
		batch, err = r.decodeBatch(certificate, body)
		return err
	})
	return batch, err
}

// ReadChainBlocks is ReadBatch for only the blocks of chain id, in height order.
func (r *Replica) ReadChainBlocks(height protocol.BatchHeight, id protocol.ChainID) (proofs []*protocol.BlockProof, err error) {
	err = r.visitBatches(height, 1, func(certificate *protocol.Certificate, body []byte) (err error) {
		proofs, err = protocol.ExtractChainBlocks(certificate, body, id)
		return err
	})
	return proofs, err
}

// batchVisitor receives a logged batch, whose body it must check against the certificate.
type batchVisitor func(certificate *protocol.Certificate, encodedBody []byte) error

// visitBatches calls visit for 1 to maxCount consecutive batches.
func (r *Replica) visitBatches(first protocol.BatchHeight, maxCount int, visit batchVisitor) error {
	logged, err := r.config.Log.ReadBatches(first, maxCount, maxLogReadBytes)
	if err != nil {
		return err
	}
	for index, batch := range logged {
		certificate, err := codec.Decode[protocol.Certificate](batch.Certificate)
		if err != nil {
			return fmt.Errorf("certificate %d of partition %d: %w", first+protocol.BatchHeight(index), r.config.Partition, err)
		}
		if err := visit(certificate, batch.Body); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) decodeBatch(certificate *protocol.Certificate, encodedBody []byte) (*protocol.CertifiedBatch, error) {
	body, summary, err := protocol.DecodeBody(r.network, r.config.Partition, encodedBody)
	if err == nil {
		err = summary.Check(&certificate.Header)
	}
	if err != nil {
		return nil, fmt.Errorf("batch %d of partition %d: %w", certificate.Header.Height, r.config.Partition, err)
	}
	return &protocol.CertifiedBatch{Certificate: certificate, Body: body, Summary: summary}, nil
}

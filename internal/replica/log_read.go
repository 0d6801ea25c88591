package replica

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ReadBatch reads a durable batch from the log. It blocks, and its error may
// wrap storage.ErrPruned or storage.ErrNotFound.
func (r *Replica) ReadBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	batches, err := r.readBatches(height, 1, r.decodeBatch)
	if err != nil {
		return nil, err
	}
	return batches[0], nil
}

// ReadChainBlocks is ReadBatch for only the blocks of chain id, in height order.
func (r *Replica) ReadChainBlocks(height protocol.BatchHeight, id protocol.ChainID) ([]*protocol.BlockProof, error) {
	logged, err := r.config.Log.ReadBatches(height, 1, 0)
	if err != nil {
		return nil, err
	}
	certificate, err := r.decodeLoggedCertificate(height, logged[0].Certificate)
	if err != nil {
		return nil, err
	}
	return protocol.ExtractChainBlocks(certificate, logged[0].Body, id)
}

// batchDecoder checks a body against its certificate and decodes it. It runs outside the loop.
type batchDecoder func(certificate *protocol.Certificate, encodedBody []byte) (*protocol.CertifiedBatch, error)

// readBatches returns from 1 to maxCount consecutive batches.
func (r *Replica) readBatches(first protocol.BatchHeight, maxCount int, decode batchDecoder) ([]*protocol.CertifiedBatch, error) {
	logged, err := r.config.Log.ReadBatches(first, maxCount, maxLogReadBytes)
	if err != nil {
		return nil, err
	}
	batches := make([]*protocol.CertifiedBatch, len(logged))
	for index, batch := range logged {
		certificate, err := r.decodeLoggedCertificate(first+protocol.BatchHeight(index), batch.Certificate)
		if err != nil {
			return nil, err
		}
		if batches[index], err = decode(certificate, batch.Body); err != nil {
			return nil, err
		}
	}
	return batches, nil
}

func (r *Replica) decodeLoggedCertificate(height protocol.BatchHeight, encoded []byte) (*protocol.Certificate, error) {
	certificate, err := codec.Decode[protocol.Certificate](encoded)
	if err != nil {
		return nil, fmt.Errorf("certificate %d of partition %d: %w", height, r.config.Partition, err)
	}
	return certificate, nil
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

package replica

import (
	"bytes"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// ReadBatch reads a durable batch from the log or the history store. It blocks, and its error may
// wrap storage.ErrPruned, storage.ErrCorrupt or storage.ErrNotFound.
func (r *Replica) ReadBatch(height protocol.BatchHeight) (*engine.Batch, error) {
	if err := r.checkBatchLinked(height); err != nil {
		return nil, err
	}
	return r.readBatch(height)
}

// checkBatchLinked returns an error for a validator's batch below the gap of a restore, if a retired committee has certified
// the last batch before that gap. Unless it is endorsed, only the missing parent hashes could show that it is not forged. It blocks.
func (r *Replica) checkBatchLinked(height protocol.BatchHeight) error {
	if r.config.Archive {
		return nil
	}
	for _, gap := range r.config.Log.ListSkippedRanges() {
		if first, _ := r.config.Log.Bounds(); gap.First <= height || height < first {
			continue
		}
		header, err := r.config.Log.ReadHeader(gap.First - 1)
		if err != nil || header.Epoch < r.config.Verifier.LatestEpoch().Epoch && height > r.findEndorsedHeight(header) {
			return gapError{fmt.Errorf("batch %d of partition %d is unverified: this node lacks batches %s, which link it to the current committee",
				height, r.config.Partition, protocol.BatchRanges{gap})}
		}
		break
	}
	return nil
}

// readBatch is ReadBatch without checkBatchLinked.
func (r *Replica) readBatch(height protocol.BatchHeight) (batch *engine.Batch, err error) {
	err = r.visitBatches(r.readLoggedBatches, height, 1, func(certificate *protocol.Certificate, body []byte) (err error) {
		batch, err = r.decodeBatch(certificate, body)
		return err
	})
	return batch, err
}

// VisitBatch is ReadBatch without decoding the body. visit must check the body against the certificate, and must not
// retain it. If visit fails for the log's copy, it may be called again with that of a history store.
func (r *Replica) VisitBatch(height protocol.BatchHeight, visit func(certificate *protocol.Certificate, encodedBody []byte) error) error {
	if err := r.checkBatchLinked(height); err != nil {
		return err
	}
	checkVotes := r.refiller.storedVotes.startRead()
	visitLogged := func(batch storage.LoggedBatch) error {
		if _, err := checkVotes(height, []storage.LoggedBatch{batch}); err != nil {
			return err
		}
		certificate, err := r.decodeLoggedCertificate(height, bytes.Clone(batch.Certificate))
		if err != nil {
			return err
		}
		return visit(certificate, batch.Body)
	}
	err := r.config.Log.VisitBatch(height, visitLogged)
	if err == nil {
		return nil
	}
	stored, err := r.readStoredBatches(err, height, 1, 0)
	if err != nil {
		return err
	}
	return visitLogged(stored[0])
}

// batchVisitor receives a logged batch, whose body it must check against the certificate.
type batchVisitor func(certificate *protocol.Certificate, encodedBody []byte) error

// batchReader is readLoggedBatches or readUncheckedBatches.
type batchReader func(first protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error)

// visitBatches calls visit for 1 to maxCount consecutive batches.
func (r *Replica) visitBatches(read batchReader, first protocol.BatchHeight, maxCount int, visit batchVisitor) error {
	logged, err := read(first, maxCount, maxLogReadBytes)
	if err != nil {
		return err
	}
	for index, batch := range logged {
		certificate, err := r.decodeLoggedCertificate(first+protocol.BatchHeight(index), batch.Certificate)
		if err != nil {
			return err
		}
		if err := visit(certificate, batch.Body); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) decodeLoggedCertificate(height protocol.BatchHeight, encoded []byte) (*protocol.Certificate, error) {
	certificate, err := codec.Decode[protocol.Certificate](encoded)
	if err != nil {
		return nil, fmt.Errorf("certificate %d of partition %d: %w", height, r.config.Partition, err)
	}
	return certificate, nil
}

func (r *Replica) decodeBatch(certificate *protocol.Certificate, encodedBody []byte) (*engine.Batch, error) {
	batch, err := versions.DecodeBatch(r.network, r.config.Partition, certificate, encodedBody)
	if err != nil {
		return nil, fmt.Errorf("batch %d of partition %d: %w", certificate.Header.Height, r.config.Partition, err)
	}
	return batch, nil
}

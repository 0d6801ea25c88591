package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/storage"
)

// authenticateRange returns the log entries of consecutive batches that end at last. It requires one
// hash chain through the stored batches on both sides, and valid votes, because each certificate is
// served as a proof. highest is the highest verified certificate, or the attested end of a probe. It blocks.
func authenticateRange(config *Config, highest *protocol.Certificate, last protocol.BatchHeight, batches []catchup.Batch) ([]storage.Entry, error) {
	expectedHash := highest.Header.ComputeHash()
	if highest.Header.Height != last {
		child, err := config.Log.ReadHeader(last + 1)
		if err != nil {
			return nil, err
		}
		expectedHash = child.Parent
	}
	first, entries := last+1-protocol.BatchHeight(len(batches)), make([]storage.Entry, 2*len(batches))
	for index, batch := range slices.Backward(batches) {
		certificate, err := codec.Decode[protocol.Certificate](batch.Certificate)
		if err != nil {
			return nil, err
		}
		header, height := &certificate.Header, first+protocol.BatchHeight(index)
		if header.ComputeHash() != expectedHash || header.BodyHash != protocol.ComputeBodyHash(batch.Body) {
			return nil, fmt.Errorf("%w: fetched batch %d is not the parent of batch %d", protocol.ErrInvalidCertificate, height, height+1)
		}
		if !config.Verifier.IsBeforeTrustRoot(header.Epoch) {
			err = config.Verifier.VerifyCertificate(certificate)
		} else if err = config.Verifier.VerifyStoredVotes(certificate); errors.Is(err, protocol.ErrUnknownEpoch) {
			err = nil // The storedVoteChecker waits for the record.
		}
		if err != nil {
			return nil, err
		}
		entries[2*index] = storage.Entry{Kind: storage.EntryBody, Height: height, HeaderHash: expectedHash, Data: batch.Body}
		entries[2*index+1] = storage.Entry{Kind: storage.EntryCertificate, Height: height, HeaderHash: expectedHash, Data: batch.Certificate}
		expectedHash = header.Parent
	}
	if parent, err := config.Log.ReadHeader(first - 1); err == nil && parent.ComputeHash() != expectedHash {
		return nil, fmt.Errorf("%w: fetched batch %d does not extend the stored batch %d", protocol.ErrInvalidCertificate, first, first-1)
	}
	return entries, nil
}

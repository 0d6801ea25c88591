package catchup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// ErrBeforeTrustRoot reports votes that the node can never verify. Unless a HeaderChain
// can authenticate the batches, it leads to a restore, like a pruned batch.
var ErrBeforeTrustRoot = errors.New("the epoch is before the trust root")

// IsInTail reports whether header precedes pivot in the same epoch. pivot may be nil.
func IsInTail(header, pivot *protocol.Header) bool {
	return pivot != nil && header.Height < pivot.Height && header.Epoch == pivot.Epoch
}

// VerifyResponse authenticates consecutive batches by their votes and by parent hashes. It checks the votes of the last one,
// and of all others that are not in the tail of deferringPivot, which may be nil. The caller must check the rest before it serves them.
// The batches must agree with ancestors. If the last one precedes the trust root, the result ends at the last in ancestors.
func (c *Config) VerifyResponse(response *Response, ancestors HeaderChain, deferringPivot *protocol.Header) ([]*protocol.Certificate, error) {
	linkedCount := 0
	certificates := make([]*protocol.Certificate, len(response.Batches))
	// unverified has the certificates whose votes are verified together, when the loop reaches the last batch.
	var unverified []*protocol.Certificate
	for index, batch := range response.Batches {
		certificate, err := codec.Decode[protocol.Certificate](slices.Clone(batch.Certificate)) // It outlives the payload.
		if err != nil {
			return nil, err
		}
		header, height := &certificate.Header, response.From+protocol.BatchHeight(index)
		if header.Partition != c.Partition || header.Height != height || header.BodyHash != protocol.ComputeBodyHash(batch.Body) ||
			index > 0 && header.Parent != certificates[index-1].Header.ComputeHash() {
			return nil, fmt.Errorf("%w: fetched batch %d does not match its position, body or parent", protocol.ErrInvalidCertificate, height)
		}
		// Otherwise a retired committee's votes could authenticate a parent that names the current epoch.
		if index > 0 && header.Epoch != certificates[index-1].Header.NextEpoch() {
			return nil, fmt.Errorf("%w: fetched batch %d has epoch %d, expected %d",
				protocol.ErrInvalidCertificate, height, header.Epoch, certificates[index-1].Header.NextEpoch())
		}
		certificates[index] = certificate
		if ancestors.ContainsHeader(header) {
			linkedCount = index + 1
		} else if ancestors.HasHeight(height) {
			return nil, fmt.Errorf("%w: fetched batch %d is not an ancestor of batch %d", protocol.ErrInvalidCertificate, height, ancestors.Anchor.Height)
		}
		if index == len(certificates)-1 || c.Archive && c.Verifier.IsBeforeTrustRoot(header.Epoch) {
			if err := c.Verifier.VerifyOldCertificates(unverified); err != nil {
				return nil, err
			}
			if c.Verifier.IsBeforeTrustRoot(header.Epoch) {
				if linkedCount > 0 && !c.Archive {
					return certificates[:linkedCount], nil
				}
				return nil, fmt.Errorf("fetched batch %d has epoch %d: %w", height, header.Epoch, ErrBeforeTrustRoot)
			}
			if err := c.Verifier.VerifyCertificate(certificate); err != nil {
				return nil, err
			}
		} else if !c.Verifier.IsBeforeTrustRoot(header.Epoch) && !IsInTail(header, deferringPivot) {
			// Only parent hashes can authenticate a batch that precedes the trust root.
			unverified = append(unverified, certificate)
		}
	}
	return certificates, nil
}

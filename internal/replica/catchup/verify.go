package catchup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// errBeforeTrustRoot reports votes that the node can never verify. Like a pruned batch, it leads to a restore.
var errBeforeTrustRoot = errors.New("the epoch is before the trust root")

// VerifyResponse authenticates consecutive batches by the last one's votes and by
// parent hashes. An archive serves every certificate as a proof, so it checks all votes.
// A validator checks those of savepoints, which it offers as pivots. tip ends the log, and may be nil.
func (c *Config) VerifyResponse(response *Response, tip *protocol.Certificate) ([]*protocol.Certificate, error) {
	certificates := make([]*protocol.Certificate, len(response.Batches))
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
		if c.Archive || index == len(certificates)-1 {
			if c.Verifier.IsBeforeTrustRoot(header.Epoch) {
				return nil, fmt.Errorf("fetched batch %d has epoch %d: %w", height, header.Epoch, errBeforeTrustRoot)
			}
			if err := c.Verifier.VerifyCertificate(certificate); err != nil {
				return nil, err
			}
		} else if tip != nil && c.Verifier.Network().IsSavepoint(header, tip.Header.Timestamp) {
			// Only parent hashes can authenticate a batch that precedes the trust root.
			if err := c.Verifier.VerifyCertificate(certificate); err != nil && !errors.Is(err, protocol.ErrUnknownEpoch) {
				return nil, err
			}
		}
		certificates[index], tip = certificate, certificate
	}
	return certificates, nil
}

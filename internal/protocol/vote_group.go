package protocol

import (
	"fmt"
	"slices"
)

// maxGroupVotes bounds the memory of a batch verification, and the work of finding an invalid vote in it.
const maxGroupVotes = 2048

// voteGroup collects the votes of certificates for one batch verification.
type voteGroup struct {
	epoch  Epoch
	scheme Scheme
	// checks has the votes of certificates, in their order.
	checks       []SignatureCheck
	certificates []*Certificate
}

// startCertificate precedes the addition of the votes of certificate to g.checks.
// It first verifies the earlier votes, if the group is full or of another epoch, whose scheme may differ.
func (g *voteGroup) startCertificate(scheme Scheme, certificate *Certificate) error {
	if certificate.Header.Epoch != g.epoch || len(g.checks)+len(certificate.Votes) > maxGroupVotes {
		if err := g.verifyChecks(); err != nil {
			return err
		}
	}
	g.epoch, g.scheme = certificate.Header.Epoch, scheme
	g.checks = slices.Grow(g.checks, len(certificate.Votes))
	g.certificates = append(g.certificates, certificate)
	return nil
}

// verifyChecks empties g, or returns an error that names the first certificate with an invalid signature.
func (g *voteGroup) verifyChecks() error {
	if len(g.checks) == 0 {
		return nil
	}
	allValid, valid := g.scheme.VerifyBatch(g.checks)
	if allValid {
		g.checks, g.certificates = g.checks[:0], g.certificates[:0]
		return nil
	}
	invalid := g.certificates
	for index := slices.Index(valid, false); index >= len(invalid[0].Votes); invalid = invalid[1:] {
		index -= len(invalid[0].Votes)
	}
	return newCertificateError(&invalid[0].Header, "has an invalid signature")
}

func newCertificateError(header *Header, cause string) error {
	return fmt.Errorf("%w: batch %d of partition %d %s", ErrInvalidCertificate, header.Height, header.Partition, cause)
}

package delivery

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// AnnounceCertificate tells this validator's Registry that certificate, which the
// caller has verified, certifies the batch of bundles.
func (s *Service) AnnounceCertificate(certificate *protocol.Certificate, bundles []protocol.Bundle) {
	if slices.ContainsFunc(bundles, func(bundle protocol.Bundle) bool { return bundle.Destination != s.config.Partition }) {
		s.fetcher.AnnounceHeader(&certificate.Header)
	}
}

// FetchCertificates asks this validator's Registry, and then leader, about the headers that
// VerifyEvidence reported missing. It calls done exactly once, within the retry interval.
func (s *Service) FetchCertificates(leader protocol.PublicKey, headerHashes []protocol.Hash, done func(areCertified bool)) {
	s.fetcher.FetchCertificates(leader, headerHashes, func(err error) { done(err == nil) })
}

func (s *Selection) findOmitted(headerHash protocol.Hash) *protocol.Certificate {
	return s.omitted[headerHash]
}

// EncodeEvidence returns the argument of VerifyEvidence for a proposal in round.
// Only round 0 omits votes, so progress never depends on a notice or a fetch.
func (s *Selection) EncodeEvidence(round protocol.Round) []byte {
	evidence := codec.AppendCount(nil, len(s.proofs))
	for _, entry := range s.proofs {
		delivery := entry.delivery
		header := &delivery.Certificate.Header
		if round == 0 && delivery.Checkpoint == nil {
			s.omitted[header.ComputeHash()], delivery.Certificate.Votes = &entry.delivery.Certificate, nil
		}
		evidence = delivery.AppendTo(evidence)
	}
	return evidence
}

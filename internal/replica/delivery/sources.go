package delivery

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A batch has a source in nearly every partition, and the votes of those sources
// would cost more to send and verify than its own payments. So evidence omits the
// votes of source batches. A voter learns that they are certified from its own
// validator's node for the source partition, which holds the same key and has
// verified them already. If that node is down or slow, the voter fetches the
// votes from the leader. See journal/source-certificates.md.

// certificateFetch is a voter's wait for the votes that evidence omitted.
type certificateFetch struct {
	headerHashes []protocol.Hash
	done         func(areCertified bool)
}

// AnnounceCertificate tells this validator's nodes for the destinations of
// bundles that certificate, which the caller has verified, certifies their batch.
func (s *Service) AnnounceCertificate(certificate *protocol.Certificate, bundles []protocol.Bundle) {
	notice := codec.AppendArrays([]byte{kindCertifiedNotice}, []protocol.Hash{certificate.Header.ComputeHash()})
	for index, bundle := range bundles {
		switch destination := bundle.Destination; {
		case destination == s.config.Partition || index > 0 && bundles[index-1].Destination == destination:
		case s.routes[destination].leader == s.config.Self:
			// A leader serves the votes to others, so it must know that these exact ones are valid.
			s.sendVerifiedCertificate(destination, certificate)
		default:
			s.config.Send(s.config.Self, destination, notice)
		}
	}
}

// FetchCertificates asks leader for the certificates that VerifyEvidence
// reported missing. It calls done exactly once, within the retry interval.
func (s *Service) FetchCertificates(leader protocol.PublicKey, headerHashes []protocol.Hash, done func(areCertified bool)) {
	fetch := &certificateFetch{headerHashes, done}
	s.fetches = append(s.fetches, fetch)
	s.counters.CertificateFetches++
	s.config.Send(leader, s.config.Partition, codec.AppendArrays([]byte{kindCertificateRequest}, headerHashes))
	s.config.Loop.Schedule(s.config.Options.RetryInterval, func() {
		s.completeFetches()
		if index := slices.Index(s.fetches, fetch); index >= 0 {
			s.fetches = slices.Delete(s.fetches, index, index+1)
			done(false)
		}
	})
}

func (s *Service) completeFetches() {
	fetches := s.fetches
	s.fetches = nil
	for _, fetch := range fetches {
		if fetch.headerHashes = slices.DeleteFunc(fetch.headerHashes, s.config.Verifier.IsCertified); len(fetch.headerHashes) == 0 {
			fetch.done(true)
		} else {
			s.fetches = append(s.fetches, fetch)
		}
	}
}

func decodeHeaderHashes(encoded []byte) ([]protocol.Hash, error) {
	reader := codec.NewReader(encoded)
	hashes := codec.ReadArrays[protocol.Hash](reader, protocol.MaxEvidenceDeliveries)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: header hashes: %w", ErrInvalidDelivery, err)
	}
	return hashes, nil
}

func (s *Service) handleCertifiedNotice(from protocol.PublicKey, encoded []byte) error {
	if from != s.config.Self {
		return fmt.Errorf("%w: certified notice is from another validator, %s", ErrInvalidDelivery, from)
	}
	hashes, err := decodeHeaderHashes(encoded)
	for _, hash := range hashes {
		s.config.Verifier.MarkCertified(hash)
	}
	s.completeFetches()
	return err
}

// handleCertificateRequest answers each peer once for the latest selection.
func (s *Service) handleCertificateRequest(from protocol.PublicKey, encoded []byte) error {
	hashes, err := decodeHeaderHashes(encoded)
	selection := s.latestSelection
	if err != nil || selection == nil || slices.Contains(selection.answeredPeers, from) {
		return err
	}
	var certificates []protocol.Certificate
	for _, hash := range hashes[:min(len(hashes), len(selection.omitted))] {
		if certificate := selection.omitted[hash]; certificate != nil {
			certificates = append(certificates, *certificate)
		}
	}
	if len(certificates) == len(hashes) {
		selection.answeredPeers = append(selection.answeredPeers, from)
		s.config.Send(from, s.config.Partition, codec.AppendList([]byte{kindCertificates}, certificates))
	}
	return nil
}

func (s *Service) handleCertificates(from protocol.PublicKey, encoded []byte) error {
	reader := codec.NewReader(encoded)
	certificates := codec.ReadList[protocol.Certificate](reader, protocol.MaxEvidenceDeliveries)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: certificates: %w", ErrInvalidDelivery, err)
	}
	for index := range certificates {
		if certificate := &certificates[index]; from == s.config.Self {
			s.config.Verifier.MarkVerified(certificate)
		} else if s.isAwaited(certificate.Header.ComputeHash()) {
			if err := s.config.Verifier.VerifyCertificate(certificate); err != nil {
				return err
			}
		}
	}
	s.completeFetches()
	return nil
}

func (s *Service) isAwaited(headerHash protocol.Hash) bool {
	return slices.ContainsFunc(s.fetches, func(fetch *certificateFetch) bool { return slices.Contains(fetch.headerHashes, headerHash) })
}

// EncodeEvidence returns the argument of VerifyEvidence for a proposal in round.
// Only round 0 omits votes, so progress never depends on a notice or a fetch.
func (s *Selection) EncodeEvidence(round protocol.Round) []byte {
	evidence := codec.AppendCount(nil, len(s.proofs))
	for _, entry := range s.proofs {
		delivery := entry.delivery
		if header := &delivery.Certificate.Header; round == 0 && delivery.Checkpoint == nil {
			s.omitted[header.ComputeHash()], delivery.Certificate.Votes = &entry.delivery.Certificate, nil
		}
		evidence = delivery.AppendTo(evidence)
	}
	return evidence
}

package delivery

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A batch has a source in nearly every partition, and the votes of those sources
// would cost more to send and verify than its own payments. So evidence omits the
// votes of source batches. A voter learns that they are certified from its own
// validator, whose nodes hold the same key and have verified them already. If
// those are down or slow, the voter fetches the votes from the leader. See docs/internals/backlogs.md#delivery.

// certificateFetch is a voter's wait for the votes that evidence omitted.
type certificateFetch struct {
	headerHashes []protocol.Hash
	leader       protocol.PublicKey
	isRequested  bool
	done         func(areCertified bool)
}

// AnnounceCertificate tells this validator's Registry that certificate, which the
// caller has verified, certifies the batch of bundles.
func (s *Service) AnnounceCertificate(certificate *protocol.Certificate, bundles []protocol.Bundle) {
	if slices.ContainsFunc(bundles, func(bundle protocol.Bundle) bool { return bundle.Destination != s.config.Partition }) {
		s.sendToRegistry(kindCertifiedNotice, []protocol.Hash{certificate.Header.ComputeHash()})
	}
}

// sendToRegistry uses one node of the validator. The choice varies with the key, so that no partition has all registries.
func (s *Service) sendToRegistry(kind messageKind, headerHashes []protocol.Hash) {
	registry := protocol.PartitionID(int(s.config.Self[0]) % s.network.PartitionCount)
	s.sendMessage(s.config.Self, registry, kind, &hashList{s.config.Partition, headerHashes})
}

// FetchCertificates asks this validator's Registry, and then leader, about the headers that
// VerifyEvidence reported missing. It calls done exactly once, within the retry interval.
func (s *Service) FetchCertificates(leader protocol.PublicKey, headerHashes []protocol.Hash, done func(areCertified bool)) {
	fetch := &certificateFetch{headerHashes: headerHashes, leader: leader, done: done}
	s.fetches = append(s.fetches, fetch)
	s.sendToRegistry(kindCertifiedQuery, headerHashes)
	if s.isRegistrySilent {
		s.requestCertificates(fetch)
	}
	s.config.Loop.Schedule(s.config.Options.RetryInterval/registryTimeoutDivisor, func() {
		s.completeFetches()
		if len(fetch.headerHashes) > 0 && !fetch.isRequested {
			s.isRegistrySilent = true
			s.requestCertificates(fetch)
		}
	})
	s.config.Loop.Schedule(s.config.Options.RetryInterval, func() {
		s.completeFetches()
		if index := slices.Index(s.fetches, fetch); index >= 0 {
			s.fetches = slices.Delete(s.fetches, index, index+1)
			done(false)
		}
	})
}

func (s *Service) requestCertificates(fetch *certificateFetch) {
	if !fetch.isRequested {
		fetch.isRequested = true
		s.counters.CertificateFetches++
		s.sendMessage(fetch.leader, s.config.Partition, kindCertificateRequest, &hashList{s.config.Partition, fetch.headerHashes})
	}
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

func (s *Service) handleCertifiedAnswer(answer *hashList) {
	s.isRegistrySilent = false
	for _, hash := range answer.hashes {
		s.config.Verifier.MarkCertified(hash)
	}
	s.completeFetches()
	for _, fetch := range s.fetches {
		s.requestCertificates(fetch)
	}
}

// handleCertificateRequest answers each peer once for the latest selection.
func (s *Service) handleCertificateRequest(from protocol.PublicKey, hashes []protocol.Hash) {
	selection := s.latestSelection
	if selection == nil || slices.Contains(selection.answeredPeers, from) {
		return
	}
	var certificates certificateList
	for _, hash := range hashes[:min(len(hashes), len(selection.omitted))] {
		if certificate := selection.omitted[hash]; certificate != nil {
			certificates = append(certificates, *certificate)
		}
	}
	if len(certificates) == len(hashes) {
		selection.answeredPeers = append(selection.answeredPeers, from)
		s.sendMessage(from, s.config.Partition, kindCertificates, &certificates)
	}
}

func (s *Service) handleCertificates(certificates certificateList) error {
	for index := range certificates {
		if certificate := &certificates[index]; s.isAwaited(certificate.Header.ComputeHash()) {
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
		header := &delivery.Certificate.Header
		if round == 0 && delivery.Checkpoint == nil {
			s.omitted[header.ComputeHash()], delivery.Certificate.Votes = &entry.delivery.Certificate, nil
		}
		evidence = delivery.AppendTo(evidence)
	}
	return evidence
}

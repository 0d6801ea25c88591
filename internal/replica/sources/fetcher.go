package sources

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// registryTimeoutDivisor gives the part of Config.Timeout for which a voter waits for its validator's Registry.
const registryTimeoutDivisor = 20

// Config connects a Fetcher to its partition.
type Config struct {
	Partition protocol.PartitionID
	Self      protocol.PublicKey
	Verifier  *protocol.Verifier
	Loop      eventloop.Loop
	// Send transmits payload on the delivery lane, to a validator's node for partition.
	Send    func(to protocol.PublicKey, partition protocol.PartitionID, payload []byte)
	Timeout time.Duration
}

// Fetcher is the part of one partition on one node, as a source, as a voter and as a leader. It runs on the loop.
type Fetcher struct {
	config           Config
	fetches          []*certificateFetch
	isRegistrySilent bool
	requestCount     uint64
	// findOmitted, if not nil, searches the evidence of this node's latest proposal, whose votes answeredPeers have got.
	findOmitted   func(headerHash protocol.Hash) *protocol.Certificate
	answeredPeers []protocol.PublicKey
}

// certificateFetch is a voter's wait for the votes that evidence omitted.
type certificateFetch struct {
	headerHashes []protocol.Hash
	leader       protocol.PublicKey
	isRequested  bool
	done         func(error)
}

// NewFetcher returns a Fetcher that has nothing to do.
func NewFetcher(config Config) *Fetcher { return &Fetcher{config: config} }

// CountRequests returns the number of proposals for which f has asked the leader.
func (f *Fetcher) CountRequests() uint64 { return f.requestCount }

// AnnounceHeader tells this validator's Registry that the caller has verified a certificate of header.
func (f *Fetcher) AnnounceHeader(header *protocol.Header) {
	f.sendToRegistry(kindCertifiedNotice, []protocol.Hash{header.ComputeHash()})
}

// AnnounceHash makes this validator's Registry treat hash like that of a certified header.
func (f *Fetcher) AnnounceHash(hash protocol.Hash) {
	f.config.Verifier.MarkCertified(hash)
	f.sendToRegistry(kindCertifiedNotice, []protocol.Hash{hash})
}

// SetProposal makes f answer each peer once with the results of findOmitted, which is nil for an unknown header.
func (f *Fetcher) SetProposal(findOmitted func(headerHash protocol.Hash) *protocol.Certificate) {
	f.findOmitted, f.answeredPeers = findOmitted, nil
}

// FetchCertificates asks this validator's Registry, and then leader, about headers that are not known to be
// certified. It calls done exactly once, within the timeout, and with nil if they all are.
func (f *Fetcher) FetchCertificates(leader protocol.PublicKey, headerHashes []protocol.Hash, done func(error)) {
	fetch := &certificateFetch{headerHashes: headerHashes, leader: leader, done: done}
	f.fetches = append(f.fetches, fetch)
	f.sendToRegistry(kindCertifiedQuery, headerHashes)
	if f.isRegistrySilent {
		f.requestCertificates(fetch)
	}
	f.config.Loop.Schedule(f.config.Timeout/registryTimeoutDivisor, func() {
		f.completeFetches()
		if len(fetch.headerHashes) > 0 && !fetch.isRequested {
			f.isRegistrySilent = true
			f.requestCertificates(fetch)
		}
	})
	f.config.Loop.Schedule(f.config.Timeout, func() {
		f.completeFetches()
		if index := slices.Index(f.fetches, fetch); index >= 0 {
			f.fetches = slices.Delete(f.fetches, index, index+1)
			done(fmt.Errorf("the votes or the retention notice of a source batch did not arrive within %s", f.config.Timeout))
		}
	})
}

// HandleMessage processes a payload for which IsMessage holds, and which the Registry has not processed.
func (f *Fetcher) HandleMessage(from protocol.PublicKey, payload []byte) error {
	kind := messageKind(payload[0])
	if kind == kindCertificates {
		certificates, err := codec.Decode[certificateList](payload[1:])
		if err != nil {
			return err
		}
		return f.handleCertificates(*certificates)
	}
	received, err := codec.Decode[hashList](payload[1:])
	switch {
	case err != nil:
		return err
	case kind == kindCertificateRequest:
		f.handleCertificateRequest(from, received.hashes)
	case kind == kindCertifiedAnswer && from == f.config.Self:
		f.handleCertifiedAnswer(received.hashes)
	default:
		return fmt.Errorf("payload kind %d is not accepted from validator %s", kind, from)
	}
	return nil
}

// sendToRegistry uses one node of the validator. The choice varies with the key, so that no partition has all registries.
func (f *Fetcher) sendToRegistry(kind messageKind, headerHashes []protocol.Hash) {
	registry := protocol.PartitionID(int(f.config.Self[0]) % f.config.Verifier.Network().PartitionCount)
	f.sendMessage(f.config.Self, registry, kind, &hashList{f.config.Partition, headerHashes})
}

func (f *Fetcher) sendMessage(to protocol.PublicKey, partition protocol.PartitionID, kind messageKind, content codec.Encoder) {
	f.config.Send(to, partition, content.AppendTo([]byte{byte(kind)}))
}

func (f *Fetcher) requestCertificates(fetch *certificateFetch) {
	if !fetch.isRequested {
		fetch.isRequested = true
		f.requestCount++
		f.sendMessage(fetch.leader, f.config.Partition, kindCertificateRequest, &hashList{f.config.Partition, fetch.headerHashes})
	}
}

func (f *Fetcher) completeFetches() {
	fetches := f.fetches
	f.fetches = nil
	for _, fetch := range fetches {
		if fetch.headerHashes = slices.DeleteFunc(fetch.headerHashes, f.config.Verifier.IsCertified); len(fetch.headerHashes) == 0 {
			fetch.done(nil)
		} else {
			f.fetches = append(f.fetches, fetch)
		}
	}
}

func (f *Fetcher) handleCertifiedAnswer(headerHashes []protocol.Hash) {
	f.isRegistrySilent = false
	for _, hash := range headerHashes {
		f.config.Verifier.MarkCertified(hash)
	}
	f.completeFetches()
	for _, fetch := range f.fetches {
		f.requestCertificates(fetch)
	}
}

func (f *Fetcher) handleCertificateRequest(from protocol.PublicKey, headerHashes []protocol.Hash) {
	if f.findOmitted == nil || slices.Contains(f.answeredPeers, from) {
		return
	}
	var certificates certificateList
	for index, hash := range headerHashes {
		if slices.Contains(headerHashes[:index], hash) {
			return
		}
		// A hash for AnnounceHash has no certificate.
		if certificate := f.findOmitted(hash); certificate != nil {
			certificates = append(certificates, *certificate)
		}
	}
	if len(certificates) == 0 {
		return
	}
	f.answeredPeers = append(f.answeredPeers, from)
	f.sendMessage(from, f.config.Partition, kindCertificates, &certificates)
}

func (f *Fetcher) handleCertificates(certificates certificateList) error {
	for index := range certificates {
		if certificate := &certificates[index]; f.isAwaited(certificate.Header.ComputeHash()) {
			if err := f.config.Verifier.VerifyCertificate(certificate); err != nil {
				return err
			}
		}
	}
	f.completeFetches()
	return nil
}

func (f *Fetcher) isAwaited(headerHash protocol.Hash) bool {
	return slices.ContainsFunc(f.fetches, func(fetch *certificateFetch) bool { return slices.Contains(fetch.headerHashes, headerHash) })
}

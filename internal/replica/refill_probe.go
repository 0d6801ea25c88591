package replica

import (
	"fmt"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// A probe requests the lower part of a gap whose end no source has. No stored batch follows
// that part, so the last header of a response needs other evidence: see isHeaderAttested.

// selectProbeHeight returns a height of gap below its last. It prefers the end of a run that a source has
// reported. Validators report nothing, so it also draws a log-uniform distance from either end of gap.
func (f *logRefiller) selectProbeHeight(gap protocol.BatchRange) protocol.BatchHeight {
	random := f.config.Rand
	if reported := f.listReportedRanges().Intersect(protocol.NewBatchRanges(gap.First, gap.Last-1)); len(reported) > 0 && random.IntN(4) > 0 {
		return reported[random.IntN(len(reported))].Last
	}
	count := uint64(gap.Last - gap.First)
	distance := protocol.BatchHeight(random.Uint64N(count >> random.IntN(bits.Len64(count))))
	if random.IntN(2) == 0 {
		return gap.First + distance
	}
	return gap.Last - 1 - distance
}

// attestProbe returns the unverified certificate of batch, the last of source's response to a probe, once its header is attested.
func (f *logRefiller) attestProbe(source rangeSource, batch catchup.Batch) (*protocol.Certificate, error) {
	certificate, err := codec.Decode[protocol.Certificate](batch.Certificate)
	if err != nil {
		return nil, err
	}
	header := &certificate.Header
	f.probeHashes[source] = header.ComputeHash()
	var senders []protocol.PublicKey
	for other, hash := range f.probeHashes {
		if sender, isPeer := other.(peerSource); isPeer && hash == f.probeHashes[source] {
			senders = append(senders, sender.key)
		}
	}
	if header.Height != f.gap.Last || !f.isHeaderAttested(header, senders) {
		return nil, fmt.Errorf("batch %d of epoch %d has no stored child, and neither an archive nor f+1 members attest it", header.Height, header.Epoch)
	}
	return certificate, nil
}

// isHeaderAttested reports whether valid votes suffice for header, which senders have supplied. A retired committee
// can sign anything, so its header must also come from f+1 current members, or from an archive that reports it intact.
func (r *Replica) isHeaderAttested(header *protocol.Header, senders []protocol.PublicKey) bool {
	if r.machine == nil || r.machine.Status().Fence == consensus.FenceQuerying || r.config.Verifier.IsBeforeTrustRoot(header.Epoch) {
		return false // The latest epoch is unknown, or the votes cannot be verified.
	}
	committee, memberCount := r.config.Verifier.LatestEpoch(), 0
	for _, key := range senders {
		if r.retention.reports[key].ranges.Contains(header.Height) {
			return true
		}
		if _, isMember := committee.FindMember(key); isMember {
			memberCount++
		}
	}
	return header.Epoch == committee.Epoch || memberCount > committee.FaultLimit()
}

// listReportedRanges returns the batches that another archive or a history store is expected to have.
func (r *Replica) listReportedRanges() (reported protocol.BatchRanges) {
	if r.config.History != nil {
		reported = r.config.History.ListStoredRanges()
	}
	for _, report := range r.retention.reports {
		reported = reported.Union(report.ranges)
	}
	return reported
}

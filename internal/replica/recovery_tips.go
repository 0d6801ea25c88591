package replica

import (
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// maxTipLag is the number of batches by which the tip of a voting replica may be below its highest certificate.
const maxTipLag = 2

// tipExchange holds the tips of the cut check, which siblings send with their reports. See docs/internals/recovery.md#the-cut-check.
type tipExchange struct {
	config  *Config
	machine *consensus.Machine
	// candidates holds the undecided batches.
	candidates *candidateSet
	// provider is nil unless the replica delivers streams of version 4.
	provider engine.TipProvider
	// siblings is indexed by partition.
	siblings []siblingTip
	// hasCheckedCut is that of recovery.Evidence.
	hasCheckedCut bool
	// coldStart is startTime once the replica has sent a final tip after the first launch, and 0 before.
	startTime, coldStart protocol.Timestamp
	// initialHeight is the height above which the bodies of Config.Recovered were prepared.
	initialHeight protocol.BatchHeight
}

type siblingTip struct {
	// tip is the latest that the sibling has sent, or nil.
	tip    *recovery.Tip
	filter recovery.HeaderFilter
}

// isRequired returns recovery.Evidence.ChecksCut.
func (e *tipExchange) isRequired() bool {
	return len(e.siblings) > 1 && e.machine.HighestCertificate().Header.NextVersion() >= protocol.Version4
}

func (e *tipExchange) isWaiting() bool { return !e.hasCheckedCut && !e.machine.IsPartitionRunning() }

// setStreams must follow each change of the replica's streams, which may be nil.
func (e *tipExchange) setStreams(streams engine.StreamProvider) {
	e.provider, _ = streams.(engine.TipProvider)
	e.updateProvider()
}

// updateProvider also runs periodically, so that a limit from a clock that was ahead does not outlast the correction.
func (e *tipExchange) updateProvider() {
	if e.provider == nil {
		return
	}
	now := protocol.NewTimestamp(e.config.Loop.Now())
	for partition := range e.siblings {
		filter := &e.siblings[partition].filter
		filter.NotBefore = min(filter.NotBefore, now)
		filter.DoubtEnd = min(filter.DoubtEnd, recovery.ComputeDoubtEnd(e.config.Verifier.Network(), now))
		e.provider.SetHeaderFilter(protocol.PartitionID(partition), *filter)
	}
	e.provider.StartRetentionNotices(e.coldStart)
}

// addTip sets the fields of report, which is for the sibling of partition, that belong to the cut check.
func (e *tipExchange) addTip(report *siblingReport, partition protocol.PartitionID) {
	if report.tip = e.buildOwnTip(); report.tip == nil {
		return
	}
	if report.tip.IsFinal && report.tip.Height > recovery.LaunchBatchCount {
		e.coldStart = e.startTime
		e.provider.StartRetentionNotices(e.coldStart)
	}
	report.coldStart = e.coldStart
	if sibling := e.siblings[partition].tip; sibling != nil && sibling.IsFinal && !e.mayUseLostBatch(partition, report.tip.Height) {
		report.confirmedHash = sibling.HeaderHash
	}
}

// storeTip must precede the reply to report, which can confirm its tip.
func (e *tipExchange) storeTip(report *siblingReport) {
	sibling, tip := &e.siblings[report.partition], report.tip
	previous := sibling.tip
	if tip == nil {
		// Like an objection, a final tip outlasts a restart of its sender.
		if report.state >= recovery.StateSettled || previous != nil && !previous.IsFinal {
			sibling.tip = nil
		}
		return
	}
	// Every lost batch is older than the cold start, and so than each batch after it.
	network, filter := e.config.Verifier.Network(), &sibling.filter
	tipTime := protocol.NewTimestamp(e.config.Loop.Now())
	if !tip.IsFinal {
		tipTime = min(tipTime, tip.Timestamp)
	}
	filter.NotBefore = max(filter.NotBefore, tipTime.Add(-network.MaxClockSkew))
	if report.coldStart != 0 && report.coldStart != filter.ColdStart {
		filter.NotBefore = max(filter.NotBefore, report.coldStart)
		filter.DoubtEnd = max(filter.DoubtEnd, recovery.ComputeDoubtEnd(network, report.coldStart))
		filter.ColdStart = report.coldStart
	}
	sibling.tip, filter.TipHash = tip, tip.HeaderHash
	e.updateProvider()
}

// buildOwnTip returns nil if the partition may continue from a batch that the replica has not applied.
func (e *tipExchange) buildOwnTip() *recovery.Tip {
	if e.provider == nil || !e.isRequired() || e.machine.Fence() == consensus.FenceQuerying {
		return nil
	}
	consumedLengths := make([]uint64, len(e.siblings))
	for partition, sibling := range e.siblings {
		if sibling.tip != nil && len(sibling.tip.Consumed) == len(e.siblings) {
			consumedLengths[partition] = sibling.tip.Consumed[e.config.Partition].Length
		}
	}
	tip, highestHeight := e.provider.DescribeTip(consumedLengths), e.machine.HighestCertificate().Header.Height
	tip.IsFinal = e.isWaiting()
	lock, _ := e.machine.FindLockedBatch()
	if tip.Height+maxTipLag < highestHeight || tip.IsFinal && (tip.Height < highestHeight || lock != nil) {
		return nil
	}
	if e.config.Partition == e.config.Verifier.Network().PartitionOf(protocol.AdminChain) {
		tip.Change = findLatestChange(e.config.Verifier, tip)
	}
	return tip
}

// mayUseLostBatch reports whether the replica's votes, also those of earlier processes, can still
// certify a successor of the batch at ownHeight that goes beyond the tip of the sibling of source.
func (e *tipExchange) mayUseLostBatch(source protocol.PartitionID, ownHeight protocol.BatchHeight) bool {
	var bodies [][]byte
	// A statement that names the tip excludes its earlier successors.
	successor := protocol.KnownBatch{Partition: e.config.Partition, Height: e.initialHeight + 1}
	if ownHeight <= e.initialHeight && !e.config.Verifier.IsBatchExcluded(successor) {
		bodies = slices.Collect(maps.Values(e.config.Recovered.Bodies))
	}
	if lock, body := e.machine.FindLockedBatch(); lock != nil {
		bodies = append(bodies, body)
	}
	for hash, executed := range e.candidates.byHash {
		// Only the leader collects the votes for its proposal, and not after its round.
		if executed.selection == nil || e.machine.IsRoundProposal(hash) {
			bodies = append(bodies, executed.execution.Body().Encoded())
		}
	}
	return slices.ContainsFunc(bodies, func(body []byte) bool { return e.provider.MayExceedTip(body, source, e.siblings[source].tip) })
}

// findFinalHeight returns the height of the replica's tip if that is final.
func (e *tipExchange) findFinalHeight() (height protocol.BatchHeight, isFinal bool) {
	if !e.isWaiting() {
		return 0, false
	}
	if tip := e.buildOwnTip(); tip != nil {
		return tip.Height, true
	}
	return 0, false
}

// findLatestChange returns the latest committee change up to tip, which is that of the admin chain's partition.
// verifier may know a later one from another partition.
func findLatestChange(verifier *protocol.Verifier, tip *recovery.Tip) *recovery.CommitteeChange {
	latest := &recovery.CommitteeChange{Next: tip.Committee}
	for _, epoch := range []protocol.Epoch{tip.Committee.Epoch - 1, tip.Committee.Epoch} {
		proof := verifier.FindEpochChange(epoch)
		if proof == nil || proof.Certificate.Header.Height > tip.Height {
			continue
		}
		change := proof.Block.FindCommitteeChange()
		latest = &recovery.CommitteeChange{Next: recovery.Committee{Epoch: change.Record.Epoch, Hash: change.Record.ComputeFingerprint()}}
		if previous, isKnown := verifier.FindEpoch(epoch); isKnown {
			latest.Previous = recovery.Committee{Epoch: epoch, Hash: previous.ComputeFingerprint()}
		}
		for _, readiness := range change.Readiness {
			latest.ReadinessHeights = append(latest.ReadinessHeights, readiness.Header.Height)
		}
	}
	return latest
}

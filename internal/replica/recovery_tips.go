package replica

import (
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
}

type siblingTip struct {
	// tip is the latest that the sibling has sent, or nil.
	tip *recovery.Tip
	// notBefore and headerHash are the arguments of engine.TipProvider.RejectOldHeaders.
	notBefore  protocol.Timestamp
	headerHash protocol.Hash
}

// isRequired returns recovery.Evidence.ChecksCut.
func (e *tipExchange) isRequired() bool {
	return len(e.siblings) > 1 && e.machine.HighestCertificate().Header.NextVersion() >= protocol.Version4
}

func (e *tipExchange) isWaiting() bool { return !e.hasCheckedCut && !e.machine.IsPartitionRunning() }

// setStreams must follow each change of the replica's streams, which may be nil.
func (e *tipExchange) setStreams(streams engine.StreamProvider) {
	e.provider, _ = streams.(engine.TipProvider)
	e.rejectOldHeaders()
}

// rejectOldHeaders also runs periodically, so that a limit from a clock that was ahead does not outlast the correction.
func (e *tipExchange) rejectOldHeaders() {
	for partition := 0; partition < len(e.siblings) && e.provider != nil; partition++ {
		sibling := &e.siblings[partition]
		sibling.notBefore = min(sibling.notBefore, protocol.NewTimestamp(e.config.Loop.Now()))
		e.provider.RejectOldHeaders(protocol.PartitionID(partition), sibling.notBefore, sibling.headerHash)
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
	skew, now := e.config.Verifier.Network().MaxClockSkew, protocol.NewTimestamp(e.config.Loop.Now())
	if tip.IsFinal {
		sibling.notBefore = max(sibling.notBefore, now.Add(-skew), report.startTime)
	} else {
		sibling.notBefore = max(sibling.notBefore, min(now, tip.Timestamp).Add(-skew))
	}
	sibling.tip, sibling.headerHash = tip, tip.HeaderHash
	e.rejectOldHeaders()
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

// findConfirmedHash returns siblingReport.confirmedHash for the sibling of partition. own is the tip of that report.
func (e *tipExchange) findConfirmedHash(partition protocol.PartitionID, own *recovery.Tip) protocol.Hash {
	sibling := &e.siblings[partition]
	if own == nil || sibling.tip == nil || !sibling.tip.IsFinal {
		return protocol.Hash{}
	}
	// The replica's votes may still certify a batch that it has accepted before it rejected the old headers.
	var lockedHash protocol.Hash
	if lock, _ := e.machine.FindLockedBatch(); lock != nil {
		if lockedHash = lock.Header.ComputeHash(); e.candidates.byHash[lockedHash] == nil {
			return protocol.Hash{}
		}
	}
	for hash, executed := range e.candidates.byHash {
		isAbandonedProposal := executed.selection != nil && hash != lockedHash && !e.machine.IsRoundProposal(hash)
		if !isAbandonedProposal && e.provider.MayExceedTip(executed.execution.Body(), partition, sibling.tip) {
			return protocol.Hash{}
		}
	}
	return sibling.headerHash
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

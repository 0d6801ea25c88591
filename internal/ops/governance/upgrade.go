package governance

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrDrainCancelled reports that a draining epoch has ended without the upgrade.
var ErrDrainCancelled = errors.New("the drain was cancelled")

// UpgradeProgress is the state of an upgrade, as of a recent certificate of each partition.
type UpgradeProgress struct {
	// Draining lists the partitions that are not drained, or that do not answer.
	Draining []protocol.PartitionID
	// ConvertedCount partitions have certified a batch of protocol version 4.
	ConvertedCount int
}

// SubmitUpgrade submits the proposal of a draining epoch, which the validators then end by themselves. It calls
// report until every partition has certified a batch after that epoch, and returns the record that follows it.
// Repeating it is safe.
func SubmitUpgrade(ctx context.Context, network *client.Client, proposal *Proposal, report func(UpgradeProgress)) (*protocol.EpochRecord, error) {
	if err := proposal.CheckNetwork(network.Network().ID); err != nil {
		return nil, err
	}
	current, err := SyncCommittee(ctx, network)
	if err != nil {
		return nil, err
	}
	if !proposal.HasStarted(current) {
		if err := submitOperation(ctx, network, current, proposal); err != nil {
			return nil, err
		}
	}
	drain := proposal.Committee
	for {
		progress, endedCount := collectProgress(ctx, network, drain.Epoch)
		if endedCount == network.Network().PartitionCount {
			break
		}
		if ctx.Err() == nil && network.LatestEpoch().Epoch <= drain.Epoch+1 && !proposal.isCancelledBy(network.LatestEpoch()) {
			report(progress)
		}
		if async.Sleep(ctx, pollInterval) != nil {
			return nil, fmt.Errorf("the drain has started, and the validators end it without this command; repeat it to see the result: %w", context.Cause(ctx))
		}
	}
	if next := network.LatestEpoch(); next.HasVersion(protocol.Version4) {
		return next, nil
	}
	return nil, fmt.Errorf(`%w, and payments continue under protocol version %d: find the undelivered messages or unavailable chains `+
		`with "cairn status", and propose the upgrade again`, ErrDrainCancelled, protocol.Version3)
}

// HasStarted reports whether current is the proposed record, or a successor that the validators have derived from it.
func (p *Proposal) HasStarted(current *protocol.EpochRecord) bool {
	return p.isEqualRecord(current, p.Committee) || p.isCancelledBy(current) ||
		p.Committee.IsDraining() && p.isEqualRecord(current, p.Committee.DeriveUpgrade())
}

func (p *Proposal) isCancelledBy(current *protocol.EpochRecord) bool {
	return p.Committee.IsDraining() && p.isEqualRecord(current, p.Committee.DeriveCancellation())
}

func (p *Proposal) isEqualRecord(first, second *protocol.EpochRecord) bool {
	return first.ComputeDigest(p.Network) == second.ComputeDigest(p.Network)
}

// collectProgress also counts the partitions that have certified a batch after the draining epoch.
func collectProgress(ctx context.Context, network *client.Client, drainEpoch protocol.Epoch) (progress UpgradeProgress, endedCount int) {
	for partition := range protocol.PartitionID(network.Network().PartitionCount) {
		readContext, cancel := context.WithTimeout(ctx, statusTimeout)
		certificate, err := network.GetCertificate(readContext, partition, client.ReadOptions{})
		cancel()
		switch {
		case err == nil && certificate.Header.Epoch > drainEpoch:
			endedCount++
			if certificate.Header.HasVersion(protocol.Version4) {
				progress.ConvertedCount++
			}
		case err != nil || certificate.Header.DrainedSince == 0:
			progress.Draining = append(progress.Draining, partition)
		}
	}
	return progress, endedCount
}

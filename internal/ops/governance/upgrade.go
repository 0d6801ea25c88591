package governance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrDrainCancelled reports that a draining epoch has ended without the upgrade.
var ErrDrainCancelled = errors.New("the drain was cancelled")

// UpgradeProgress is the state of an upgrade, as of the latest certificate that each partition has returned.
type UpgradeProgress struct {
	// Draining lists the partitions that have not been drained yet.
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
	drainEpoch, headers := proposal.Committee.Epoch, make([]protocol.Header, network.Network().PartitionCount)
	for {
		updateHeaders(ctx, network, headers)
		if !slices.ContainsFunc(headers, func(header protocol.Header) bool { return header.Epoch <= drainEpoch }) {
			break
		}
		if !proposal.isCancelledBy(network.LatestEpoch()) {
			report(summarizeProgress(headers))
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

// updateHeaders keeps the earlier header of a partition that does not answer.
func updateHeaders(ctx context.Context, network *client.Client, headers []protocol.Header) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for partition := range headers {
		calls.Go(func() {
			if certificate, err := network.GetCertificate(ctx, protocol.PartitionID(partition), client.ReadOptions{}); err == nil {
				headers[partition] = certificate.Header
			}
		})
	}
	calls.Wait()
}

func summarizeProgress(headers []protocol.Header) (progress UpgradeProgress) {
	for partition, header := range headers {
		if header.HasVersion(protocol.Version4) {
			progress.ConvertedCount++
		} else if header.DrainedSince == 0 {
			progress.Draining = append(progress.Draining, protocol.PartitionID(partition))
		}
	}
	return progress
}

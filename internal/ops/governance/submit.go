package governance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	statusTimeout = 3 * time.Second
	pollInterval  = 50 * time.Millisecond
)

// CheckSuccessor returns an error if starting the epoch of next could halt the
// network or cost it a voter. A change cannot be undone without a quorum of next.
func CheckSuccessor(ctx context.Context, network *client.Client, next *protocol.EpochRecord) error {
	if next.ProtocolVersion > protocol.Version {
		return fmt.Errorf("protocol version %d is above %d, the highest to which this build can change this network: "+
			"upgrade every node and this tool first, to a release whose changelog has that change",
			next.ProtocolVersion, protocol.Version)
	}
	survey, err := netstatus.CollectSurvey(ctx, network, statusTimeout)
	if err != nil {
		return err
	}
	if next.IsDraining() {
		return survey.CheckDrain(next)
	}
	return survey.CheckSuccessor(next)
}

// SubmitChange submits a committee proposal. It returns when the new committee has
// certified a batch in every partition, which proves that a quorum of it has the
// state, so that removed members may stop. Repeating it is safe.
func SubmitChange(ctx context.Context, network *client.Client, proposal *Proposal) error {
	next := proposal.Committee
	if next == nil {
		return errors.New("the proposal is not a committee change")
	}
	if err := proposal.CheckNetwork(network.Network().ID); err != nil {
		return err
	}
	current, err := SyncCommittee(ctx, network)
	if err != nil {
		return err
	}
	if !proposal.HasStarted(current) {
		if err := submitOperation(ctx, network, current, proposal); err != nil {
			return err
		}
	}
	if _, err := waitForEpoch(ctx, network, next.Epoch); err != nil {
		return fmt.Errorf("the change is certified, but removed members must keep running: %w", err)
	}
	return nil
}

// SyncCommittee returns the result of ConfirmCommittee or, without a serving node, any node's knowledge.
func SyncCommittee(ctx context.Context, network *client.Client) (*protocol.EpochRecord, error) {
	if current, err := ConfirmCommittee(ctx, network, client.ReadOptions{}); !errors.Is(err, ErrUnconfirmed) {
		return current, err
	}
	return network.SyncEpochs(ctx, 0)
}

// ErrUnconfirmed reports that no certificate shows which committee is the latest.
var ErrUnconfirmed = errors.New("no node serves the admin chain, so a later committee may exist")

// ConfirmCommittee returns the latest epoch record. Unlike a node that is still
// starting, a node that serves the admin chain knows every change.
func ConfirmCommittee(ctx context.Context, network *client.Client, options client.ReadOptions) (*protocol.EpochRecord, error) {
	certificate, err := network.GetCertificate(ctx, network.Network().PartitionOf(protocol.AdminChain), options)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return network.SyncEpochs(ctx, uint64(certificate.Header.NextEpoch()))
}

func submitOperation(ctx context.Context, network *client.Client, current *protocol.EpochRecord, proposal *Proposal) error {
	if proposal.Committee.Epoch != current.Epoch+1 {
		return fmt.Errorf("the proposal is for epoch %d, but the next epoch is %d", proposal.Committee.Epoch, current.Epoch+1)
	}
	if err := proposal.CheckUnsignedFields(current); err != nil {
		return err
	}
	if err := current.VerifyGovernanceSignatures(protocol.Ed25519, proposal.ComputeDigest(), proposal.Signatures); err != nil {
		return err
	}
	readiness, err := waitForEpoch(ctx, network, current.Epoch)
	if err != nil {
		return err
	}
	result, err := network.Submit(ctx, &protocol.Operation{
		Chain: protocol.AdminChain, ID: client.NewOperationID(), Kind: protocol.OperationChangeCommittee,
		Change: &protocol.CommitteeChange{Record: *proposal.Committee, GovernanceSignatures: proposal.Signatures, Readiness: readiness},
	}, client.SubmitOptions{})
	if err == nil && result.Status != client.StatusSent {
		return fmt.Errorf("the change to epoch %d was %s: %s", proposal.Committee.Epoch, result.Status, result.DeclineReason)
	}
	return err
}

// waitForEpoch returns a certificate of at least epoch from each partition.
func waitForEpoch(ctx context.Context, network *client.Client, epoch protocol.Epoch) ([]protocol.Certificate, error) {
	var certificates []protocol.Certificate
	for len(certificates) < network.Network().PartitionCount {
		partition := protocol.PartitionID(len(certificates))
		certificate, err := network.GetCertificate(ctx, partition, client.ReadOptions{})
		if err == nil && certificate.Header.Epoch >= epoch {
			certificates = append(certificates, *certificate)
			continue
		}
		if async.Sleep(ctx, pollInterval) != nil {
			return nil, fmt.Errorf("partition %d has certified no batch in epoch %d: %w", partition, epoch, errors.Join(context.Cause(ctx), err))
		}
	}
	return certificates, nil
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// forgedProposalLifetime is the time after which the forged operation expires, and its leader stops proposing it.
	forgedProposalLifetime = 3 * time.Second
	// minTolerantCommittee is the smallest committee that tolerates a faulty leader.
	minTolerantCommittee = 4
	rejectionsMetric     = "cairn_forged_proposals_total"
)

// checkForgedProposal makes one leader propose a transfer with an invalid signature, and returns an error if the voters certify it.
// isChecked is false for a network that is not local, tolerates no fault, or has nodes that do not count such proposals.
func (s *Session) checkForgedProposal(ctx context.Context) (isChecked bool, err error) {
	if s.config.Local == nil || len(s.listValidators()) < minTolerantCommittee {
		return false, nil
	}
	s.printStep("Making a leader propose a forged transfer")
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	sender := s.accounts[0].ID
	for !isChecked && err == nil {
		var leader netdir.Node
		if leader, err = s.findLeader(ctx, s.directory.Genesis.PartitionOf(sender)); err == nil {
			isChecked, err = s.submitToFaultyLeader(ctx, leader, sender)
		}
	}
	if errors.Is(err, admin.ErrUnknownMetric) {
		s.printStep("The voters were not tested, because a node runs an older build: %v", err)
		return false, nil
	}
	return isChecked, err
}

// findLeader returns the node that leads partition according to its own status.
func (s *Session) findLeader(ctx context.Context, partition protocol.PartitionID) (netdir.Node, error) {
	for ctx.Err() == nil {
		for _, node := range s.monitor.listExpectedNodes() {
			if s.isLeader(ctx, node, partition) {
				return node, nil
			}
		}
		time.Sleep(pollInterval)
	}
	return netdir.Node{}, fmt.Errorf("find the leader of partition %d: %w", partition, ctx.Err())
}

func (s *Session) isLeader(ctx context.Context, node netdir.Node, partition protocol.PartitionID) bool {
	status, _ := s.fetchStatus(ctx, node)
	return slices.ContainsFunc(status.GetPartitions(), func(hosted *cairnv1.PartitionStatus) bool {
		return hosted.Partition == uint32(partition) && hosted.Consensus.GetLeader() == node.Key.String()
	})
}

// countRejections returns the number of proposals that the running nodes have rejected for an invalid signature.
func (s *Session) countRejections(ctx context.Context) (total float64, err error) {
	for _, expected := range s.monitor.listExpectedNodes() {
		for _, node := range (localController{s.config.Local}).selectNode(expected) {
			count, err := node.Admin().SumCounter(ctx, rejectionsMetric)
			if err != nil {
				return 0, fmt.Errorf("read %s of %s: %w", rejectionsMetric, expected.Name, err)
			}
			total += count
		}
	}
	return total, nil
}

// submitToFaultyLeader reports false if no voter has seen the transfer, as when leader's term ends before its proposal.
func (s *Session) submitToFaultyLeader(ctx context.Context, leader netdir.Node, sender client.ChainID) (isChecked bool, err error) {
	rejectionsBefore, err := s.countRejections(ctx)
	if err != nil {
		return false, err
	}
	setFault := func(ctx context.Context, isActive bool) error {
		nodes := localController{s.config.Local}.selectNode(leader)
		return s.config.Local.UpdateFaults(ctx, nodes, func(settings *fault.Settings) { settings.AdmitForgeries = isActive })
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forgeryTimeout)
		defer cancel()
		err = errors.Join(err, setFault(ctx, false))
	}()
	if err := setFault(ctx, true); err != nil || !s.isLeader(ctx, leader, s.directory.Genesis.PartitionOf(sender)) {
		return false, err
	}
	operation := client.NewTransfer(sender, client.Leg{Recipient: s.accounts[len(s.accounts)-1].ID, Amount: 1})
	operation.ID = protocol.NewOperationID(time.Now().Add(forgedProposalLifetime - s.directory.Genesis.OperationTTL))
	s.client.SignOperation(operation, netdir.GenerateKey().NewSigner())
	response, err := s.client.ConnectNode(netclient.ConvertNode(leader)).Submit(ctx, &cairnv1.SubmitRequest{
		Routing: cairnv1.Routing_ROUTING_LOCAL, Submissions: []*cairnv1.Submission{{Operation: apiconv.DescribeOperation(operation), SkipRecipientCheck: true}},
	})
	if err != nil || len(response.Results) != 1 {
		return false, fmt.Errorf("submit a forged transfer to %s: %d results, error: %w", leader.Name, len(response.GetResults()), err)
	}
	switch result := response.Results[0]; {
	case result.Error == nil:
		return true, fmt.Errorf("the voters certified a forged transfer that %s proposed, in block %d of chain %d", leader.Name, result.BlockHeight, sender)
	case result.Error.Reason != cairnv1.ErrorReason_ERROR_REASON_EXPIRED:
		return false, fmt.Errorf("the forged transfer that %s must propose failed, but not by its expiry: %w", leader.Name, result.Error)
	}
	rejectionsAfter, err := s.countRejections(ctx)
	return rejectionsAfter > rejectionsBefore, err
}

package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/node/admin"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// GetStatus implements admin.Backend. A node is ready when it serves every chain
// of every hosted partition and, if it is a member, votes in each.
func (n *node) GetStatus() admin.Status {
	status := admin.Status{Key: n.signer.PublicKey()}
	partitions := n.listPartitions()
	if err := n.warnings.getWarning(warningStorage); err != nil {
		status.Reasons = append(status.Reasons, err.Error())
	} else if len(partitions) == 0 {
		status.Reasons = append(status.Reasons, "opening data_directory")
	} else if !n.hasStarted() {
		status.Reasons = append(status.Reasons, "starting the client API")
	}
	for _, hosted := range partitions {
		current := hosted.replica.Status()
		status.Partitions = append(status.Partitions, admin.PartitionStatus{
			Partition: current.Partition, Height: current.AppliedHeight, OutboxMessages: current.Ledger.OutboxMessages,
		})
		if reason := n.explainUnready(current); reason != "" {
			status.Reasons = append(status.Reasons, reason)
		}
	}
	status.Ready = len(status.Reasons) == 0
	for _, kind := range []warningKind{warningDuplicateKey, warningOutdatedPeers} {
		if cause := n.warnings.getWarning(kind); cause != nil && !status.Ready {
			status.Reasons = slices.Insert(status.Reasons, 0, cause.Error())
		}
	}
	return status
}

func (n *node) hasStarted() bool {
	select {
	case <-n.started:
		return true
	default:
		return false
	}
}

// explainUnready returns why a partition is not ready, or "" if it is.
func (n *node) explainUnready(status *replica.Status) string {
	switch {
	case status.Err != nil:
		return status.Err.Error()
	case status.Phase == replica.PhaseStale:
		return fmt.Sprintf("partition %d is stale: %v", status.Partition, status.Staleness)
	case status.Phase != replica.PhaseReady && len(status.Consensus.WaitingFor) > 0:
		return fmt.Sprintf("partition %d is %s and has %s",
			status.Partition, status.Phase, replica.DescribeFenceWait(&status.Consensus, n.replicas.Load().transport))
	case status.Phase != replica.PhaseReady:
		return fmt.Sprintf("partition %d is %s at batch height %d of %d",
			status.Partition, status.Phase, status.AppliedHeight, status.Consensus.CertifiedHeight)
	case len(status.UnavailableChains) > 0:
		first := status.UnavailableChains[0]
		return fmt.Sprintf("partition %d has %d unavailable chains: chain %d is %s: %v",
			status.Partition, len(status.UnavailableChains), first.Chain, first.State, first.Cause)
	}
	return ""
}

// CheckLiveness implements admin.Backend. A node that has stopped after a storage
// failure is still live: restarting it is the operator's decision.
func (n *node) CheckLiveness(ctx context.Context) error {
	return n.callPartitions(ctx, func(hosted hostedPartition, done func(error)) {
		hosted.replica.Read(func(*replica.View, error) { done(nil) })
	})
}

// AddLostDiskStatement implements admin.Backend.
func (n *node) AddLostDiskStatement(statement *protocol.LostDiskStatement) error {
	return n.callStartedPartitions(func(hosted hostedPartition, done func(error)) { hosted.replica.AddLostDiskStatement(statement, done) })
}

// AddResumeStatement implements admin.Backend.
func (n *node) AddResumeStatement(statement *protocol.ResumeStatement) error {
	return n.callStartedPartitions(func(hosted hostedPartition, done func(error)) { hosted.replica.AddResumeStatement(statement, done) })
}

func (n *node) callStartedPartitions(call func(hosted hostedPartition, done func(error))) error {
	<-n.started
	if n.replicas.Load() == nil {
		return errors.New("the node could not open its data_directory")
	}
	return n.callPartitions(context.Background(), call)
}

// callPartitions makes an asynchronous call on each partition in turn and returns the first error.
func (n *node) callPartitions(ctx context.Context, call func(hosted hostedPartition, done func(error))) error {
	ctx, cancel := context.WithTimeout(ctx, loopTimeout)
	defer cancel()
	for index, hosted := range n.listPartitions() {
		result := make(chan error, 1)
		call(hosted, func(err error) { result <- err })
		select {
		case err := <-result:
			if err != nil {
				return fmt.Errorf("partition %d: %w", n.partitionIDs[index], err)
			}
		case <-ctx.Done():
			return fmt.Errorf("the event loop of partition %d does not respond: %w", n.partitionIDs[index], ctx.Err())
		}
	}
	return nil
}

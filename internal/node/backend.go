package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// GetStatus implements admin.Backend. A node is ready when it serves every chain
// of every hosted partition and, if it is a member, votes in each.
func (n *node) GetStatus() admin.Status {
	status := admin.Status{Key: n.signer.PublicKey()}
	status.Problems = n.listProblems()
	status.Ready, status.Reasons = status.Problems.IsReady(), status.Problems.ListReasons()
	for _, hosted := range n.listPartitions() {
		current := hosted.replica.Status()
		status.Partitions = append(status.Partitions, admin.PartitionStatus{
			Partition: current.Partition, Height: current.AppliedHeight, OutboxMessages: current.Ledger.OutboxMessages,
			ParkedMessages: current.Inbox.ParkedMessages,
		})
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

// CheckLiveness implements admin.Backend. A node that has stopped after a storage
// failure is still live: restarting it is the operator's decision.
func (n *node) CheckLiveness(ctx context.Context) error {
	return n.callPartitions(ctx, func(hosted hostedPartition, done func(error)) {
		hosted.replica.Read(func(*replica.View, error) { done(nil) })
	})
}

// AddLostDiskStatement implements admin.Backend.
func (n *node) AddLostDiskStatement(statement *protocol.LostDiskStatement) error {
	err := n.callStartedPartitions(func(hosted hostedPartition, done func(error)) { hosted.replica.AddLostDiskStatement(statement, done) })
	if err == nil {
		n.submitted.addLostDisk(statement)
	}
	return err
}

// AddResumeStatement implements admin.Backend.
func (n *node) AddResumeStatement(statement *protocol.ResumeStatement) error {
	if err := n.waitUntilStarted(); err != nil {
		return err
	}
	if n.isStatementMissing(statement) {
		return n.restoreStatement(statement)
	}
	if err := n.acceptResumeStatement(statement); err != nil {
		return fmt.Errorf("resume statement: %w", err)
	}
	// The statement has taken effect, so an error would misreport the submission. The status shows a partition that still waits.
	return n.callStartedPartitions(func(hosted hostedPartition, done func(error)) {
		hosted.replica.AddResumeStatement(statement, func(err error) {
			if err != nil {
				n.logger.Warn("a partition does not continue on the accepted resume statement", "error", err)
			}
		})
		done(nil)
	})
}

func (n *node) waitUntilStarted() error {
	<-n.started
	if n.replicas.Load() == nil {
		return errors.New("the node could not open its data_directory")
	}
	return nil
}

func (n *node) callStartedPartitions(call func(hosted hostedPartition, done func(error))) error {
	if err := n.waitUntilStarted(); err != nil {
		return err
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

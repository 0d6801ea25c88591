package demo

import (
	"context"
	"fmt"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// waitForStatus polls the status of node until condition holds.
func (s *scenario) waitForStatus(ctx context.Context, node localnet.Node, description string, condition func(*cairnv1.NodeStatus) bool) error {
	return waitUntil(ctx, node.Name+" "+description, func() bool {
		status, err := s.client.GetNodeStatus(ctx, netclient.ConvertNode(node.BuildEntry()))
		return err == nil && condition(status)
	})
}

func (s *scenario) checkpointAndPrune(ctx context.Context) error {
	s.printStep("Checkpointing, and pruning the batches that sent those payments")
	checkpoint, err := s.client.CheckpointChain(ctx, merchant)
	if err != nil {
		return err
	}
	s.result.UnfinishedBlocks, s.result.UnfinishedMessages = checkpoint.UnfinishedBlocks, checkpoint.UnfinishedMessages
	for partition := range s.client.Network().PartitionCount {
		if _, err := s.client.CheckpointPartition(ctx, protocol.PartitionID(partition)); err != nil {
			return err
		}
	}
	for _, node := range s.network.ListValidatorNodes() {
		if err := s.waitForStatus(ctx, node, "has pruned its log", s.hasPrunedSendingBatches); err != nil {
			return err
		}
	}
	return nil
}

func (s *scenario) hasPrunedSendingBatches(status *cairnv1.NodeStatus) bool {
	partition := int(s.client.Network().PartitionOf(merchant))
	return partition < len(status.Partitions) && status.Partitions[partition].GetLog().GetFirstBatchHeight() > uint64(s.lastSendingBatch)
}

func (s *scenario) restoreEveryValidator(ctx context.Context) error {
	s.printStep("Wiping and restoring every validator in turn")
	for _, node := range s.network.ListValidatorNodes() {
		restore, err := s.restoreValidator(ctx, node)
		if err != nil {
			return err
		}
		s.printStep("  %s: voting after %.1f s, %d outbox messages rebuilt", node.Name, restore.Seconds, restore.RebuiltOutboxMessages)
		if restore.RebuiltOutboxMessages != HeldPaymentCount {
			return fmt.Errorf("%s rebuilt %d outbox messages, expected %d", node.Name, restore.RebuiltOutboxMessages, HeldPaymentCount)
		}
		s.result.Restores = append(s.result.Restores, restore)
	}
	return nil
}

func (s *scenario) restoreValidator(ctx context.Context, node localnet.Node) (restore Restore, err error) {
	nodes := []localnet.Node{node}
	if err := s.network.EraseData(ctx, nodes); err != nil {
		return restore, err
	}
	start := time.Now()
	if err := s.network.Start(ctx, nodes); err != nil {
		return restore, err
	}
	display := mpb.New(mpb.WithOutput(s.progress), mpb.WithRefreshRate(pollInterval))
	bar := display.AddBar(0, mpb.PrependDecorators(decor.Name("  "+node.Name+" ")),
		mpb.AppendDecorators(decor.CountersKiloByte("% .0f / % .0f")))
	defer display.Wait()
	defer bar.Abort(true)
	err = s.waitForStatus(ctx, node, "is ready", func(status *cairnv1.NodeStatus) bool {
		restore = Restore{Validator: node.Name, Seconds: time.Since(start).Seconds()}
		var totalBytes, gapMessageCount uint64
		for _, partition := range status.Partitions {
			totalBytes += partition.GetRestore().GetTotalBytes()
			restore.DownloadedBytes += partition.GetRestore().GetDownloadedBytes()
			restore.RebuiltOutboxMessages += partition.GetLedger().GetRebuiltOutboxMessages()
			gapMessageCount += partition.GetLedger().GetStreamGapMessages()
		}
		bar.SetTotal(int64(totalBytes), false)
		bar.SetCurrent(int64(restore.DownloadedBytes))
		return status.Ready && gapMessageCount == 0 && s.hasPrunedSendingBatches(status)
	})
	return restore, err
}

package sim

import (
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	eventDrainCancelled = "cancelled drain"
	eventConversion     = "converted partition"
)

// isUpgradePending reports whether the scenario has yet to reach protocol version 4 through a drain.
func (s *simulation) isUpgradePending() bool {
	return s.scenario.upgradeTime > 0 && !s.getLatestEpoch().HasVersion(protocol.Version4)
}

// startDrainIfDue proposes a draining epoch, and another one after each cancellation.
func (s *simulation) startDrainIfDue() {
	if !s.isUpgradePending() || s.proposedEpoch != nil || s.getElapsed() < s.scenario.upgradeTime {
		return
	}
	record := *s.getLatestEpoch()
	record.Epoch, record.DrainSeconds = record.Epoch+1, drawElement[uint32](s.random, 1, 3, 20)
	s.proposeEpoch(record)
}

// followDrain makes the successor that the nodes have derived from the latest epoch the proposed one.
func (s *simulation) followDrain() {
	for _, n := range s.listNodes((*node).isHonestAndRunning) {
		if next, isKnown := n.process.verifier.FindEpoch(s.getLatestEpoch().Epoch + 1); isKnown {
			s.epochs, s.proposedEpoch = append(s.epochs, next), next
			if !next.HasVersion(protocol.Version4) {
				s.recordEvent(eventDrainCancelled, "epoch", next.Epoch)
			}
			return
		}
	}
}

// restartUpgrade continues an upgrade from the epochs that a resume statement has kept.
func (s *simulation) restartUpgrade(upgradeTime time.Duration) {
	if upgradeTime == 0 {
		return
	}
	s.scenario.upgradeTime, s.epochs = upgradeTime, s.epochs[:1]
	admin := s.findNode(s.genesis.Committee.Members[0].Key, s.network.PartitionOf(protocol.AdminChain))
	for _, change := range admin.process.verifier.ListEpochChanges(0) {
		s.epochs = append(s.epochs, &change.Block.FindCommitteeChange().Record)
	}
	if latest := s.getLatestEpoch(); latest.IsDraining() {
		s.proposedEpoch = latest
	}
}

// observeConversion injects faults while the nodes of a partition convert, which is too short for the random ones.
func (s *simulation) observeConversion(header *protocol.Header) {
	s.recordEvent(eventConversion, "partition", header.Partition, "height", header.Height)
	if len(s.listNodes(func(n *node) bool { return !n.isHonest() })) > 0 {
		s.convertShadow(new(*header))
	}
	for range min(len(s.scenario.faults), 2) {
		s.scheduler.Schedule(s.drawDuration(8*s.scenario.maxDiskDelay), func() {
			if !s.isHealed && s.isInjectingFaults {
				s.injectRandomFault()
			}
		})
	}
}

// drainAudit is a model of the rules of a drain. It counts the messages of protocol version 3.
type drainAudit struct {
	findEpoch func(protocol.Epoch) *protocol.EpochRecord
	// unconsumedCount is the number of messages that blocks have sent, less those that blocks have consumed.
	unconsumedCount int
	hasConverted    bool
}

func (a *drainAudit) addBatch(header *protocol.Header, body *protocol.Body) error {
	a.hasConverted = a.hasConverted || header.Converts
	for _, block := range body.Blocks {
		a.unconsumedCount += len(block.Outgoing) - len(block.Consumed)
		if len(block.Operations) > 0 && block.Chain != protocol.AdminChain && a.findEpoch(header.Epoch).IsDraining() {
			return fmt.Errorf("chain %d has an operation in the draining epoch %d", block.Chain, header.Epoch)
		}
	}
	return nil
}

// checkConversion follows the last addBatch.
func (a *drainAudit) checkConversion() error {
	if a.hasConverted && a.unconsumedCount != 0 {
		return fmt.Errorf("P1: %d messages of protocol version 3 were not consumed before the conversion", a.unconsumedCount)
	}
	return nil
}

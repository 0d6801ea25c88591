package sim

import (
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica"
)

const (
	eventStreamGap = "poll with a stream gap"
	eventCongested = "ack with a congested chain"
	// congestingChain has congestingBalance in a scenario with canCongest.
	congestingChain, congestingBalance = 5, 100 * v4.CongestionThreshold
)

// usesStreams reports whether the network starts with protocol version 4.
func (s *simulation) usesStreams() bool { return s.scenario.protocolVersion == protocol.Version4 }

func (p *proposal) decodeStreamBatch(network *protocol.Network) (*v4.Batch, error) {
	batch := new(v4.Batch)
	if err := batch.Decode(&network.Parameters, p.header.Partition, p.body); err != nil {
		return nil, err
	}
	return batch, batch.CheckHeader(&p.header)
}

func computeLeaf(message *v4.Message) v4.Hash {
	return merkle.ComputeHash(message.AppendLeafPreimage(nil))
}

// traffic sums the batches of one partition up to a header.
type traffic struct {
	// messageCount is the number of messages that they have sent, less those that their blocks have consumed.
	messageCount int
	// lastHeight is that of the latest one that has sent or consumed a message.
	lastHeight protocol.BatchHeight
}

// measureTraffic returns the zero traffic before protocol version 4, in which an ack means that a block has consumed its message.
func (c *checker) measureTraffic(headerHash protocol.Hash) traffic {
	total, isKnown := c.traffic[headerHash]
	p := c.proposals[headerHash]
	if isKnown || p == nil || !p.header.HasVersion(protocol.Version4) {
		return total
	}
	total = c.measureTraffic(p.header.Parent)
	batch, err := p.decodeStreamBatch(c.simulation.network)
	if err != nil {
		c.reportViolation("certified batch %d of partition %d: %w", p.header.Height, p.header.Partition, err)
		return total
	}
	for _, outgoing := range batch.Outgoing {
		total.messageCount += int(outgoing.Count)
		total.lastHeight = p.header.Height
	}
	for index := range batch.Blocks {
		if count := len(batch.Blocks[index].Consumed); count > 0 {
			total.messageCount -= count
			total.lastHeight = p.header.Height
		}
	}
	for index := range batch.Acks {
		c.simulation.counters[eventCongested] += len(batch.Acks[index].Congestion.Recipients)
	}
	c.simulation.counters[eventCertifiedParking] += len(batch.Parked)
	c.traffic[headerHash] = total
	return total
}

func (c *checker) measureTipTraffic(partition protocol.PartitionID) traffic {
	return c.measureTraffic(c.certified[batchKey{partition, c.tips[partition]}])
}

// countUnconsumed returns the number of certified messages that are in a stream or an inbox.
func (c *checker) countUnconsumed() (count int) {
	// The checker does not believe the certificates that a Byzantine leader sends.
	for _, n := range c.simulation.listNodes((*node).isHonestAndRunning) {
		for _, hosted := range n.process.replicas {
			if applied := hosted.Status().Applied; applied != nil && applied.Header.HasVersion(protocol.Version4) {
				c.observeCertified(&applied.Header)
			}
		}
	}
	for partition := range protocol.PartitionID(c.simulation.network.PartitionCount) {
		count += c.measureTipTraffic(partition).messageCount
	}
	return count
}

// hasAppliedAllMessages reports whether status reflects every certified message of its partition, and shows no gap.
func (c *checker) hasAppliedAllMessages(status *replica.Status) bool {
	return status.AppliedHeight >= c.measureTipTraffic(status.Partition).lastHeight && status.Delivery.GapMessages == 0
}

// checkStreams requires that no fault within the model causes a mismatch, and that only an unavailable chain leaves a gap (F1).
func (c *checker) checkStreams() {
	s := c.simulation
	for _, n := range s.listNodes((*node).isHonestAndRunning) {
		for _, hosted := range n.process.replicas {
			status := &hosted.Status().Delivery
			if status.Mismatch != nil && !s.hasLostBatches {
				c.reportViolation("%s suspends although no batch was lost: %w", n.Name, status.Mismatch.Err)
			}
			if status.GapMessages == 0 {
				continue
			}
			s.counters[eventStreamGap]++
			if !n.process.hadUnavailableChain {
				c.reportViolation("P1: %s has every chain, but %s", n.Name, status.FirstGap)
			}
		}
	}
}

// injectCongestion stops one chain on every node, and sends it more messages than its inbox may hold.
func (s *simulation) injectCongestion(*node) bool {
	const payrollCount = 3
	recipient := s.drawChain()
	if recipient == congestingChain || s.counters[faultCongestion] > 0 {
		return false
	}
	payroll := protocol.Operation{Chain: congestingChain, Kind: protocol.OperationTransfer}
	for range v4.CongestionThreshold/payrollCount + 1 {
		payroll.Legs = append(payroll.Legs, protocol.Leg{Recipient: recipient, Amount: 1})
	}
	for _, n := range s.listNodes((*node).isHonest) {
		n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &recipient}})
	}
	s.submitOperation(s.signOperation(protocol.Operation{Chain: recipient, Kind: protocol.OperationPublish}), func() {})
	s.scheduler.Schedule(s.network.CheckpointInterval, func() {
		for index := 0; index < payrollCount && !s.isHealed; index++ {
			s.operations = append(s.operations, s.signOperation(payroll))
			s.submitOperation(s.operations[len(s.operations)-1], func() {})
		}
	})
	return true
}

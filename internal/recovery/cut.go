package recovery

import "github.com/corvane-pay/cairn/internal/protocol"

// Prefix identifies the first Length messages of a stream.
type Prefix struct {
	Length      uint64
	Accumulator protocol.Hash
}

// Outgoing is a stream as its source knows it.
type Outgoing struct {
	Acknowledged, Sent Prefix
	// Proven holds further prefixes that are proven to be prefixes of Sent. The check needs the one with the consumed length.
	Proven []Prefix
}

func (o *Outgoing) findPrefix(length uint64) (Prefix, bool) {
	for _, prefix := range append([]Prefix{o.Acknowledged, o.Sent}, o.Proven...) {
		if prefix.Length == length {
			return prefix, true
		}
	}
	return Prefix{}, false
}

// Committee identifies an epoch record.
type Committee struct {
	Epoch protocol.Epoch
	Hash  protocol.Hash
}

// CommitteeChange is the latest one in the history of the admin chain. Before the first, both committees are that of genesis.
type CommitteeChange struct {
	Previous, Next Committee
	// ReadinessHeights holds the height of each partition's readiness certificate. It is empty before the first change.
	ReadinessHeights []protocol.BatchHeight
}

// Tip is the verified end of a partition: its highest locked batch, which the members certify again, or else its highest certified one.
type Tip struct {
	Height protocol.BatchHeight
	// Generation is that of the latest recovery that the partition has applied.
	Generation uint64
	// Committee certifies the next batch.
	Committee Committee
	// Change is set only in the partition of the admin chain.
	Change *CommitteeChange
	// Outgoing is indexed by destination, and Consumed by source.
	Outgoing []Outgoing
	Consumed []Prefix
}

// cutCheck keeps the strictest finding of checkCut.
type cutCheck struct {
	*Evidence
	decision Decision
}

// checkCut requires acknowledged <= consumed <= sent with matching accumulators on every stream, and one history of committees.
// A cold member needs every tip. A running one is stopped only by a contradiction between the tips that it has.
func checkCut(e *Evidence) Decision {
	check := cutCheck{e, Decision{Cause: CauseSettled}}
	tips := check.listTips()
	hasChange := false
	for source, tip := range tips {
		for destination, other := range tips {
			if tip == nil || other == nil {
				continue
			}
			sourceID, destinationID := protocol.PartitionID(source), protocol.PartitionID(destination)
			if source != destination {
				check.compareStream(sourceID, destinationID, &tip.Outgoing[destination], other.Consumed[source])
			}
			if tip.Change != nil {
				hasChange = true
				check.compareCommittee(sourceID, destinationID, tip.Change, other)
			}
		}
	}
	if !hasChange {
		check.reportMissingTip(e.Self)
	}
	return check.decision
}

// listTips returns each partition's tip, or nil if that is malformed or from before the latest recovery.
func (c *cutCheck) listTips() []*Tip {
	var generation uint64
	for _, partition := range c.Partitions {
		if partition.Tip != nil {
			generation = max(generation, partition.Tip.Generation)
		}
	}
	tips := make([]*Tip, len(c.Partitions))
	for index, partition := range c.Partitions {
		tip := partition.Tip
		if tip == nil || tip.Generation < generation || len(tip.Outgoing) != len(tips) || len(tip.Consumed) != len(tips) {
			c.reportMissingTip(protocol.PartitionID(index))
			continue
		}
		tips[index] = tip
	}
	return tips
}

func (c *cutCheck) compareStream(source, destination protocol.PartitionID, outgoing *Outgoing, consumed Prefix) {
	switch expected, isKnown := outgoing.findPrefix(consumed.Length); {
	case consumed.Length > outgoing.Sent.Length:
		c.reportShortTip(CauseInconsistentStream, source)
	case consumed.Length < outgoing.Acknowledged.Length:
		c.reportShortTip(CauseInconsistentStream, destination)
	case !isKnown:
		c.reportMissingTip(source)
	case expected != consumed:
		c.reportFinding(CauseInconsistentStream, source)
	}
}

// compareCommittee compares tip, of partition id, with the latest change of partition admin.
func (c *cutCheck) compareCommittee(admin, id protocol.PartitionID, change *CommitteeChange, tip *Tip) {
	switch {
	case tip.Committee.Epoch > change.Next.Epoch:
		c.reportShortTip(CauseInconsistentCommittee, admin)
	case tip.Committee.Epoch < change.Previous.Epoch || int(id) < len(change.ReadinessHeights) && tip.Height < change.ReadinessHeights[id]:
		c.reportShortTip(CauseInconsistentCommittee, id)
	case tip.Committee != change.Previous && tip.Committee != change.Next:
		c.reportFinding(CauseInconsistentCommittee, admin)
	}
}

// reportShortTip handles a tip that lacks something which another partition has used. That proves a loss only if partition id
// is settled and does not run. Otherwise a later tip may exist.
func (c *cutCheck) reportShortTip(cause Cause, id protocol.PartitionID) {
	if c.judgePartition(id) == StateSettled {
		c.reportFinding(cause, id)
	} else {
		c.reportMissingTip(id)
	}
}

func (c *cutCheck) reportMissingTip(id protocol.PartitionID) {
	if c.IsCold() {
		c.reportFinding(CauseMissingTip, id)
	}
}

func (c *cutCheck) reportFinding(cause Cause, id protocol.PartitionID) {
	c.decision = selectStricter(c.decision, Decision{cause, id})
}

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
	// AckHeight is that of the destination's batch that the latest ack names. The next ack must name a higher one.
	AckHeight protocol.BatchHeight
	// Proven holds further prefixes that are proven to be prefixes of Sent. The check needs the one with the consumed length.
	Proven []Prefix
	// HasGap reports that the node lacks messages of the stream, as of a refused chain, and so cannot prove every prefix.
	HasGap bool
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

// CommitteeChange is the latest one in the history of the admin chain. Before the first, Next is the committee of genesis.
type CommitteeChange struct {
	// Previous has a zero Hash if the node does not know that record.
	Previous, Next Committee
	// ReadinessHeights holds the height of each partition's readiness certificate. It is empty before the first change.
	ReadinessHeights []protocol.BatchHeight
}

// Tip is the state of a partition after its highest certified batch.
type Tip struct {
	Height     protocol.BatchHeight
	Timestamp  protocol.Timestamp
	HeaderHash protocol.Hash
	// IsFinal reports that the partition is cold, has no lock above Height, and waits for the cut check. Any other tip may be old.
	IsFinal bool
	// Committee certifies the next batch.
	Committee Committee
	// Change is set only in the partition of the admin chain.
	Change *CommitteeChange
	// Outgoing is indexed by destination, and Consumed by source.
	Outgoing []Outgoing
	Consumed []Prefix
}

// cutCheck is the result of checkCut.
type cutCheck struct {
	*Evidence
	// finding is the first contradiction between two tips, or has CauseSettled.
	finding Decision
	// isChecked says of each partition whether its tip and that of Self are known to agree.
	isChecked []bool
}

// checkCut requires acknowledged <= consumed <= sent with matching accumulators on every stream, and one history of committees.
func checkCut(e *Evidence) *cutCheck {
	tips := listTips(e)
	check := &cutCheck{Evidence: e, finding: Decision{Cause: CauseSettled}, isChecked: make([]bool, len(tips))}
	for id, tip := range tips {
		if own := tips[e.Self]; tip != nil && own != nil {
			// A partition can still certify a use of a lost batch of Self, unless it has confirmed the own tip.
			check.isChecked[id] = tip == own || e.Partitions[id].ConfirmedHash == own.HeaderHash
		}
	}
	for source, tip := range tips {
		for destination, other := range tips {
			if tip == nil || other == nil || source == destination {
				continue
			}
			sourceID, destinationID := protocol.PartitionID(source), protocol.PartitionID(destination)
			check.compareStream(sourceID, destinationID, &tip.Outgoing[destination], other.Consumed[source])
			if tip.Change != nil {
				check.compareCommittee(sourceID, destinationID, tip.Change, other)
			}
		}
	}
	return check
}

// ListCheckedPartitions returns the partitions whose tips the member knows to agree with its own.
// Other members count that in Partition.CheckedCount.
func ListCheckedPartitions(e *Evidence) (partitions []protocol.PartitionID) {
	for id, isChecked := range checkCut(e).isChecked {
		if isChecked || e.HasCheckedCut {
			partitions = append(partitions, protocol.PartitionID(id))
		}
	}
	return partitions
}

// decide stops any member on a contradiction. A cold one also needs a comparison of its own tip with each other one.
// It does not wait for those between two other partitions, because each of them does.
func (c *cutCheck) decide() Decision {
	if c.finding.Cause != CauseSettled || c.HasCheckedCut || !c.IsCold() {
		return c.finding
	}
	if !c.isChecked[c.Self] {
		return Decision{CauseMissingTip, c.Self}
	}
	for id, isChecked := range c.isChecked {
		if !isChecked && c.Partitions[id].CheckedCount <= c.FaultLimit {
			return Decision{CauseMissingTip, protocol.PartitionID(id)}
		}
	}
	return c.finding
}

// listTips returns each partition's tip, or nil if that is malformed.
func listTips(e *Evidence) []*Tip {
	tips := make([]*Tip, len(e.Partitions))
	for index, partition := range e.Partitions {
		tip := partition.Tip
		if tip != nil && len(tip.Outgoing) == len(tips) && len(tip.Consumed) == len(tips) {
			tips[index] = tip
		}
	}
	return tips
}

func (c *cutCheck) compareStream(source, destination protocol.PartitionID, outgoing *Outgoing, consumed Prefix) {
	switch expected, isKnown := outgoing.findPrefix(consumed.Length); {
	case consumed.Length > outgoing.Sent.Length:
		c.reportShortTip(CauseInconsistentStream, source, destination)
	case consumed.Length < outgoing.Acknowledged.Length || c.Partitions[destination].Tip.Height < outgoing.AckHeight:
		c.reportShortTip(CauseInconsistentStream, destination, source)
	case isKnown && expected != consumed:
		c.reportFinding(CauseInconsistentStream, source, destination)
	case !isKnown && !outgoing.HasGap:
		// Every member can have a gap, and only a running partition repairs it. Delivery then compares the accumulators.
		c.markUnchecked(source, destination)
	}
}

// compareCommittee compares tip, of partition id, with the latest change of partition admin.
func (c *cutCheck) compareCommittee(admin, id protocol.PartitionID, change *CommitteeChange, tip *Tip) {
	lacksReadiness := int(id) < len(change.ReadinessHeights) && tip.Height < change.ReadinessHeights[id]
	switch epoch := tip.Committee.Epoch; {
	case epoch > change.Next.Epoch:
		c.reportShortTip(CauseInconsistentCommittee, admin, id)
	case epoch+1 < change.Next.Epoch || lacksReadiness:
		c.reportShortTip(CauseInconsistentCommittee, id, admin)
	case tip.Committee != change.Next && tip.Committee != change.Previous &&
		(epoch == change.Next.Epoch || change.Previous.Hash != protocol.Hash{}):
		c.reportFinding(CauseInconsistentCommittee, admin, id)
	}
}

// reportShortTip handles a tip of partition id that lacks something which partition user has used.
// That proves a loss only if no later tip can exist.
func (c *cutCheck) reportShortTip(cause Cause, id, user protocol.PartitionID) {
	if c.Partitions[id].Tip.IsFinal && c.judgePartition(id) != StatePassed {
		c.reportFinding(cause, id, user)
	} else {
		c.markUnchecked(id, user)
	}
}

func (c *cutCheck) reportFinding(cause Cause, id, other protocol.PartitionID) {
	c.finding = selectStricter(c.finding, Decision{cause, id})
	c.markUnchecked(id, other)
}

func (c *cutCheck) markUnchecked(first, second protocol.PartitionID) {
	switch c.Self {
	case first:
		c.isChecked[second] = false
	case second:
		c.isChecked[first] = false
	}
}

package streaming

import (
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// repairTicks is how long a node waits for progress before it asks another member.
	repairTicks = 5
	// maxRepairsPerTick bounds the answers to one peer.
	maxRepairsPerTick = 8
)

// repairer fetches the gaps that the rebuild has left from other members, and serves theirs.
type repairer struct {
	*node
	// member is asked until progressTick is repairTicks ago.
	member       protocol.PublicKey
	progressTick int
	// reported is the first gap of the latest log entry, or the zero Gap.
	reported stream.Gap
	// gapMessageCount is the size of all gaps when reported was last compared.
	gapMessageCount uint64
	answerCounts    map[protocol.PublicKey]int
}

func newRepairer(shared *node) *repairer {
	return &repairer{node: shared, progressTick: -repairTicks, answerCounts: map[protocol.PublicKey]int{}}
}

func (r *repairer) runTick() {
	clear(r.answerCounts)
	if r.tickCount-r.progressTick < repairTicks {
		return
	}
	r.progressTick = r.tickCount
	r.reportGaps()
	if !r.Streams.HasGap() {
		return
	}
	var found bool
	if r.member, found = r.drawMember(nil); found {
		for destination := range r.countPartitions() {
			r.sendRequest(destination)
		}
	}
}

func (r *repairer) reportGaps() {
	gaps := r.Streams.ListGaps()
	r.gapMessageCount = 0
	for _, gap := range gaps {
		r.gapMessageCount += gap.Count
	}
	switch {
	case len(gaps) > 0 && gaps[0] != r.reported:
		r.reported = gaps[0]
		r.Logger.Warn("the rebuilt streams have gaps; fetching them from other members", "gaps", len(gaps), "first", gaps[0].String())
	case len(gaps) == 0 && r.reported != stream.Gap{}:
		r.reported = stream.Gap{}
		r.Logger.Info("the streams match their certified accumulators")
	}
}

func (r *repairer) sendRequest(destination protocol.PartitionID) {
	if needed, found := r.Streams.BuildRepairRequest(destination); found {
		r.sendMessage(r.member, r.Partition, kindRepairRequest, &needed)
	}
}

func (r *repairer) handleRequest(from protocol.PublicKey, received *stream.RepairRequest) error {
	if r.answerCounts[from] == maxRepairsPerTick {
		return nil
	}
	if repair := r.Streams.BuildRepair(received); repair != nil {
		r.answerCounts[from]++
		r.sendMessage(from, r.Partition, kindRepair, repair)
	}
	return nil
}

func (r *repairer) handleRepair(from protocol.PublicKey, repair *stream.Repair) error {
	if from != r.member {
		return nil
	}
	hasProgressed, err := r.Streams.ApplyRepair(repair)
	if !hasProgressed {
		return err
	}
	// A member that sends a few messages at a time must not keep its turn.
	if len(repair.Range.Contents) > stream.MaxRangeBytes/2 {
		r.progressTick = r.tickCount
	}
	r.sendRequest(repair.Destination)
	return nil
}

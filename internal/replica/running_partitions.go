package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// A sibling is in doubt until more than f members of its partition answer that they have passed their fences. It may be
// unable to reach them, so the replica collects the same answers through the members of its own partition and their siblings.

// runningReportIntervals is the number of maintenance intervals for which a sibling's report, and an answer that relays it, are current.
const runningReportIntervals = 3

// runningQuery asks a member whether its siblings of partitions have passed their fences.
type runningQuery struct {
	partitions []protocol.PartitionID
	// queryTime is from the clock of the query's sender.
	queryTime protocol.Timestamp
}

func (m *runningQuery) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendUvarints(buffer, m.partitions), m.queryTime)
}

func (m *runningQuery) Decode(reader *codec.Reader) {
	m.partitions = codec.ReadUvarints[protocol.PartitionID](reader, protocol.MaxPartitions)
	m.queryTime = protocol.Timestamp(reader.ReadInt64())
}

// runningAnswer is a runningQuery with only the partitions whose siblings have passed their fences.
type runningAnswer struct{ runningQuery }

// runningEvidence is what the replica and its peers exchange about one other partition.
type runningEvidence struct {
	// queryTimes holds, for each member whose sibling has passed its fence, the time of the last query that it has answered so.
	queryTimes map[protocol.PublicKey]time.Time
	// isQueried reports that a member has asked about the partition in this maintenance interval.
	isQueried bool
}

func (r *Replica) isLatestMember(key protocol.PublicKey) bool {
	_, isMember := r.config.Verifier.LatestEpoch().FindMember(key)
	return isMember
}

func (r *Replica) isRunningReportCurrent(reportTime time.Time) bool {
	return r.config.Loop.Now().Sub(reportTime).Abs() < runningReportIntervals*r.options.MaintenanceInterval
}

// isSiblingInDoubt reports whether the sibling of partition has recently reported consensus.ContinuationInDoubt.
func (r *Replica) isSiblingInDoubt(partition int) bool {
	report := &r.siblings.reports[partition]
	return report.continuation == consensus.ContinuationInDoubt && r.config.Loop.Now().Sub(report.receiveTime) < r.options.Consensus.LongFenceGrace
}

// hasRunningMembers reports whether more than f members currently relay that their siblings of partition have passed their fences.
func (r *Replica) hasRunningMembers(partition int) bool {
	committee, count := r.config.Verifier.LatestEpoch(), 0
	for _, member := range committee.Members {
		if queryTime, hasAnswered := r.siblings.evidence[partition].queryTimes[member.Key]; hasAnswered && r.isRunningReportCurrent(queryTime) {
			count++
		}
	}
	return count > committee.FaultLimit()
}

// pollRunningPartitions runs once per maintenance interval. It sends nothing unless some member has a sibling in doubt.
func (r *Replica) pollRunningPartitions() {
	query := &runningQuery{queryTime: protocol.NewTimestamp(r.config.Loop.Now())}
	for partition := range r.siblings.evidence {
		if evidence := &r.siblings.evidence[partition]; evidence.isQueried {
			evidence.isQueried = false
			r.sendSiblingReport(protocol.PartitionID(partition), true)
		}
		if r.isSiblingInDoubt(partition) {
			query.partitions = append(query.partitions, protocol.PartitionID(partition))
		}
	}
	if len(query.partitions) == 0 || r.machine.Fence() == consensus.FenceQuerying || !r.isLatestMember(r.self) {
		return
	}
	payload := encodeMessage(kindRunningQuery, query)
	for _, member := range r.config.Verifier.LatestEpoch().Members {
		if member.Key != r.self {
			r.sendMessage(member.Key, peer.LaneReplica, payload)
		}
	}
}

func (r *Replica) handleRunningQuery(from protocol.PublicKey, query *runningQuery) {
	if !r.isLatestMember(from) {
		return
	}
	answer := &runningAnswer{runningQuery{queryTime: query.queryTime}}
	for _, partition := range query.partitions {
		if int(partition) >= r.network.PartitionCount || partition == r.config.Partition {
			continue
		}
		r.siblings.evidence[partition].isQueried = true
		if report := &r.siblings.reports[partition]; report.hasPassedFence && r.isRunningReportCurrent(report.receiveTime) {
			answer.partitions = append(answer.partitions, partition)
		}
	}
	if len(answer.partitions) > 0 {
		r.sendMessage(from, peer.LaneReplica, encodeMessage(kindRunningAnswer, answer))
	}
}

func (r *Replica) handleRunningAnswer(from protocol.PublicKey, answer *runningAnswer) {
	if !r.isLatestMember(from) {
		return
	}
	for _, partition := range answer.partitions {
		if int(partition) >= r.network.PartitionCount {
			continue
		}
		evidence := &r.siblings.evidence[partition]
		if evidence.queryTimes == nil {
			evidence.queryTimes = map[protocol.PublicKey]time.Time{}
		}
		evidence.queryTimes[from] = answer.queryTime.Time()
	}
}

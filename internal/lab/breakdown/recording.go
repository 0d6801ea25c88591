package breakdown

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/timing"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Recording holds the records of one period.
type Recording struct {
	start, end int64
	// nodes is indexed by API address, and addresses has the order of the nodes file.
	nodes       map[string]*nodeState
	addresses   []string
	batches     map[batchID]*batch
	payments    []payment
	clockErrors []int64
}

type nodeState struct {
	name, key string
	// completeUntil is the time, by the node's own clock, of its latest response.
	completeUntil int64
	// samples are those of the process that started at startTimeMs. lastSampleTime is by the node's own clock.
	startTimeMs, lastSampleTime int64
	samples                     []*cairnv1.HostCounters
	// lastBatches has the latest record of each partition.
	lastBatches map[protocol.PartitionID]*memberRecord
}

type batchID struct {
	partition protocol.PartitionID
	height    protocol.BatchHeight
}

// batch holds the records of one height. Once its leader is known, it keeps only those of the awaited voters beside it.
type batch struct {
	leader *memberRecord
	voters []*memberRecord
}

// memberRecord is a cairnv1.BatchTiming by this process's clock.
type memberRecord struct {
	node                              *nodeState
	height                            protocol.BatchHeight
	round, operationCount             uint32
	times                             [timing.KindCount]int64
	lastPrepareVoter, lastCommitVoter string
	// parentAppliedAt is 0 if the node has reported no parent.
	parentAppliedAt int64
}

type payment struct {
	scheduledAt, submittedAt, sentAt, completedAt int64
	debit, credit                                 batchID
	// entryMember has reported the debit.
	entryMember string
}

func newRecording(nodes []netdir.Node, start int64) *Recording {
	r := &Recording{start: start, nodes: map[string]*nodeState{}, batches: map[batchID]*batch{}}
	for _, node := range nodes {
		r.nodes[node.APIAddress] = &nodeState{name: node.Name, key: node.Key.String(), lastBatches: map[protocol.PartitionID]*memberRecord{}}
		r.addresses = append(r.addresses, node.APIAddress)
	}
	return r
}

// addRecords ignores the records that an earlier response has had. clockLead is how far the node's clock is ahead.
func (r *Recording) addRecords(address string, response *cairnv1.GetStatusResponse, clockLead int64) {
	node := r.nodes[address]
	if node == nil {
		return
	}
	node.completeUntil = response.Timing.TimeUs
	if startTimeMs := response.Status.GetStartTimeMs(); startTimeMs != node.startTimeMs {
		node.startTimeMs, node.samples = startTimeMs, nil
	}
	for _, sample := range response.Timing.HostCounters {
		if sample.TimeUs > node.lastSampleTime {
			node.lastSampleTime = sample.TimeUs
			sample.TimeUs -= clockLead
			node.samples = append(node.samples, sample)
		}
	}
	for _, reported := range response.Timing.Batches {
		id := batchID{protocol.PartitionID(reported.Partition), protocol.BatchHeight(reported.Height)}
		previous := node.lastBatches[id.partition]
		if previous != nil && previous.height >= id.height {
			continue
		}
		record := convertRecord(node, reported, clockLead)
		if previous != nil && previous.height+1 == id.height {
			record.parentAppliedAt = previous.times[timing.Applied]
		}
		node.lastBatches[id.partition] = record
		if r.batches[id] == nil {
			r.batches[id] = &batch{}
		}
		r.batches[id].addRecord(record)
	}
}

func convertRecord(node *nodeState, reported *cairnv1.BatchTiming, clockLead int64) *memberRecord {
	record := &memberRecord{
		node: node, height: protocol.BatchHeight(reported.Height), round: reported.Round, operationCount: reported.OperationCount,
		lastPrepareVoter: reported.LastPrepareVoter, lastCommitVoter: reported.LastCommitVoter,
	}
	copy(record.times[:], reported.EventTimesUs)
	for kind, eventTime := range record.times {
		if eventTime != 0 {
			record.times[kind] = eventTime - clockLead
		}
	}
	return record
}

// addRecord takes the latest proposer as the leader.
func (b *batch) addRecord(record *memberRecord) {
	b.voters = append(b.voters, record)
	if proposedAt := record.times[timing.Proposed]; proposedAt != 0 && (b.leader == nil || proposedAt > b.leader.times[timing.Proposed]) {
		b.leader = record
	}
	if b.leader != nil && b.leader.round == 0 {
		b.voters = slices.Clone(slices.DeleteFunc(b.voters, func(voter *memberRecord) bool {
			return voter.node.key != b.leader.lastPrepareVoter && voter.node.key != b.leader.lastCommitVoter
		}))
	}
}

// getCertifiedTime returns 0 for an earlier batch that only a joiner has reported.
func (b *batch) getCertifiedTime() (micros int64) {
	if b.leader != nil {
		return b.leader.times[timing.Certified]
	}
	for _, voter := range b.voters {
		micros = max(micros, voter.times[timing.Certified])
	}
	return micros
}

// findVoter returns nil if the member with key has not reported the batch.
func (b *batch) findVoter(key string) *memberRecord {
	for _, voter := range b.voters {
		if voter.node.key == key {
			return voter
		}
	}
	return nil
}

// findLeader returns nil if no leader has reported the batch.
func (r *Recording) findLeader(id batchID) *memberRecord {
	if found := r.batches[id]; found != nil {
		return found.leader
	}
	return nil
}

// getStartTime returns when a leader began its batch. One that proposes a locked batch again has not built it.
func (m *memberRecord) getStartTime() int64 {
	if startedAt := m.times[timing.BuildStarted]; startedAt != 0 {
		return startedAt
	}
	return m.times[timing.Proposed]
}

package replica

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// stateQuery asks a member what its validator's nodes report of partitions. queryTime is from the sender's clock.
type stateQuery struct {
	partitions []protocol.PartitionID
	queryTime  protocol.Timestamp
}

func (m *stateQuery) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendUvarints(buffer, m.partitions), m.queryTime)
}

func (m *stateQuery) Decode(reader *codec.Reader) {
	m.partitions = codec.ReadUvarints[protocol.PartitionID](reader, protocol.MaxPartitions)
	m.queryTime = protocol.Timestamp(reader.ReadInt64())
}

// stateAnswer answers the stateQuery of queryTime. states is indexed by partition.
type stateAnswer struct {
	queryTime protocol.Timestamp
	states    []recovery.State
	// checked is the result of recovery.ListCheckedPartitions, in a network that checks the cut.
	checked []protocol.PartitionID
}

func (m *stateAnswer) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarints(codec.AppendUvarints(codec.AppendInt64(buffer, m.queryTime), m.states), m.checked)
}

func (m *stateAnswer) Decode(reader *codec.Reader) {
	m.queryTime = protocol.Timestamp(reader.ReadInt64())
	m.states = codec.ReadUvarints[recovery.State](reader, protocol.MaxPartitions)
	m.checked = codec.ReadUvarints[protocol.PartitionID](reader, protocol.MaxPartitions)
}

// passedAnswer is the stateAnswer of peer.WireVersion3. It lists the partitions that have recovery.StatePassed.
type passedAnswer struct{ stateQuery }

func newPassedAnswer(answer *stateAnswer) *passedAnswer {
	passed := &passedAnswer{stateQuery{queryTime: answer.queryTime}}
	for partition, state := range answer.states {
		if state == recovery.StatePassed {
			passed.partitions = append(passed.partitions, protocol.PartitionID(partition))
		}
	}
	return passed
}

func (m *passedAnswer) convertToStates(partitionCount int) *stateAnswer {
	answer := &stateAnswer{queryTime: m.queryTime, states: make([]recovery.State, partitionCount)}
	for _, partition := range m.partitions {
		if int(partition) < partitionCount {
			answer.states[partition] = recovery.StatePassed
		}
	}
	return answer
}

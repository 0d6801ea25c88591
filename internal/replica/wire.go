package replica

import (
	"encoding/binary"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

// Limits on the messages between replicas.
const (
	maxForwardedOperations = 1024
	maxForwardedBytes      = 1 << 20
	maxCheckpointRequests  = 4096
	maxEpochChanges        = 16
	maxReportedRanges      = 1024
)

// messageKind is the first byte of a payload on LaneReplica and LaneBatches.
type messageKind uint8

const (
	kindOperations messageKind = iota + 1
	kindCheckpointRequest
	kindBatchRequest
	kindBatchResponse
	kindEpochRequest
	kindEpochResponse
	kindArchived
	kindRangeRequest
	kindRangeResponse
	kindPauseRequest
	kindSiblingReport
	kindCommitteeNotice
	kindStateQuery
	kindPassedAnswer
	kindStateAnswer
	kindTipNotice
	kindDrainNotice
	kindSavedNotice
	kindVouchedOperations
	kindForgeryNotice
)

type message interface {
	codec.Encoder
	Decode(reader *codec.Reader)
}

func encodeMessage(kind messageKind, content message) []byte {
	return content.AppendTo([]byte{byte(kind)})
}

func decodeMessage(payload []byte) (message, error) {
	reader := codec.NewReader(payload)
	var content message
	switch kind := messageKind(reader.ReadUint8()); kind {
	case kindOperations:
		content = &forwardedOperations{}
	case kindVouchedOperations:
		content = &vouchedOperations{}
	case kindForgeryNotice:
		content = &forgeryNotice{}
	case kindPauseRequest:
		content = &pauseRequest{}
	case kindSiblingReport:
		content = &siblingReport{}
	case kindStateQuery:
		content = &stateQuery{}
	case kindPassedAnswer:
		content = &passedAnswer{}
	case kindStateAnswer:
		content = &stateAnswer{}
	case kindCheckpointRequest:
		content = &checkpointRequest{}
	case kindBatchRequest:
		content = &catchup.Request{}
	case kindBatchResponse:
		content = &catchup.Response{}
	case kindEpochRequest:
		content = &epochRequest{}
	case kindEpochResponse:
		content = &epochResponse{}
	case kindArchived:
		content = &archivedNotice{}
	case kindCommitteeNotice:
		content = &committeeNotice{}
	case kindDrainNotice:
		content = &drainNotice{}
	case kindSavedNotice:
		content = &savedNotice{}
	case kindRangeRequest:
		content = &rangeRequest{}
	case kindRangeResponse:
		content = &rangeResponse{}
	default:
		reader.Failf("unknown replica message kind %d", kind)
		return nil, reader.Err()
	}
	content.Decode(reader)
	return content, reader.Finish()
}

// forwardedOperations carries admitted operations to the leader, or overdue
// ones to every member.
type forwardedOperations struct {
	operations []protocol.Operation
}

func (m *forwardedOperations) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, m.operations)
}

func (m *forwardedOperations) Decode(reader *codec.Reader) {
	// The sender ends a message at maxForwardedBytes. A larger one could decode to hundreds of megabytes.
	if limit := binary.MaxVarintLen16 + maxForwardedBytes + protocol.MaxOperationBytes; reader.Remaining() > limit {
		reader.Failf("forwarded operations have %d bytes, expected at most %d", reader.Remaining(), limit)
		return
	}
	m.operations = codec.ReadList[protocol.Operation](reader, maxForwardedOperations)
}

// vouchedOperations adds a claim to each operation. Its recipient must implement protocol version 4.
type vouchedOperations struct {
	claims []mempool.Claim
	forwardedOperations
}

func (m *vouchedOperations) AppendTo(buffer []byte) []byte {
	const typicalBytes = 224
	return m.forwardedOperations.AppendTo(codec.AppendList(slices.Grow(buffer, typicalBytes*len(m.claims)), m.claims))
}

func (m *vouchedOperations) Decode(reader *codec.Reader) {
	m.claims = codec.ReadList[mempool.Claim](reader, maxForwardedOperations)
	m.forwardedOperations.Decode(reader)
	if len(m.claims) != len(m.operations) {
		reader.Failf("%d forwarded operations have %d claims, expected one each", len(m.operations), len(m.claims))
	}
}

// forgeryNotice reports an invalid owner signature in a proposal or a draft. Its recipient must implement protocol version 4.
type forgeryNotice struct{}

func (*forgeryNotice) AppendTo(buffer []byte) []byte { return buffer }

func (*forgeryNotice) Decode(*codec.Reader) {}

// checkpointRequest asks the leader to checkpoint chains, and every chain with
// an uncovered change at or below coverHeight.
type checkpointRequest struct {
	chains      []protocol.ChainID
	coverHeight protocol.BatchHeight
}

func (m *checkpointRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarints(buffer, m.chains), m.coverHeight)
}

func (m *checkpointRequest) Decode(reader *codec.Reader) {
	m.chains = codec.ReadUvarints[protocol.ChainID](reader, maxCheckpointRequests)
	m.coverHeight = codec.ReadUnsigned[protocol.BatchHeight](reader)
}

// epochRequest asks for the committee changes that follow an epoch. The answer
// goes to the sender's replica of replyPartition.
type epochRequest struct {
	after          protocol.Epoch
	replyPartition protocol.PartitionID
}

func (m *epochRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, m.after), m.replyPartition)
}

func (m *epochRequest) Decode(reader *codec.Reader) {
	m.after = codec.ReadUnsigned[protocol.Epoch](reader)
	m.replyPartition = codec.ReadUnsigned[protocol.PartitionID](reader)
}

// epochResponse carries consecutive committee changes.
type epochResponse struct {
	changes []protocol.EpochChange
}

func (m *epochResponse) AppendTo(buffer []byte) []byte { return codec.AppendList(buffer, m.changes) }

func (m *epochResponse) Decode(reader *codec.Reader) {
	m.changes = codec.ReadList[protocol.EpochChange](reader, maxEpochChanges)
}

// archivedNotice states which batches an archive holds intact.
type archivedNotice struct {
	ranges protocol.BatchRanges
}

func (m *archivedNotice) AppendTo(buffer []byte) []byte { return codec.AppendList(buffer, m.ranges) }

func (m *archivedNotice) Decode(reader *codec.Reader) {
	m.ranges = codec.ReadList[protocol.BatchRange](reader, maxReportedRanges)
	if !slices.Equal(m.ranges, protocol.MergeBatchRanges(m.ranges...)) {
		reader.Failf("the archived ranges are not ascending and disjoint")
	}
}

// committeeNotice precedes each archivedNotice, except from earlier releases. It names the archive's latest committee.
type committeeNotice struct {
	fingerprint protocol.Hash
}

func (m *committeeNotice) AppendTo(buffer []byte) []byte { return append(buffer, m.fingerprint[:]...) }

func (m *committeeNotice) Decode(reader *codec.Reader) { reader.ReadFixed(m.fingerprint[:]) }

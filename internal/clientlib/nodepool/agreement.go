package nodepool

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxAgreementRounds bounds the attempts of a read whose answers differ, and
	// maxTimelyAgreementRounds those of them in which no node was beyond the requested batch.
	maxAgreementRounds       = 64
	maxTimelyAgreementRounds = 8
)

// ErrAnswersDiffer reports that enough members have answered a read, but fewer than f+1 with the same content.
var ErrAnswersDiffer = errors.New("the members' answers differ")

// RepeatUntilAgreement calls collect, which asks members for their state at a minimum height, while it returns
// ErrAnswersDiffer and the highest of their positions.
//
// The state may change in every batch. Nodes that wait for a future batch all answer from that one. So each
// round asks for a batch that leads the latest answer, and the lead grows by twice what a late node has exceeded it by.
func RepeatUntilAgreement[T any](minimum protocol.BatchHeight, collect func(minimum protocol.BatchHeight, asksAll bool) (T, protocol.BatchHeight, error),
) (response T, err error) {
	var lead protocol.BatchHeight
	round, timelyCount := 0, 0
	for ; round < maxAgreementRounds && timelyCount < maxTimelyAgreementRounds; round++ {
		requested := minimum + lead
		response, highest, err := collect(requested, round > 0)
		switch {
		case lead > 1 && cairnv1.ConvertError(err).GetReason() == cairnv1.ErrorReason_ERROR_REASON_NOT_READY: // Batches have become rarer, and the nodes did not wait that long.
			lead = 0
		case !errors.Is(err, ErrAnswersDiffer):
			return response, err
		case lead == 0:
			lead = 1
		case highest > requested:
			lead += 2 * (highest - requested)
		default:
			timelyCount++
		}
		minimum = max(minimum, highest)
	}
	return response, fmt.Errorf("%w in %d rounds", ErrAnswersDiffer, round)
}

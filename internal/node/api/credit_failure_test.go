package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestOnlyAPermanentLookupFailureMakesACreditUnknown(t *testing.T) {
	for cause, expected := range map[cairnv1.ErrorReason]cairnv1.ErrorReason{
		cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE: cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		cairnv1.ErrorReason_ERROR_REASON_NOT_READY:   cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		cairnv1.ErrorReason_ERROR_REASON_PRUNED:      cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN,
	} {
		result := describeCredit(&cairnv1.CreditQuery{OperationId: make([]byte, 16)}, nil, cairnv1.NewError(cause, "lookup failed"))
		require.Equal(t, expected, result.Error.Reason)
	}
}

package apiconv

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// BuildUnsignedSubmission returns a submission that cannot execute. A node of any release checks the signature
// last, so it answers with the outcome or the refusal of operation, or else with ERROR_REASON_INVALID_SIGNATURE.
func BuildUnsignedSubmission(operation *protocol.Operation, skipsRecipientCheck bool) *cairnv1.Submission {
	unsigned := *operation
	unsigned.Signature = protocol.Signature{}
	return &cairnv1.Submission{EncodedOperation: codec.Encode(&unsigned), SkipRecipientCheck: skipsRecipientCheck}
}

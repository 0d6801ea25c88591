// Package loadhistory defines the JSON-lines file in which a load generator records
// what it sent and what it received. Records do not depend on their order, so the
// files of several generators merge by concatenation. The package imports only protocol.
package loadhistory

import "github.com/corvane-pay/cairn/internal/protocol"

// FormatVersion is the only value of Start.Version that Read accepts.
const FormatVersion = 1

// Record is one line of a history. Exactly one field is set. All times are the
// generator's clock, in microseconds since the Unix epoch, and never decrease.
type Record struct {
	Start   *Start     `json:"start,omitempty"`
	Payment *Payment   `json:"payment,omitempty"`
	Read    *ChainRead `json:"read,omitempty"`
	End     *End       `json:"end,omitempty"`
}

// Start is the first record of a run.
type Start struct {
	Version int           `json:"version"`
	Network protocol.Hash `json:"network"`
	// Run identifies the run. Times are comparable only within one run.
	Run  string `json:"run"`
	Time int64  `json:"time_us"`
}

// End is the last record of a run. A run without one was killed, and its history
// lacks the payments that were pending.
type End struct {
	Run  string `json:"run"`
	Time int64  `json:"time_us"`
}

// Payment is one single-leg transfer and its final result. A payment that is
// retried under a new ID has one record for each ID.
type Payment struct {
	ID        protocol.OperationID `json:"id"`
	Sender    protocol.ChainID     `json:"sender"`
	Recipient protocol.ChainID     `json:"recipient"`
	Amount    protocol.Amount      `json:"amount"`
	Via       *protocol.ChainID    `json:"via,omitempty"`

	ScheduledAt int64 `json:"scheduled_us"`
	SubmittedAt int64 `json:"submitted_us"`
	// SentAt is when the generator learned that the sender's block was certified.
	SentAt      int64 `json:"sent_us,omitempty"`
	CompletedAt int64 `json:"completed_us"`

	// Status is "sent", "credited", "refunded", "declined", "expired", "rejected"
	// (not applied) or "unknown".
	Status string `json:"status"`
	// Reason is the decline reason or the error's reason. With the status "sent",
	// it says why the wait for the credit failed.
	Reason string `json:"reason,omitempty"`
	// Validator and ValidatorKey identify the validator that reported the sender's block.
	Validator    string               `json:"validator,omitempty"`
	ValidatorKey protocol.PublicKey   `json:"validator_key,omitzero"`
	BlockHeight  protocol.BlockHeight `json:"block_height,omitempty"`
	BatchHeight  protocol.BatchHeight `json:"batch_height,omitempty"`
	// CreditBlockHeight is the recipient's block that consumed the credit, or 0 if
	// the node did not name it.
	CreditBlockHeight protocol.BlockHeight `json:"credit_block_height,omitempty"`
	// CreditBatchHeight is a batch of the recipient's partition whose state includes the credit.
	CreditBatchHeight protocol.BatchHeight `json:"credit_batch_height,omitempty"`
}

// ChainRead is one read of a chain from a single validator, without a minimum height.
type ChainRead struct {
	Run           string             `json:"run"`
	Validator     protocol.PublicKey `json:"validator"`
	ValidatorName string             `json:"validator_name"`
	Chain         protocol.ChainID   `json:"chain"`
	StartedAt     int64              `json:"started_us"`
	CompletedAt   int64              `json:"completed_us"`

	// Error is the reason for which the read failed. The other results are then unset.
	Error       string               `json:"error,omitempty"`
	BatchHeight protocol.BatchHeight `json:"batch_height,omitempty"`
	BlockHeight protocol.BlockHeight `json:"block_height,omitempty"`
	Balance     protocol.Amount      `json:"balance,omitempty"`
	StateHash   string               `json:"state_hash,omitempty"`
}

package loadgen

import (
	"errors"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// A coordinator runs one shard of a synthetic workload on a worker over one TCP connection. It sends the token,
// and then both send gob values, in this order:
//
//  1. The coordinator sends a shardRequest, and the worker a shardUpdate once it is prepared.
//  2. The coordinator sends true, and the worker a shardUpdate with StartedAt.
//  3. The worker sends a shardUpdate after each updateInterval. The last one has Report.
//
// During step 3, another true ends the schedule, and the end of the connection fails the pending payments.

const (
	updateInterval = 20 * time.Millisecond
	// prepareTimeout bounds steps 1 and 2.
	prepareTimeout = 5 * time.Minute
	// updateTimeout bounds the transfer of each later shardUpdate.
	updateTimeout = time.Minute
)

type shardRequest struct {
	Profile          Profile
	AccountsChecksum uint64
	Wait             client.Wait
	Timeout          time.Duration
	FailOnOverload   bool
}

type shardUpdate struct {
	// Error is why the worker cannot run the shard.
	Error string
	// StartedAt is offset 0 on the worker's clock, in the unit of a history.
	StartedAt int64
	// Submissions and Results have the attempts since the previous update, and Counts all of them.
	Submissions []submission
	Results     []attempt
	Counts      Counts
	// Report is in JSON.
	Report []byte
}

type submission struct{ Sender, Recipient client.ChainID }

// attempt is a loadhistory.Payment. gob would omit a pointer to chain 0, and encodes an array byte by byte.
type attempt struct {
	Record           attemptFields
	ID, ValidatorKey []byte
	HasVia           bool
	Via              client.ChainID
}

type attemptFields struct {
	Sender, Recipient                             client.ChainID
	Amount                                        client.Amount
	ScheduledAt, SubmittedAt, SentAt, CompletedAt int64
	Status, Reason, Validator                     string
	BlockHeight, CreditBlockHeight                client.BlockHeight
	BatchHeight, CreditBatchHeight                client.BatchHeight
}

func encodeAttempt(p *loadhistory.Payment) attempt {
	encoded := attempt{ID: p.ID[:], ValidatorKey: p.ValidatorKey[:], Record: attemptFields{
		Sender: p.Sender, Recipient: p.Recipient, Amount: p.Amount,
		ScheduledAt: p.ScheduledAt, SubmittedAt: p.SubmittedAt, SentAt: p.SentAt, CompletedAt: p.CompletedAt,
		Status: p.Status, Reason: p.Reason, Validator: p.Validator,
		BlockHeight: p.BlockHeight, CreditBlockHeight: p.CreditBlockHeight, BatchHeight: p.BatchHeight, CreditBatchHeight: p.CreditBatchHeight,
	}}
	if p.Via != nil {
		encoded.HasVia, encoded.Via = true, *p.Via
	}
	return encoded
}

// decodeAttempt adds clockOffset to each time.
func decodeAttempt(encoded *attempt, clockOffset int64) *loadhistory.Payment {
	r := &encoded.Record
	p := &loadhistory.Payment{
		Sender: r.Sender, Recipient: r.Recipient, Amount: r.Amount,
		ScheduledAt: r.ScheduledAt + clockOffset, SubmittedAt: r.SubmittedAt + clockOffset, CompletedAt: r.CompletedAt + clockOffset,
		Status: r.Status, Reason: r.Reason, Validator: r.Validator,
		BlockHeight: r.BlockHeight, CreditBlockHeight: r.CreditBlockHeight, BatchHeight: r.BatchHeight, CreditBatchHeight: r.CreditBatchHeight,
	}
	copy(p.ID[:], encoded.ID)
	copy(p.ValidatorKey[:], encoded.ValidatorKey)
	if r.SentAt != 0 {
		p.SentAt = r.SentAt + clockOffset
	}
	if encoded.HasVia {
		p.Via = new(encoded.Via)
	}
	return p
}

// deriveWorkerToken returns a secret of the holders of the test network's keyring.
func (t *Target) deriveWorkerToken() ([32]byte, error) {
	if t.keyring.OwnerSeed == nil {
		return [32]byte{}, errors.New("load workers need a test network, whose keyring has owner_seed")
	}
	return protocol.DeriveSeed(*t.keyring.OwnerSeed, "load worker of "+t.selectClient(0).Network().ID.String(), 0), nil
}

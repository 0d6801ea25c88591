// Package timing records when each step of a batch ends on one node. No decision of the protocol depends on it.
// It reads no clock of its own, and may import only protocol.
package timing

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Kind identifies an event in the life of a batch on one node.
type Kind uint8

// The kinds of events, in their usual order. The API transmits their values, so a new kind goes last.
const (
	// BuildStarted and Proposed occur on the leader.
	BuildStarted Kind = iota + 1
	Proposed
	// ProposalReceived, ExecutionStarted, Executed and Validated occur on a voter. Validated follows the owner signatures.
	ProposalReceived
	ExecutionStarted
	Executed
	Validated
	// A vote is sent once it is durable.
	PrepareSigned
	PrepareSent
	// Locked and CommitQuorumReached occur on a node that collects the votes.
	Locked
	CommitSigned
	CommitSent
	CommitQuorumReached
	// Certified is the arrival or the collection of the certificate, and Logged its durable write.
	Certified
	Logged
	Applied

	// KindCount exceeds every Kind.
	KindCount
)

// Event is the end of one step of the batch at Height. The zero Event is ignored.
type Event struct {
	Kind   Kind
	Height protocol.BatchHeight
	Time   time.Time
	// LastVoter is set for Locked and CommitQuorumReached. Its vote was the last to arrive before the lock or the certificate.
	LastVoter protocol.PublicKey
}

// Batch is what one node has recorded about one height. After a round change, it describes the latest proposal.
type Batch struct {
	Height protocol.BatchHeight
	// Round is that of the certificate.
	Round          protocol.Round
	OperationCount int
	// UnixMicros is indexed by Kind. An event that did not occur on this node has 0.
	UnixMicros                        [KindCount]int64
	LastPrepareVoter, LastCommitVoter protocol.PublicKey
}

// HasEvent reports whether an event of kind occurred.
func (b *Batch) HasEvent(kind Kind) bool { return b.UnixMicros[kind] != 0 }

// MeasureInterval returns the time between two events, or 0 if one did not occur or they are out of order.
func (b *Batch) MeasureInterval(from, to Kind) time.Duration {
	if !b.HasEvent(from) {
		return 0
	}
	return time.Duration(max(b.UnixMicros[to]-b.UnixMicros[from], 0)) * time.Microsecond
}

// addEvent keeps the first event of each kind, so that a repeated vote does not hide the original.
func (b *Batch) addEvent(event Event) {
	isNewProposal := event.Kind == BuildStarted || event.Kind == ProposalReceived
	if isNewProposal || b.Height != event.Height {
		*b = Batch{Height: event.Height}
	}
	if b.HasEvent(event.Kind) {
		return
	}
	b.UnixMicros[event.Kind] = event.Time.UnixMicro()
	switch event.Kind {
	case Locked:
		b.LastPrepareVoter = event.LastVoter
	case CommitQuorumReached:
		b.LastCommitVoter = event.LastVoter
	}
}

// Package drafts encodes the input of a batch on its leader, and assembles it on a voter, which then builds the same
// batch. The consensus machine carries the parts and bounds their size. See docs/internals/consensus.md#drafts.
//
// It does no I/O and reads no clock, and may import consensus, engine and protocol.
package drafts

import (
	"cmp"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// Every part starts with a list of operations, each after the key that signs it, and then the hints of all or none of them.
// The operations are numbered through all parts.
// The last part continues with the runs of those numbers that the batch takes, the engine's other input, and the evidence.

const (
	// MaxOperations bounds the operations of one part, and those that a batch takes.
	MaxOperations = 8192
	// typicalOperationBytes only chooses the capacity of a buffer.
	typicalOperationBytes = 224
)

var missingHints protocol.SignatureHints

// SendFunc sends a part, and reports whether it could.
type SendFunc func(height protocol.BatchHeight, index int, content []byte, isLast bool) bool

// Writer holds the operations that a leader has sent ahead for one height. The zero Writer has none.
type Writer struct {
	// SendsHints adds the hints of the operations to the following parts.
	SendsHints bool

	height    protocol.BatchHeight
	partCount int
	numbers   map[protocol.Hash]sentOperation
	// proposed holds the digests of the operations that were offered to the batch before height.
	proposed map[protocol.Hash]bool
	// offered is that batch's input, until proposed is needed.
	offered []engine.Request
}

type sentOperation struct {
	number int
	// operation and key identify the entry: a digest does not cover the signature.
	operation *protocol.Operation
	key       protocol.PublicKey
}

// run is the operations with count consecutive numbers.
type run struct{ first, count int }

// StartHeight begins the draft that follows a batch with the input offered.
func (w *Writer) StartHeight(height protocol.BatchHeight, offered []engine.Request) {
	*w = Writer{SendsHints: w.SendsHints, height: height, offered: offered}
}

// CountUnsent returns how many of waitingCount operations SendAhead could send for height. A draft runs ahead by at most the
// size of the previous batch, so that under a backlog the next one takes all of them.
func (w *Writer) CountUnsent(height protocol.BatchHeight, waitingCount int) int {
	if height != w.height || w.partCount == consensus.MaxDraftParts-1 {
		return 0
	}
	return min(waitingCount-len(w.offered), len(w.offered)) - len(w.numbers)
}

// CountNeeded returns how many of the oldest waiting operations SendAhead reads.
func (w *Writer) CountNeeded() int { return 2 * len(w.offered) }

// SendAhead sends, as one part, those of waiting that are in no earlier part and were not offered to the previous batch.
// After a call that sends nothing, CountUnsent is 0.
func (w *Writer) SendAhead(waiting []engine.Request, send SendFunc) {
	if w.proposed == nil {
		w.proposed, w.numbers = make(map[protocol.Hash]bool, len(w.offered)), map[protocol.Hash]sentOperation{}
		for index := range w.offered {
			w.proposed[w.offered[index].Digest] = true
		}
	}
	var unsent []engine.Request
	for _, request := range waiting {
		if _, isSent := w.numbers[request.Digest]; !isSent && !w.proposed[request.Digest] && len(w.numbers)+len(unsent) < len(w.offered) {
			unsent = append(unsent, request)
		}
	}
	if len(unsent) == 0 || !send(w.height, w.partCount, w.appendRequests(nil, unsent), false) {
		w.offered = nil
		return
	}
	w.partCount++
	for _, request := range unsent {
		w.numbers[request.Digest] = sentOperation{len(w.numbers), request.Operation, request.Key}
	}
}

// SendLast sends the part that completes the draft of height, and reports whether it could. input is the result of engine.Drafter.EncodeInput.
func (w *Writer) SendLast(height protocol.BatchHeight, operations []engine.Request, input, evidence []byte, send SendFunc) bool {
	if height != w.height {
		*w = Writer{SendsHints: w.SendsHints, height: height}
	}
	var runs []run
	unsent := make([]engine.Request, 0, max(len(operations)-len(w.numbers), 0))
	for _, request := range operations {
		sent := w.numbers[request.Digest]
		if sent.operation != request.Operation || sent.key != request.Key {
			sent.number, unsent = len(w.numbers)+len(unsent), append(unsent, request)
		}
		if last := len(runs) - 1; last >= 0 && runs[last].first+runs[last].count == sent.number {
			runs[last].count++
		} else {
			runs = append(runs, run{sent.number, 1})
		}
	}
	content := make([]byte, 0, len(unsent)*typicalOperationBytes+len(input)+len(evidence))
	content = codec.AppendCount(w.appendRequests(content, unsent), len(runs))
	for _, taken := range runs {
		content = codec.AppendCount(codec.AppendCount(content, taken.first), taken.count)
	}
	content = codec.AppendBytes(codec.AppendBytes(content, input), evidence)
	return len(operations) <= MaxOperations && send(height, w.partCount, content, true)
}

func (w *Writer) appendRequests(buffer []byte, requests []engine.Request) []byte {
	if buffer == nil {
		buffer = make([]byte, 0, len(requests)*typicalOperationBytes)
	}
	buffer = codec.AppendCount(buffer, len(requests))
	for index := range requests {
		buffer = requests[index].Operation.AppendTo(append(buffer, requests[index].Key[:]...))
	}
	buffer = codec.AppendBool(buffer, w.SendsHints)
	for index := 0; w.SendsHints && index < len(requests); index++ {
		buffer = append(buffer, cmp.Or(requests[index].Hints, &missingHints)[:]...)
	}
	return buffer
}

package replica

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// logWriter persists, then sends. It groups the entries that arrive during one fsync into the next.
type logWriter struct {
	log *storage.Log
	// offload runs work outside the loop, and then done as a voting task.
	offload      func(work, done func())
	sendMessages func([]consensus.Message)

	queue       []*logWrite
	queuedBytes int
	isWriting   bool
	state       durableState
	// completed holds the callbacks of durable writes until runCallback.
	completed []func()
	// err is the failed write, after which nothing is written or sent.
	err error
}

// logWrite appends entries, then resets the log if resetHeight is not 0.
type logWrite struct {
	entries     []storage.Entry
	resetHeight protocol.BatchHeight
	messages    []consensus.Message
	callbacks   []func()
}

// durableState is the content of the log's voting state entry.
type durableState struct {
	machineState []byte
	// floor is the certificate that the log must reach again after a reset. It
	// keeps the node's fence answers and reads from going backward meanwhile.
	floor *protocol.Certificate
}

func (s *durableState) AppendTo(buffer []byte) []byte {
	return codec.AppendOptional(codec.AppendBytes(buffer, s.machineState), s.floor)
}

func (s *durableState) Decode(reader *codec.Reader) {
	s.machineState = reader.ReadBytes(math.MaxInt32)
	s.floor = codec.ReadOptional[protocol.Certificate](reader)
}

func (w *logWriter) getOpenWrite() *logWrite {
	if len(w.queue) == 0 || w.queue[len(w.queue)-1].resetHeight != 0 {
		w.queue = append(w.queue, &logWrite{})
	}
	return w.queue[len(w.queue)-1]
}

func (w *logWriter) appendEntry(entry storage.Entry) {
	write := w.getOpenWrite()
	write.entries = append(write.entries, entry)
	w.queuedBytes += len(entry.Data)
}

func (w *logWriter) appendState() {
	w.appendEntry(storage.Entry{Kind: storage.EntryVotingState, Data: codec.Encode(&w.state)})
}

func (w *logWriter) isIdle() bool { return !w.isWriting && len(w.queue) == 0 }

// sendWhenDurable sends messages once every entry appended so far is durable.
func (w *logWriter) sendWhenDurable(messages []consensus.Message) {
	if w.isIdle() {
		w.sendMessages(messages)
	} else if len(messages) > 0 {
		write := w.getOpenWrite()
		write.messages = append(write.messages, messages...)
	}
}

// runWhenDurable passes callback to runCallback once every entry appended so far is durable.
func (w *logWriter) runWhenDurable(callback func()) {
	if w.isIdle() {
		w.completed = append(w.completed, callback)
		return
	}
	write := w.getOpenWrite()
	write.callbacks = append(write.callbacks, callback)
}

// runCallback runs the oldest callback of a durable write, and reports whether there was one.
func (w *logWriter) runCallback() bool {
	if len(w.completed) == 0 {
		return false
	}
	callback := w.completed[0]
	w.completed[0], w.completed = nil, w.completed[1:]
	callback()
	return true
}

// flush starts the next write, unless one is in progress.
func (w *logWriter) flush() {
	if w.isWriting || len(w.queue) == 0 {
		return
	}
	write := w.queue[0]
	w.queue[0], w.queue, w.isWriting = nil, w.queue[1:], true
	var err error
	w.offload(func() {
		if len(write.entries) > 0 {
			err = w.log.Append(write.entries)
		}
		if err == nil && write.resetHeight != 0 {
			err = w.log.Reset(write.resetHeight)
		}
	}, func() {
		if err != nil {
			w.err = err
			return
		}
		for _, entry := range write.entries {
			w.queuedBytes -= len(entry.Data)
		}
		w.sendMessages(write.messages)
		w.completed, w.isWriting = append(w.completed, write.callbacks...), false
	})
}

// isLogQueueFull reports that no more certified batches may wait for the disk.
// The replica fetches those that it misses meanwhile once the queue has drained.
func (r *Replica) isLogQueueFull() bool {
	return r.writer.queuedBytes > maxUnwrittenResponses*r.options.FetchBytes
}

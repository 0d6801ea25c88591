package replica

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// logWriter groups the entries that arrive during one fsync into the next.
type logWriter struct {
	queue       []*logWrite
	queuedBytes int
	isWriting   bool
	state       durableState
}

// logWrite appends entries, then resets the log if resetHeight is not 0.
type logWrite struct {
	entries     []storage.Entry
	resetHeight protocol.BatchHeight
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

// runWhenDurable runs callback once every entry appended so far is durable.
func (w *logWriter) runWhenDurable(callback func()) {
	if !w.isWriting && len(w.queue) == 0 {
		callback()
		return
	}
	write := w.getOpenWrite()
	write.callbacks = append(write.callbacks, callback)
}

// isLogQueueFull reports that no more certified batches may wait for the disk.
// The replica fetches those that it misses meanwhile once the queue has drained.
func (r *Replica) isLogQueueFull() bool {
	return r.writer.queuedBytes > maxUnwrittenResponses*r.options.FetchBytes
}

func (r *Replica) flushLog() {
	writer := &r.writer
	if writer.isWriting || len(writer.queue) == 0 {
		return
	}
	write := writer.queue[0]
	writer.queue, writer.isWriting = writer.queue[1:], true
	var err error
	r.offloadTask(func() {
		if len(write.entries) > 0 {
			err = r.config.Log.Append(write.entries)
		}
		if err == nil && write.resetHeight != 0 {
			err = r.config.Log.Reset(write.resetHeight)
		}
	}, func() {
		if err != nil {
			r.stopPartition(err)
			return
		}
		for _, entry := range write.entries {
			writer.queuedBytes -= len(entry.Data)
		}
		for _, callback := range write.callbacks {
			if r.failure == nil {
				callback()
			}
		}
		writer.isWriting = false
		if r.failure == nil {
			r.appendBufferedBatches()
		}
	})
}

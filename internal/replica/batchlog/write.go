package batchlog

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// writeQueue groups the entries that arrive during one fsync into the next.
type writeQueue struct {
	queue       []*logWrite
	queuedBytes int
	isWriting   bool
	// completed holds the callbacks of durable writes until RunCallback.
	completed []func()
	err       error
}

// logWrite appends entries, then resets the log if resetHeight is not 0.
type logWrite struct {
	entries     []storage.Entry
	resetHeight protocol.BatchHeight
	resetEpoch  protocol.Epoch
	messages    []consensus.Message
	callbacks   []func()
	// progress is recorded after the entries, unless its height is 0.
	progress consensus.ProgressRecord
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

func (l *Log) getOpenWrite() *logWrite {
	if len(l.queue) == 0 || l.queue[len(l.queue)-1].resetHeight != 0 {
		l.queue = append(l.queue, &logWrite{})
	}
	return l.queue[len(l.queue)-1]
}

func (l *Log) appendEntry(entry storage.Entry) {
	write := l.getOpenWrite()
	write.entries = append(write.entries, entry)
	l.queuedBytes += len(entry.Data)
}

func (l *Log) appendState() {
	l.appendEntry(storage.Entry{Kind: storage.EntryVotingState, Data: codec.Encode(&l.state)})
}

func (l *Log) isIdle() bool { return !l.isWriting && len(l.queue) == 0 }

// PersistThenSend writes the bodies and the voting state of output, and sends
// its Messages once those and all earlier entries are durable.
func (l *Log) PersistThenSend(output *consensus.Output) {
	for _, body := range output.Bodies {
		l.appendEntry(storage.Entry{Kind: storage.EntryBody, Height: body.Height, HeaderHash: body.HeaderHash, Data: body.Encoded})
	}
	if output.VotingState != nil {
		l.state.machineState = output.VotingState
		l.appendState()
	}
	if l.isIdle() {
		l.config.Send(output.Messages)
	} else if len(output.Messages) > 0 {
		write := l.getOpenWrite()
		write.messages = append(write.messages, output.Messages...)
	}
	l.Flush()
}

// RunWhenDurable passes callback to RunCallback once every entry appended so far is durable.
func (l *Log) RunWhenDurable(callback func()) {
	if l.isIdle() {
		l.completed = append(l.completed, callback)
		return
	}
	write := l.getOpenWrite()
	write.callbacks = append(write.callbacks, callback)
}

// RunCallback runs the oldest callback of a durable write, and reports whether there was one.
func (l *Log) RunCallback() bool {
	if len(l.completed) == 0 {
		return false
	}
	callback := l.completed[0]
	l.completed[0], l.completed = nil, l.completed[1:]
	callback()
	return true
}

// Flush starts the next write, unless one is in progress.
func (l *Log) Flush() {
	if l.isWriting || len(l.queue) == 0 {
		return
	}
	write := l.queue[0]
	l.queue[0], l.queue, l.isWriting = nil, l.queue[1:], true
	var err error
	l.config.Offload(func() {
		if len(write.entries) > 0 {
			err = l.config.Storage.Append(write.entries)
		}
		if err == nil && write.progress.Height != 0 {
			err = l.config.RecordProgress(write.progress)
		}
		if err == nil && write.resetHeight != 0 {
			err = l.config.Storage.ResetInEpoch(write.resetHeight, write.resetEpoch)
		}
	}, func() {
		if err != nil {
			l.err = err
			return
		}
		for _, entry := range write.entries {
			l.queuedBytes -= len(entry.Data)
		}
		l.config.Send(write.messages)
		l.completed, l.isWriting = append(l.completed, write.callbacks...), false
	})
}

// QueuedBytes returns the size of the entries that are not durable yet.
func (l *Log) QueuedBytes() int { return l.queuedBytes }

// Err returns the failed write, after which the log writes and sends nothing.
func (l *Log) Err() error { return l.err }

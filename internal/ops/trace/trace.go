// Package trace defines the JSON-lines file in which a node records what an
// independent checker needs: the votes that it received and the state changes of
// its chains. It imports only protocol.
package trace

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const bufferBytes = 256 << 10

// Record is one line of a trace. Exactly one of its pointers is set.
//
// Each run of a node appends an empty line and a Start record. A run that was
// killed can end in an incomplete line and lack its last votes.
type Record struct {
	// Time is the recording node's clock, in microseconds since the Unix epoch.
	Time       int64       `json:"time_us"`
	Start      *Start      `json:"start,omitempty"`
	Vote       *Vote       `json:"vote,omitempty"`
	ChainState *ChainState `json:"chain_state,omitempty"`
	Failure    *Failure    `json:"failure,omitempty"`
}

// Start records that a process started.
type Start struct {
	Key        protocol.PublicKey     `json:"key"`
	Partitions []protocol.PartitionID `json:"partitions"`
}

// Vote records a vote that the node received from Voter, which may be itself.
type Vote struct {
	Voter      protocol.PublicKey   `json:"voter"`
	Partition  protocol.PartitionID `json:"partition"`
	Height     protocol.BatchHeight `json:"height"`
	Round      protocol.Round       `json:"round"`
	Phase      string               `json:"phase"`
	HeaderHash protocol.Hash        `json:"header_hash"`
	Excluded   []protocol.ChainID   `json:"excluded,omitempty"`
}

// ChainState records that a chain changed state on the node.
type ChainState struct {
	Partition protocol.PartitionID `json:"partition"`
	Chain     protocol.ChainID     `json:"chain"`
	// State is "restoring", "running", "refused" or "stopped".
	State string `json:"state"`
	Cause string `json:"cause,omitempty"`
}

// Failure records that every chain of a partition stopped on the node.
type Failure struct {
	Partition protocol.PartitionID `json:"partition"`
	Cause     string               `json:"cause"`
}

// Writer appends records to a trace file. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
}

// OpenWriter opens the trace at path and records start.
func OpenWriter(path string, start Start) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, fmt.Errorf("open trace: %w", err)
	}
	writer := &Writer{file: file, buffer: bufio.NewWriterSize(file, bufferBytes)}
	fmt.Fprintln(writer.buffer)
	writer.Append(Record{Start: &start})
	return writer, nil
}

// Append sets the time of record and adds it. Votes stay buffered until Flush;
// other records are written at once. The next Flush reports a failure.
func (w *Writer) Append(record Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record.Time = time.Now().UnixMicro()
	// A Record always encodes, and the buffer retains its first write error.
	_ = json.NewEncoder(w.buffer).Encode(record)
	if record.Vote == nil {
		_ = w.buffer.Flush()
	}
}

// Flush writes the buffered records and returns the first write error so far.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.buffer.Flush()
}

// Close flushes and closes the file.
func (w *Writer) Close() error {
	return errors.Join(w.Flush(), w.file.Close())
}

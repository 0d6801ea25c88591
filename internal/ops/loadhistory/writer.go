package loadhistory

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	writeBufferBytes = 1 << 20
	// maxQueuedRecords covers a stall of the disk of 10 s at 100,000 payments/s, in about 250 MB.
	maxQueuedRecords = 1 << 20
	// writeInterval makes the goroutine of a Writer take many records per wake-up.
	writeInterval = 20 * time.Millisecond
)

// Writer writes a history file. Its own goroutine encodes and writes the records, because a client's callbacks append
// them, and a write that waits for the disk would stop every stream of the process. It is safe for concurrent use.
type Writer struct {
	// done is closed when the goroutine has set err and ended.
	done chan struct{}
	err  error

	mutex sync.Mutex
	// changed signals that queue has become empty or not empty, or that isClosed is set.
	changed  sync.Cond
	queue    []Record
	isClosed bool
}

// OpenWriter opens the history at path. It appends to an existing file, so that one
// file can cover several runs. The caller must close the Writer.
func OpenWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	return newWriter(file), nil
}

func newWriter(file io.WriteCloser) *Writer {
	w := &Writer{done: make(chan struct{})}
	w.changed.L = &w.mutex
	go func() {
		defer close(w.done)
		if err := errors.Join(w.writeRecords(file), file.Close()); err != nil {
			w.err = fmt.Errorf("write history: %w", err)
		}
	}()
	return w
}

// Append adds record, which the caller must not modify afterwards. It blocks only while
// maxQueuedRecords wait for the disk. Close reports a failure.
func (w *Writer) Append(record Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) >= maxQueuedRecords && !w.isClosed {
		w.changed.Wait()
	}
	w.queue = append(w.queue, record)
	if len(w.queue) == 1 {
		w.changed.Broadcast()
	}
}

// Close writes the remaining records and closes the file. It returns the first write error.
func (w *Writer) Close() error {
	w.mutex.Lock()
	w.isClosed = true
	w.changed.Broadcast()
	w.mutex.Unlock()
	<-w.done
	return w.err
}

// writeRecords empties the queue until Close, also after a failure. Writes end at a
// line boundary, so the file of a killed process stays readable.
func (w *Writer) writeRecords(file io.Writer) (err error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	var records []Record
	for {
		var isLast bool
		records, isLast = w.swapQueue(records)
		for index := 0; index < len(records) && err == nil; index++ {
			err = encoder.Encode(&records[index])
			if buffer.Len() >= writeBufferBytes || index == len(records)-1 {
				_, writeErr := buffer.WriteTo(file)
				err = cmp.Or(err, writeErr)
			}
		}
		if isLast {
			return err
		}
		time.Sleep(writeInterval)
	}
}

// swapQueue waits for records or for Close, and gives the queue the memory of written.
func (w *Writer) swapQueue(written []Record) (records []Record, isLast bool) {
	clear(written)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) == 0 && !w.isClosed {
		w.changed.Wait()
	}
	records, w.queue = w.queue, written[:0]
	w.changed.Broadcast()
	return records, w.isClosed
}

package voterbench

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// summaryFile holds the Summary of a complete recording, in its network directory.
const summaryFile = "stream.json"

// The validators whose nodes are real: one while recording, the other while replaying.
const (
	leaderIndex = 0
	voterIndex  = 1
)

// Summary describes a recorded stream.
type Summary struct {
	Seed       uint64  `json:"seed,string"`
	Validators int     `json:"validators"`
	Rate       float64 `json:"rate"`
	// Payments counts those that settled in the measured period.
	Payments int64 `json:"payments"`
	// Latency is high if the leader was overloaded, and its batches are then larger than usual.
	loadgen.Latency
	// LaunchedAt is when the leader's process started.
	LaunchedAt    time.Time `json:"launched_at"`
	MeasuredFrom  time.Time `json:"measured_from"`
	MeasuredUntil time.Time `json:"measured_until"`
}

// event is a message to the voter or, if IsVote is set, a vote from it.
type event struct {
	Time    time.Time
	IsVote  bool
	From    protocol.PublicKey
	Lane    peer.Lane
	Payload []byte
}

func formatStreamPath(directory string, partition int) string {
	return filepath.Join(directory, fmt.Sprintf("stream-%d.gob", partition))
}

// streamWriter writes the events of one partition.
type streamWriter struct {
	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder
}

func createStream(directory string, partition int) (*streamWriter, error) {
	file, err := os.Create(formatStreamPath(directory, partition))
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriter(file)
	return &streamWriter{file, buffer, gob.NewEncoder(buffer)}, nil
}

func (w *streamWriter) appendEvent(recorded event) {
	_ = w.encoder.Encode(&recorded) // The buffer keeps its first error for Close.
}

func (w *streamWriter) Close() error { return errors.Join(w.buffer.Flush(), w.file.Close()) }

package loadgen

import (
	"context"
	"crypto/subtle"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
)

const (
	// handshakeTimeout bounds a connection's token, and the wait for the streams to the nodes.
	handshakeTimeout = 10 * time.Second
	maxRequestBytes  = 1 << 16
)

// Worker submits the shards of synthetic workloads that coordinators assign to it.
type Worker struct {
	target   *Target
	accounts []Account
	token    [32]byte
}

// NewWorker returns a Worker for accounts, which must be those that its coordinators list.
func NewWorker(target *Target, accounts []Account) (*Worker, error) {
	token, err := target.deriveWorkerToken()
	return &Worker{target, accounts, token}, err
}

// Serve runs a shard for each connection to listener, and passes each failure to onError. It closes listener and returns when ctx ends.
func (w *Worker) Serve(ctx context.Context, listener net.Listener, onError func(error)) error {
	var shards sync.WaitGroup
	defer shards.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				err = nil
			}
			return err
		}
		shards.Go(func() {
			if err := w.serveConnection(ctx, connection); err != nil && ctx.Err() == nil {
				onError(err)
			}
		})
	}
}

func (w *Worker) serveConnection(ctx context.Context, connection net.Conn) error {
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	encoder, decoder := gob.NewEncoder(connection), gob.NewDecoder(io.LimitReader(connection, maxRequestBytes))

	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout)) // A read reports a closed connection.
	request, err := w.readRequest(connection, decoder)
	_ = connection.SetDeadline(time.Now().Add(prepareTimeout))
	var workload *Synthetic
	if err == nil {
		workload, err = w.prepareShard(ctx, &request)
	}
	if err != nil {
		_ = encoder.Encode(&shardUpdate{Error: err.Error()}) // The coordinator may be gone.
		return err
	}
	if err := errors.Join(encoder.Encode(&shardUpdate{}), decoder.Decode(new(bool))); err != nil {
		return err
	}
	_ = connection.SetReadDeadline(time.Time{})

	attempts := &attemptBuffer{}
	run := startPrepared(ctx, w.target, workload, Options{Wait: request.Wait, Timeout: request.Timeout, FailOnOverload: request.FailOnOverload, Observer: attempts})
	reader.Go(func() {
		for decoder.Decode(new(bool)) == nil {
			run.Stop()
		}
		cancel()
	})
	err = sendUpdates(run, attempts, func(update *shardUpdate) error {
		if err := ctx.Err(); err != nil {
			return err // The report of a canceled run would hide that its schedule has ended early.
		}
		_ = connection.SetWriteDeadline(time.Now().Add(updateTimeout))
		return encoder.Encode(update)
	})
	if err == nil {
		// The coordinator closes first, because a reset could discard the report.
		_ = connection.SetReadDeadline(time.Now().Add(updateTimeout))
		reader.Wait()
	}
	cancel()
	run.Wait()
	return err
}

func (w *Worker) readRequest(connection net.Conn, decoder *gob.Decoder) (request shardRequest, err error) {
	var token [len(w.token)]byte
	if _, err := io.ReadFull(connection, token[:]); err != nil {
		return request, err
	}
	if subtle.ConstantTimeCompare(token[:], w.token[:]) != 1 {
		// A close with unread data would reset the connection, and could discard the answer.
		_, _ = connection.Read(make([]byte, maxRequestBytes))
		return request, errors.New("the coordinator and the worker have different networks or keyrings")
	}
	return request, decoder.Decode(&request)
}

func (w *Worker) prepareShard(ctx context.Context, request *shardRequest) (*Synthetic, error) {
	workload, err := NewSynthetic(request.Profile, w.accounts)
	if err != nil {
		return nil, err
	}
	if workload.accountsChecksum != request.AccountsChecksum {
		return nil, errors.New("the coordinator lists other chains than the worker: give both the same accounts file, or restart the worker")
	}
	w.target.prepareKeys(workload)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	_ = w.target.OpenStreams(ctx) // The load opens any remaining stream, and its latency then shows that.
	return workload, nil
}

// sendUpdates returns after the report of run, or after an error of send.
func sendUpdates(run *Run, attempts *attemptBuffer, send func(*shardUpdate) error) error {
	if err := send(&shardUpdate{StartedAt: run.convertOffset(0)}); err != nil {
		return err
	}
	var update shardUpdate
	for ticks := time.Tick(updateInterval); update.Report == nil; {
		var err error
		select {
		case <-ticks:
		case <-run.Done():
			update.Report, err = json.Marshal(run.Wait())
		}
		update.Counts = run.recorder.getCounts()
		attempts.swapAttempts(&update)
		if err == nil {
			err = send(&update)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// attemptBuffer is the Observer of a worker's run.
type attemptBuffer struct {
	mutex       sync.Mutex
	submissions []submission
	results     []attempt
}

// ObserveSubmission implements Observer.
func (b *attemptBuffer) ObserveSubmission(payment *Payment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.submissions = append(b.submissions, submission{payment.Sender, payment.Recipient})
}

// ObserveResult implements Observer.
func (b *attemptBuffer) ObserveResult(result *loadhistory.Payment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.results = append(b.results, encodeAttempt(result))
}

// swapAttempts moves the buffered attempts to update, and reuses the memory of those in update.
func (b *attemptBuffer) swapAttempts(update *shardUpdate) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update.Submissions, b.submissions = b.submissions, update.Submissions[:0]
	update.Results, b.results = b.results, update.Results[:0]
}

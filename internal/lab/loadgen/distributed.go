package loadgen

import (
	"bufio"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
)

// StartOnWorkers is Start for a workload of one shard that the Workers at addresses divide among them. Each measures the latency of its
// payments from its own schedule. The Run receives their attempts up to updateInterval later, with times on this process's clock
// that can be late by one round trip, but never early. A worker that is lost counts as a failure. options.StartAt must be zero.
func StartOnWorkers(ctx context.Context, target *Target, workload *Synthetic, addresses []string, options Options) (*Run, error) {
	token, err := target.deriveWorkerToken()
	if err != nil {
		return nil, err
	}
	distributed := &distributedWorkload{Synthetic: workload, shards: make([]remoteShard, len(addresses))}
	group, prepareContext := errgroup.WithContext(ctx)
	for index, address := range addresses {
		request := shardRequest{workload.profile, workload.accountsChecksum, options.Wait, options.Timeout, options.FailOnOverload}
		request.Profile.ShardIndex, request.Profile.ShardCount = index, len(addresses)
		group.Go(func() error {
			if err := distributed.shards[index].prepareShard(prepareContext, address, token, &request); err != nil {
				return fmt.Errorf("load worker %s: %w", address, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		for _, shard := range distributed.shards {
			shard.closeConnection()
		}
		return nil, err
	}
	return startPrepared(ctx, target, distributed, options), nil
}

type distributedWorkload struct {
	*Synthetic
	shards []remoteShard
}

func (d *distributedWorkload) schedulePayments(run *Run) {
	var receivers sync.WaitGroup
	for index := range d.shards {
		receivers.Go(func() {
			shard := &d.shards[index]
			if err := shard.followShard(run); err != nil {
				run.recorder.recordLostShard(shard.counts, fmt.Sprintf("lost with load worker %s: %v", shard.address, err))
			}
		})
	}
	receivers.Wait()
}

// remoteShard is the coordinator's end of the connection to one worker.
type remoteShard struct {
	address    string
	connection net.Conn
	output     *bufio.Writer
	encoder    *gob.Encoder
	decoder    *gob.Decoder
	// counts is the shard's part of the run's counts.
	counts Counts
}

func (s *remoteShard) closeConnection() {
	if s.connection != nil {
		_ = s.connection.Close() // Nothing is buffered.
	}
}

func (s *remoteShard) prepareShard(ctx context.Context, address string, token [32]byte, request *shardRequest) (err error) {
	s.address = address
	if s.connection, err = (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, s.closeConnection)()
	// The token and the request go in one write.
	s.output = bufio.NewWriter(s.connection)
	_, _ = s.output.Write(token[:]) // Flush reports an error.
	s.encoder, s.decoder = gob.NewEncoder(s.output), gob.NewDecoder(s.connection)
	if err := s.sendValue(request); err != nil {
		return err
	}
	_, err = s.receiveUpdate(prepareTimeout)
	return err
}

func (s *remoteShard) sendValue(value any) error {
	return errors.Join(s.encoder.Encode(value), s.output.Flush())
}

func (s *remoteShard) receiveUpdate(timeout time.Duration) (*shardUpdate, error) {
	_ = s.connection.SetReadDeadline(time.Now().Add(timeout)) // The read reports a closed connection.
	update := &shardUpdate{}
	if err := s.decoder.Decode(update); err != nil {
		return nil, err
	}
	if update.Error != "" {
		return nil, errors.New(update.Error)
	}
	return update, nil
}

// followShard starts the shard and passes its attempts and its report to run.
func (s *remoteShard) followShard(run *Run) error {
	defer s.closeConnection()
	defer context.AfterFunc(run.ctx, s.closeConnection)()
	if err := s.sendValue(true); err != nil {
		return err
	}
	update, err := s.receiveUpdate(updateTimeout)
	if err != nil {
		return err
	}
	startOffset := run.getOffset() // The worker has started no later.
	clockOffset := run.convertOffset(startOffset) - update.StartedAt
	defer context.AfterFunc(run.schedule, func() { _ = s.sendValue(true) })() // receiveUpdate reports a broken connection.
	for update.Report == nil {
		if update, err = s.receiveUpdate(updateTimeout); err != nil {
			return err
		}
		s.publishUpdate(run, update, clockOffset)
	}
	report := &Report{}
	if err := json.Unmarshal(update.Report, report); err != nil {
		return err
	}
	run.recorder.recordShardReport(s.counts, report, startOffset)
	return nil
}

func (s *remoteShard) publishUpdate(run *Run, update *shardUpdate, clockOffset int64) {
	var payment *Payment
	for _, submitted := range update.Submissions {
		payment = &Payment{Sender: submitted.Sender, Leg: client.Leg{Recipient: submitted.Recipient}}
		if run.options.Observer != nil {
			run.options.Observer.ObserveSubmission(payment)
		}
	}
	if payment != nil {
		run.latestPayment.Store(payment)
	}
	for index := range update.Results {
		run.publishAttempt(decodeAttempt(&update.Results[index], clockOffset))
	}
	run.recorder.replaceCounts(s.counts, update.Counts)
	s.counts = update.Counts
}

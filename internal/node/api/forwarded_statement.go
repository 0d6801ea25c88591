package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// statementVerifier is the streamVerifier of StreamStatement. Rows have no proofs, so it reads the statement from f+1
// members in lockstep. An archive is often the only node with the period, and its rows are not checked.
type statementVerifier struct {
	server *Server
	to     destination
	writer *statementWriter
	// period is that of the current source, or nil until it arrives.
	period *cairnv1.StatementPeriod
	// certifiedMs is the timestamp of a batch that an open period must include.
	certifiedMs int64

	mutex sync.Mutex
	// comparisons holds the streams that have agreed up to the request's SkipRows.
	comparisons map[protocol.PublicKey]*comparisonStream
}

func (v *statementVerifier) startStream(prepared *cairnv1.StreamStatementRequest) *cairnv1.StreamStatementRequest {
	v.closeComparisons()
	v.period, v.certifiedMs = nil, int64(v.server.getFloor(v.to.partition).certifiedMs.Load())
	return prepared
}

func (v *statementVerifier) verifyResponse(ctx context.Context, source *nodepool.Endpoint, received *cairnv1.StreamStatementResponse,
) (*cairnv1.StreamStatementResponse, error) {
	if source.Archive || received.Period == nil && len(received.Rows) == 0 {
		return received, nil
	}
	if period, toMs := received.Period, v.writer.request.ToMs; period != nil {
		if v.period != nil || toMs != 0 && period.ToMs != toMs || toMs == 0 && period.ToMs <= v.certifiedMs {
			return nil, fmt.Errorf("unexpected period until %d ms, with to_ms %d and a batch certified at %d ms", period.ToMs, toMs, v.certifiedMs)
		}
		v.period = period
	}
	return received, v.confirmRows(ctx, source, hashStatementRows(received.Rows), false)
}

func (v *statementVerifier) verifyEnd(ctx context.Context, source *nodepool.Endpoint) error {
	if source.Archive {
		return nil
	}
	return v.confirmRows(ctx, source, nil, true)
}

// confirmRows returns nil if f+1 members, with source, continue the statement with the rows of rowHashes and, if isEnd, have no further row.
func (v *statementVerifier) confirmRows(ctx context.Context, source *nodepool.Endpoint, rowHashes []protocol.Hash, isEnd bool) error {
	if v.period == nil {
		return errors.New("the statement has no period")
	}
	s, writer := v.server, v.writer
	committee, err := s.fetchCommittee(v.to.partition)
	missingCount := committee.FaultLimit() + 1 - countMembers(committee, []protocol.PublicKey{source.Key})
	if err != nil || missingCount == 0 {
		return err
	}
	defer writer.heartbeat.startSending(ctx, func() error { return writer.stream.Send(&cairnv1.StreamStatementResponse{}) })()
	recordProgress := func() { _ = writer.heartbeat.runStep(false, func() error { return nil }) }
	// A new stream must search the period again, so the open ones come first. Those that are not used fall behind.
	previous := v.comparisons
	v.comparisons = map[protocol.PublicKey]*comparisonStream{}
	defer closeComparisonStreams(previous)
	var open, others []*nodepool.Endpoint
	for _, member := range s.listOtherMembers(v.to, source.Key) {
		if previous[member.Key] != nil {
			open = append(open, member)
		} else {
			others = append(others, member)
		}
	}
	compare := func(callCtx context.Context, member *nodepool.Endpoint) (bool, error) {
		v.mutex.Lock()
		stream := previous[member.Key]
		delete(previous, member.Key)
		v.mutex.Unlock()
		if stream == nil {
			stream = v.openComparison(ctx, member)
		}
		err := stream.compareRows(callCtx, rowHashes, isEnd, recordProgress)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if err != nil || v.comparisons[member.Key] != nil {
			stream.closeStream()
		} else {
			v.comparisons[member.Key] = stream
		}
		if errors.Is(err, errRowsDiffer) { // The fault may be that of source.
			return false, nil
		}
		return err == nil, err
	}
	for answer := range nodepool.CallKeys(ctx, append(open, others...), missingCount, nodepool.WaitHedgeDelay, compare) {
		if !answer.Value {
			err = cmp.Or(answer.Err, errRowsDiffer)
		} else if missingCount--; missingCount == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: %w", nodepool.ErrUnconfirmed, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"%d more members must confirm the statement after row %d: %v", missingCount, writer.request.SkipRows, err))
}

func (v *statementVerifier) closeComparisons() {
	closeComparisonStreams(v.comparisons)
}

func closeComparisonStreams(streams map[protocol.PublicKey]*comparisonStream) {
	for _, stream := range streams {
		stream.closeStream()
	}
	clear(streams)
}

// receiveWindowBytes is what the HTTP/2 client of net/http buffers for a stream that is not being read.
const receiveWindowBytes = 4 << 20

// comparisonStream is another member's statement, as hashes of rows. It reads at most one response ahead.
type comparisonStream struct {
	// pages has an element for each response, and is closed after err has been set.
	pages       chan []protocol.Hash
	err         error
	pending     []protocol.Hash
	hasPeriod   bool
	closeStream func()
}

// openComparison starts the statement on member at the request's SkipRows. The stream lasts until closeStream.
func (v *statementVerifier) openComparison(ctx context.Context, member *nodepool.Endpoint) *comparisonStream {
	request, period := proto.CloneOf(v.writer.request), v.period
	request.ToMs = period.ToMs
	ctx, cancel := context.WithCancel(ctx)
	var receiver sync.WaitGroup
	stream := &comparisonStream{pages: make(chan []protocol.Hash), closeStream: func() {
		cancel()
		receiver.Wait()
	}}
	memory := v.server.budgets.responseBytes.NewReservation(getClient(ctx))
	var bufferBytes int64
	reserveMessage := func(ctx context.Context, _, wireBytes int64) error {
		return memory.ResizeOrWait(ctx, bufferBytes+wireBytes*responseBytesPerByte, budgetTimeout)
	}
	hasPeriod := false
	receive := nodepool.Stream[cairnv1.StreamStatementResponse]{
		Open: func(ctx context.Context, endpoint *nodepool.Endpoint) (*connect.ServerStreamForClient[cairnv1.StreamStatementResponse], error) {
			return endpoint.Service.StreamStatement(ctx, request)
		},
		Handle: func(response *cairnv1.StreamStatementResponse) error {
			if response.Period != nil && !proto.Equal(response.Period, period) {
				return fmt.Errorf("%w: another period or opening balance", nodepool.ErrUnconfirmed)
			}
			var page []protocol.Hash
			if hasPeriod = hasPeriod || response.Period != nil; hasPeriod {
				page = hashStatementRows(response.Rows)
			}
			if response.Reset(); len(page) >= maxPageItems {
				bufferBytes = receiveWindowBytes
			}
			if err := memory.ResizeOrWait(ctx, bufferBytes+int64(len(page)*len(protocol.Hash{})), budgetTimeout); err != nil {
				return err
			}
			select {
			case stream.pages <- page:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		},
	}.Receive
	receiver.Go(func() {
		defer close(stream.pages)
		defer memory.Release()
		stream.err = runChargedForwarding(ctx, reserveMessage, false, func(ctx context.Context) error { return receive(ctx, []*nodepool.Endpoint{member}) })
	})
	return stream
}

var errRowsDiffer = errors.New("the statement has other rows")

// compareRows consumes the rows of expected. It returns nil if the period and those rows are equal and, if isEnd, the stream then ends.
func (c *comparisonStream) compareRows(ctx context.Context, expected []protocol.Hash, isEnd bool, recordProgress func()) error {
	for {
		count := min(len(expected), len(c.pending))
		if !slices.Equal(expected[:count], c.pending[:count]) || isEnd && len(c.pending) > len(expected) {
			return errRowsDiffer
		}
		if expected, c.pending = expected[count:], c.pending[count:]; c.hasPeriod && len(expected) == 0 && !isEnd {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case page, isOpen := <-c.pages:
			switch {
			case isOpen:
				c.pending, c.hasPeriod = page, page != nil // A page is nil until the period has arrived.
				recordProgress()
			case c.err == nil && (!c.hasPeriod || len(expected) > 0):
				return errRowsDiffer
			default:
				return c.err
			}
		}
	}
}

// hashStatementRows never returns nil.
func hashStatementRows(rows []*cairnv1.StatementRow) []protocol.Hash {
	hashes := make([]protocol.Hash, len(rows))
	for index, row := range rows {
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(row) // It has been decoded, so it is valid.
		hashes[index] = sha256.Sum256(encoded)
	}
	return hashes
}

package api

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxPeriodEndWait is how far the end of a statement's period may be ahead of the node's clock.
const maxPeriodEndWait = 5 * time.Second

// statementWriter sends a statement in pages, and keeps its request at the point
// from which another node can resume.
type statementWriter struct {
	request *cairnv1.StreamStatementRequest
	stream  *connect.ServerStream[cairnv1.StreamStatementResponse]
	rows    []*cairnv1.StatementRow
	sentAt  time.Time
	// heartbeat serializes the uses of stream and of its read slot.
	heartbeat streamHeartbeat
}

// StreamStatement implements cairnv1.CairnServiceHandler.
func (s *Server) StreamStatement(ctx context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	if request.ToMs != 0 && request.ToMs < request.FromMs {
		return newRequestError("to_ms %d is before from_ms %d", request.ToMs, request.FromMs)
	}
	if size := len(request.Reference); size > protocol.MaxReferenceBytes {
		return newRequestError("reference has %d bytes, expected at most %d", size, protocol.MaxReferenceBytes)
	}
	to := s.locateChain(request.Chain, takeRouting(&request.Routing))
	writer := &statementWriter{request: request, stream: stream}
	buildProbe := func() *cairnv1.StreamStatementRequest {
		probe := proto.CloneOf(request)
		probe.Routing = cairnv1.Routing_ROUTING_LOCAL
		return probe
	}
	return s.routeRequest(to, route{
		serve:   func(p *partition) error { return writer.writeStatement(ctx, p) },
		forward: forwardStream(ctx, request, cairnv1.CairnServiceClient.StreamStatement, writer.sendResponse),
		askOthers: probeHistory(ctx, buildProbe, cairnv1.CairnServiceClient.StreamStatement,
			func(response *cairnv1.StreamStatementResponse) bool { return response.Period != nil }),
	})
}

func (w *statementWriter) sendResponse(response *cairnv1.StreamStatementResponse) error {
	w.sentAt = time.Now()
	if err := w.heartbeat.runStep(true, func() error { return w.stream.Send(response) }); err != nil {
		return err
	}
	if response.Period != nil {
		w.request.ToMs = response.Period.ToMs
	}
	w.request.SkipRows += uint64(len(response.Rows))
	w.rows = nil
	return nil
}

func (w *statementWriter) flushRows() error {
	return w.sendResponse(&cairnv1.StreamStatementResponse{Rows: w.rows})
}

func (w *statementWriter) writeStatement(ctx context.Context, p *partition) error {
	current, position, to, err := p.readClosedPeriod(ctx, w.request, w.flushRows)
	if err != nil {
		return err
	}
	w.request.ToMs = to // Another node then need not wait for a further batch.
	defer releaseStreamSlot(ctx)
	defer w.heartbeat.startSending(ctx, func() error { return w.stream.Send(&cairnv1.StreamStatementResponse{}) })()
	reader := p.newHistoryReader(ctx, position, func() error {
		if time.Since(w.sentAt) > cursorInterval {
			if err := w.flushRows(); err != nil {
				return err
			}
		}
		return w.heartbeat.runStep(false, func() error { return renewStreamSlot(ctx) })
	})
	// Counting back from the current balance needs no history before the period.
	statement, err := reader.OpenStatement(current.ID(), current.BatchHeight(), protocol.Timestamp(w.request.FromMs))
	if err != nil {
		return err
	}
	opening, skipCount := current.State().Balance-statement.BalanceChange, w.request.SkipRows
	sendErr := w.sendResponse(&cairnv1.StreamStatementResponse{Period: &cairnv1.StatementPeriod{ToMs: to, OpeningBalance: uint64(opening)}})
	err = statement.VisitMatches(protocol.Timestamp(to), w.request.Reference, func(entry *history.Entry, change protocol.Amount) bool {
		switch {
		case !entry.HasPaymentFields() || !apiconv.IsRowSelected(w.request, entry.Event.Kind != 0, entry.Message.Data):
		case skipCount > 0:
			skipCount--
		default:
			if w.rows = append(w.rows, describeRow(entry, opening+change)); len(w.rows) == maxPageItems {
				sendErr = w.flushRows()
			}
		}
		return sendErr == nil
	})
	if err = cmp.Or(sendErr, err); err != nil {
		return err
	}
	return w.flushRows()
}

// readClosedPeriod returns the end of a statement's period, and the chain at a
// position after which no batch can fall into the period. It calls sendHeartbeat during a long wait.
func (p *partition) readClosedPeriod(ctx context.Context, request *cairnv1.StreamStatementRequest, sendHeartbeat func() error,
) (engine.Chain, *cairnv1.Position, int64, error) {
	position, err := p.readPosition(ctx, newHistoryOptions(0)) // On a stale node, the wait below fails.
	err = cmp.Or(err, p.replica.CheckChain(protocol.ChainID(request.Chain)))
	now := max(position.GetTimestampMs(), time.Now().UnixMilli())
	to := cmp.Or(request.ToMs, max(now+1, request.FromMs))
	if err == nil && to > now+maxPeriodEndWait.Milliseconds() {
		err = newRequestError("the period has not ended: it extends to %s, and the node's time is %s; for a statement until now, omit its end",
			protocol.Timestamp(to).Time().Format(time.RFC3339), protocol.Timestamp(now).Time().Format(time.RFC3339))
	}
	for sentAt := time.Now(); err == nil && position.TimestampMs < to; {
		if time.Since(sentAt) > cursorInterval {
			if err = sendHeartbeat(); err != nil {
				break
			}
			sentAt = time.Now()
		}
		if _, err = p.waitForBatch(ctx, position.BatchHeight); err == nil {
			position, err = p.readPosition(ctx, nil)
		}
	}
	if err != nil {
		return nil, nil, 0, err
	}
	// The period may include the opening of the chain.
	current, position, err := p.readChain(ctx, request.Chain, newHistoryOptions(position.BatchHeight))
	return current, position, to, err
}

func describeRow(entry *history.Entry, balance protocol.Amount) *cairnv1.StatementRow {
	var row *cairnv1.StatementRow
	if entry.Event.Kind != 0 {
		row = apiconv.DescribeEventRow(entry.BlockHeight, entry.Event, &entry.Message)
	} else {
		row = apiconv.DescribeStatementRow(entry.BlockHeight, &entry.Message, entry.Direction == history.Incoming, entry.Direction == history.Paid)
	}
	row.TimestampMs, row.Balance = int64(entry.Timestamp), uint64(balance)
	return row
}

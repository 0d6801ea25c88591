package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/table"
)

// Backoff between the attempts of a trace payment.
const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// Trace is a Workload of recorded payments, in order of Offset. A declined or expired
// payment is retried under a new ID, and its sender's later payments wait until it is sent.
type Trace []Payment

// ReadTrace reads the CSV file at path, and checks that the keyring has each sender's
// key. It also returns the names of the columns that it ignored.
func (t *Target) ReadTrace(path string) (trace Trace, ignoredColumns []string, err error) {
	columns := []table.Column{
		{Name: "offset_ms"}, {Name: "sender", Aliases: []string{"from"}}, {Name: "recipient", Aliases: []string{"to"}},
		{Name: "amount", Currency: t.currency}, {Name: "via", Aliases: []string{"relay"}, Optional: true},
	}
	ignoredColumns, err = table.ReadFile(path, columns, func(row *table.Row) error {
		offset := row.ParseUint("offset_ms")
		if limit := uint64(maxDuration.Milliseconds()); offset > limit {
			return fmt.Errorf("offset_ms is %d, expected at most %d from the start of the trace", offset, limit)
		}
		payment := Payment{
			Offset: time.Duration(offset) * time.Millisecond, Sender: client.ChainID(row.ParseUint("sender")),
			Leg: client.Leg{Recipient: client.ChainID(row.ParseUint("recipient")), Amount: client.Amount(row.ParseUint("amount"))},
		}
		if payment.HasVia = row.GetText("via") != ""; payment.HasVia {
			payment.Via = client.ChainID(row.ParseUint("via"))
		}
		trace = append(trace, payment)
		_, err := t.keyring.FindOwnerKey(payment.Sender)
		return cmp.Or(client.NewTransfer(payment.Sender, payment.Leg).Validate(), err)
	})
	if err != nil {
		return nil, nil, err
	}
	if len(trace) == 0 {
		return nil, nil, fmt.Errorf("trace %s has no payments", path)
	}
	slices.SortStableFunc(trace, func(a, b Payment) int { return cmp.Compare(a.Offset, b.Offset) })
	return trace, ignoredColumns, nil
}

func (t Trace) schedulePayments(run *Run) {
	senders := map[client.ChainID]*traceSender{}
	for index := 0; index < len(t) && run.waitUntil(t[index].Offset); index++ {
		payment := &t[index]
		sender := senders[payment.Sender]
		if sender == nil {
			sender = &traceSender{run: run}
			sender.resolved.L = &sender.mutex
			senders[payment.Sender] = sender
		}
		run.beginPayment(payment)
		sender.enqueuePayment(payment)
	}
}

func (t Trace) countDuePayments(offset time.Duration) int {
	return sort.Search(len(t), func(index int) bool { return t[index].Offset > offset })
}

// traceSender submits one sender's payments in order. Pending operations may execute
// in any order, so a later payment could spend the funds of an earlier one. Payments
// therefore overlap only while the sender's known balance covers all of them.
type traceSender struct {
	run *Run

	mutex sync.Mutex
	// resolved signals that a payment has been sent or has failed.
	resolved sync.Cond
	// queue holds the payments that are due and not yet submitted. While it is not
	// empty, one goroutine runs drainQueue.
	queue []*Payment
	// unsentCount counts the submitted payments that are not yet sent, and
	// blockingCount those among them that later payments must not overlap.
	unsentCount, blockingCount int
	// available is a lower bound on the balance after the submitted payments.
	available client.Amount
	// sentHeight is the highest block with a payment of this run.
	sentHeight client.BlockHeight
}

func (s *traceSender) enqueuePayment(payment *Payment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue = append(s.queue, payment); len(s.queue) == 1 {
		s.run.pending.Go(s.drainQueue)
	}
}

func (s *traceSender) drainQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.queue) > 0; s.queue = s.queue[1:] {
		payment := s.queue[0]
		for s.blockingCount > 0 || s.unsentCount > 0 && s.available < payment.Amount {
			s.resolved.Wait()
		}
		if s.available < payment.Amount && len(s.queue) > 1 {
			s.refreshBalance(payment.Sender)
		}
		pending := &tracePayment{Payment: payment, sender: s}
		if s.available < payment.Amount {
			pending.blockSuccessors()
		}
		s.available -= min(s.available, payment.Amount)
		s.unsentCount++
		s.mutex.Unlock()
		pending.submitAttempt()
		s.mutex.Lock()
	}
}

// refreshBalance reads the balance while no payment is unsent, and releases the mutex
// meanwhile. A failed read counts as a balance of 0, which only prevents overlap.
func (s *traceSender) refreshBalance(id client.ChainID) {
	options := client.ReadOptions{MinHeight: s.sentHeight}
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(s.run.ctx, readTimeout)
	defer cancel()
	response, _ := s.run.target.selectClient(id).GetChain(ctx, id, options)
	s.mutex.Lock()
	s.available = client.Amount(response.GetChain().GetBalance())
}

// tracePayment is a submitted payment. It has one attempt at a time.
type tracePayment struct {
	*Payment
	sender           *traceSender
	blocking, isSent bool
	retryDelay       time.Duration
	// retryDeadline is the offset after which retries end. It is 0 before the first retry.
	retryDeadline time.Duration
}

func (p *tracePayment) submitAttempt() {
	p.sender.run.submitAttempt(p.Payment, func(result client.Result) {
		p.isSent = true
		p.releaseSuccessors(result.BlockHeight)
	}, p.handleResult)
}

func (p *tracePayment) handleResult(result attemptResult) {
	run := p.sender.run
	needsRetry := false
	if result.Status == client.StatusDeclined || result.Status == client.StatusExpired {
		p.retryDeadline = cmp.Or(p.retryDeadline, run.getOffset()+run.options.Timeout)
		needsRetry = run.getOffset() < p.retryDeadline
	}
	if !needsRetry {
		if !p.isSent {
			p.releaseSuccessors(0)
		}
		run.finishPayment(p.Payment, result)
		return
	}
	p.sender.mutex.Lock()
	p.blockSuccessors()
	p.sender.available = 0
	p.sender.mutex.Unlock()
	p.retryDelay = min(max(2*p.retryDelay, minRetryDelay), maxRetryDelay)
	run.recorder.recordRetry()
	time.AfterFunc(p.retryDelay, p.submitAttempt)
}

// blockSuccessors requires the sender's mutex.
func (p *tracePayment) blockSuccessors() {
	if !p.blocking {
		p.blocking = true
		p.sender.blockingCount++
	}
}

func (p *tracePayment) releaseSuccessors(sentHeight client.BlockHeight) {
	s := p.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p.blocking {
		s.blockingCount--
	}
	s.unsentCount--
	s.sentHeight = max(s.sentHeight, sentHeight)
	s.resolved.Signal()
}

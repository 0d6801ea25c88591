package loadgen

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
)

// holdSlack is the time from a hold's scheduled capture to its deadline.
const holdSlack = 10 * time.Minute

// AccountMix says which payments of a synthetic workload use the account rules of protocol version 4.
type AccountMix struct {
	// HoldShare is the share of the payments that capture a hold. The recipient resolves it, if the keyring has its key.
	HoldShare float64
	// HoldDuration is how long before its payment a hold is created, but no earlier than at half the payment's offset.
	// The payment's latency includes any wait for that creation, so with 0 it covers both operations.
	HoldDuration time.Duration
	// KeyedShare is the share of the payments whose transfer or hold has a new idempotency key, which lasts for KeyLifetime.
	KeyedShare  float64
	KeyLifetime time.Duration
}

func (m *AccountMix) validateMix() error {
	switch {
	case !isWithin(m.HoldShare, 0, 1):
		return fmt.Errorf("hold share is %g, expected 0 to 1", m.HoldShare)
	case !isWithin(m.HoldDuration, 0, maxDuration):
		return fmt.Errorf("hold duration is %s, expected 0 to %s", m.HoldDuration, maxDuration)
	case !isWithin(m.KeyedShare, 0, 1):
		return fmt.Errorf("keyed share is %g, expected 0 to 1", m.KeyedShare)
	case m.KeyedShare > 0 && !isWithin(m.KeyLifetime, time.Millisecond, client.MaxIdempotencyLifetime):
		return fmt.Errorf("key lifetime is %s, expected 1ms to %s", m.KeyLifetime, client.MaxIdempotencyLifetime)
	}
	return nil
}

// drawRules decides whether payment is held, and whether it is keyed.
func (m *AccountMix) drawRules(payment *Payment, random *rand.Rand) {
	payment.isHeld = m.HoldShare > 0 && random.Float64() < m.HoldShare
	if m.KeyedShare > 0 && random.Float64() < m.KeyedShare {
		payment.keyLifetime = m.KeyLifetime
	}
}

// drawIdempotency returns nil unless p is keyed. The key does not follow from the seed, so that a second run repeats none.
func (p *Payment) drawIdempotency() *client.Idempotency {
	if p.keyLifetime == 0 {
		return nil
	}
	key := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), rand.Uint64()), rand.Uint64())
	return &client.Idempotency{Key: key, Lifetime: p.keyLifetime}
}

// buildOperation returns the transfer or the capture that pays payment, and its signer.
func (r *Run) buildOperation(payment *Payment) (*client.Operation, client.Signer, error) {
	if hold := payment.hold; hold != nil {
		return client.NewCapture(payment.Sender, hold.id, payment.Amount), hold.resolver, nil
	}
	signer, err := r.target.findSigner(payment.Sender)
	transfer := client.NewTransfer(payment.Sender, payment.Leg)
	transfer.Idempotency = payment.drawIdempotency()
	return transfer, signer, err
}

// scheduledHold is the hold that one payment captures.
type scheduledHold struct {
	creation sync.Once
	// created is closed when the remaining fields are set.
	created  chan struct{}
	id       client.OperationID
	resolver client.Signer
	result   attemptResult
}

// holdSchedule creates the holds of one scheduling goroutine's payments ahead of them.
type holdSchedule struct {
	run      *Run
	duration time.Duration

	mutex sync.Mutex
	// holds has the early holds whose payments have not begun, by index. Those below nextIndex have begun.
	holds     map[int]*scheduledHold
	nextIndex int
}

func newHoldSchedule(run *Run, duration time.Duration) *holdSchedule {
	return &holdSchedule{run: run, duration: duration, holds: map[int]*scheduledHold{}}
}

// createEarly waits until the hold of the payment at index is due, and creates it. It returns false if the schedule has ended.
func (s *holdSchedule) createEarly(index int, payment *Payment) bool {
	if !payment.isHeld {
		return true
	}
	if !s.run.waitUntil(max(payment.Offset-s.duration, payment.Offset/2)) {
		return false
	}
	hold := &scheduledHold{created: make(chan struct{})}
	s.mutex.Lock()
	isEarly := index >= s.nextIndex
	if isEarly {
		s.holds[index] = hold
	}
	s.mutex.Unlock()
	if isEarly {
		hold.creation.Do(func() { s.createHold(hold, payment) })
	}
	return true
}

// createHold reserves more than an odd amount, so that about half of the captures are partial.
func (s *holdSchedule) createHold(hold *scheduledHold, payment *Payment) {
	r := s.run
	owner, err := r.target.findSigner(payment.Sender)
	if err != nil {
		hold.result = attemptResult{client.Result{Status: client.StatusRejected}, "missing_key"}
		close(hold.created)
		return
	}
	if hold.resolver, err = r.target.findSigner(payment.Recipient); err != nil {
		hold.resolver = owner
	}
	leg := payment.Leg
	leg.Amount += leg.Amount % 2
	operation := client.NewHold(payment.Sender, hold.resolver.PublicKey(), time.Now().Add(s.duration+holdSlack), leg)
	hold.id, operation.Idempotency = operation.ID, payment.drawIdempotency()
	network := r.target.selectClient(payment.Sender)
	network.SignOperation(operation, owner)
	options := client.SubmitOptions{FailOnOverload: r.options.FailOnOverload, SkipRecipientCheck: payment.RecipientIsOpen}
	network.SubmitAsync(r.getAttemptContext(r.getOffset()), operation, options, func(answer client.Result, err error) {
		hold.result = attemptResult{answer, cmp.Or(formatReason(err), answer.DeclineReason)}
		close(hold.created)
	})
}

// submitPayment submits the payment at index, which has begun, once any hold of it exists. Indexes must ascend.
func (s *holdSchedule) submitPayment(index int, payment *Payment) {
	r := s.run
	finish := func(result attemptResult) { r.finishPayment(payment, result) }
	if !payment.isHeld {
		r.submitAttempt(payment, nil, finish)
		return
	}
	s.mutex.Lock()
	hold := s.holds[index]
	delete(s.holds, index)
	s.nextIndex = index + 1
	s.mutex.Unlock()
	if hold == nil {
		hold = &scheduledHold{created: make(chan struct{})}
	}
	hold.creation.Do(func() { s.createHold(hold, payment) })
	payment.hold = hold
	capture := func() {
		<-hold.created
		if hold.result.Status == client.StatusSent {
			r.submitAttempt(payment, nil, finish)
		} else {
			finish(attemptResult{hold.result.Result, "hold: " + hold.result.reason})
		}
	}
	select {
	case <-hold.created:
		capture()
	default:
		go capture() // The run waits for it, because the payment is pending.
	}
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
)

const (
	// forgeryInterval is the time between two forged operations. Each makes its entry node
	// verify one group of signatures singly, which must delay well below 1% of the payments.
	forgeryInterval = 3 * time.Second
	// forgeryTimeout bounds the wait for a refusal.
	forgeryTimeout = 10 * time.Second
)

// forger mixes operations with invalid signatures into a load.
type forger struct {
	target                       *loadgen.Target
	submissions                  sync.WaitGroup
	submittedCount, refusedCount atomic.Int64
	// An unanswered forgery is no failure by itself: the balances show whether it executed.
	accepted, unanswered failureCount
}

// submitForgery starts to submit a forged payment of workload. It does not block.
func (f *forger) submitForgery(ctx context.Context, workload *loadgen.Synthetic) {
	forgery := loadgen.Forgeries[f.submittedCount.Add(1)%int64(len(loadgen.Forgeries))]
	f.submissions.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, forgeryTimeout)
		defer cancel()
		payment := workload.GeneratePayment(rand.IntN(workload.CountPayments()))
		switch result, err := f.target.SubmitForgery(ctx, payment, forgery); {
		case err == nil:
			f.accepted.addFailure(fmt.Errorf("block %d of chain %d has a transfer with %s", result.BlockHeight, payment.Sender, forgery))
		case errors.Is(err, client.ErrInvalidSignature):
			f.refusedCount.Add(1)
		default:
			f.unanswered.addFailure(err)
		}
	})
}

// checkRefusals waits for the submissions. It returns an error if one executed, or if none was refused.
func (f *forger) checkRefusals() error {
	f.submissions.Wait()
	if err := f.accepted.buildError("forged operations were executed"); err != nil || f.refusedCount.Load() > 0 {
		return err
	}
	return f.unanswered.buildError("forged operations were not refused for their signatures")
}

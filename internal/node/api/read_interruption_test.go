package api

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestInterruptedReadFailsOnlyIfThePartitionStillDoesNotServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFixture(t)
		p, isDraining := f.partition, false
		p.isDraining = func() bool { return isDraining }
		tasks, results := make(chan func(), 1), make(chan error, 1)
		f.loop.interceptTask = func(task func()) { tasks <- task }
		for _, staysDown := range []bool{false, true} {
			go func() {
				_, err := p.readPosition(t.Context(), nil)
				results <- err
			}()
			synctest.Wait()
			isDraining = staysDown
			interrupt := p.interrupt
			p.interruption, p.interrupt = context.WithCancelCause(t.Context())
			interrupt(replica.ErrNotReady)
			synctest.Wait()
			if staysDown {
				requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, <-results)
			} else {
				(<-tasks)()
				require.NoError(t, <-results)
			}
		}
	})
}

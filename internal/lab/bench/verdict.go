package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// failedRunIdleTimeout bounds the wait for an idle network after a run has failed.
const failedRunIdleTimeout = 10 * time.Second

// Verdict says whether the figures of a run count.
type Verdict struct {
	// Violations lists the reasons for which they do not.
	Violations []string `json:"violations"`
	Checked    Checked  `json:"checked"`
	// ReaderReport is that of the last measured load.
	ReaderReport
	// Diagnostics is too large for a command's output. It belongs in a report file.
	Diagnostics Diagnostics `json:"-"`
}

// Checked counts the evidence that a run has examined.
type Checked struct {
	Balances         int   `json:"balances"`
	Credits          int64 `json:"credits"`
	JoinerRecords    int64 `json:"joiner_records"`
	RefusedForgeries int64 `json:"refused_forgeries"`
	// ForgedProposal reports that the voters received a proposal with a forged transfer.
	ForgedProposal bool `json:"forged_proposal"`
}

func (s *Session) waitUntilIdle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	return s.monitor.waitUntilIdle(ctx)
}

// readIdleBalances returns every balance, once no payment is in progress. It waits up to idleTimeout for that.
// listers are those of listBalances.
func (s *Session) readIdleBalances(ctx context.Context, idleTimeout time.Duration, listers [][]netdir.Node) (*balanceListing, error) {
	idleContext, cancelWait := context.WithTimeout(ctx, idleTimeout)
	defer cancelWait()
	if err := s.waitUntilIdle(idleContext); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	return listBalances(ctx, s.client, s.monitor.buildSample().Partitions, s.accounts, listers)
}

// beginMeasurement starts to observe the nodes, ages the network and reads the opening
// balances. The caller must call endMeasurement, also after an error.
func (s *Session) beginMeasurement(ctx context.Context) error {
	s.taskContext, s.stopTasks = context.WithCancel(ctx)
	s.tasks.Go(func() { s.monitor.pollNodes(s.taskContext) })
	s.printStep("Waiting until every validator is current")
	err := s.waitUntilIdle(ctx)
	s.tasks.Go(func() { repeatUntilDone(s.taskContext.Done(), sampleInterval, s.diagnosis.recordSample) })
	if err == nil && s.config.Age > 0 {
		err = s.ageNetwork(ctx)
	}
	if err != nil {
		return err
	}
	opening, err := s.readIdleBalances(ctx, s.config.Timeout, s.listValidators())
	if err != nil {
		return err
	}
	if s.balances, err = newBalanceModel(opening); err != nil {
		return err
	}
	_ = s.monitor.takeLapses() // They precede the measurement.
	return nil
}

// endMeasurement completes the checks. missedLimits are the violations that show a slow
// network, and runErr is why the run ended early. The error adds every wrong answer to runErr.
func (s *Session) endMeasurement(ctx context.Context, missedLimits []string, runErr error) (verdict Verdict, err error) {
	s.loadTasks.Wait()
	verdict.ReaderReport = s.readers.latest
	failures := []error{runErr, s.readers.wrongAnswers.buildError("reads or watched blocks were out of order")}
	if s.balances != nil {
		s.printStep("Comparing %d balances", s.DescribeNetwork().Chains)
		failures = append(failures, s.forgeries.checkRefusals(), s.credits.checkSamples())
		idleTimeout := s.config.Timeout
		if runErr != nil {
			idleTimeout = failedRunIdleTimeout
		} else if len(missedLimits) == 0 && errors.Join(failures...) == nil {
			verdict.Checked.ForgedProposal, err = s.checkForgedProposal(ctx)
			failures = append(failures, err)
		}
		validators := s.listValidators() // The last is always a joiner.
		if closing, err := s.readIdleBalances(ctx, idleTimeout, validators[len(validators)-1:]); err != nil {
			failures = append(failures, fmt.Errorf("the balances were not compared: %w", err))
		} else {
			failures = append(failures, s.balances.compareBalances(closing))
			verdict.Checked.Balances = int(closing.listedCount.Load())
		}
	}
	verdict.Checked.Credits = s.credits.verifiedCount.Load()
	verdict.Checked.JoinerRecords = s.records.readCount.Load()
	verdict.Checked.RefusedForgeries = s.forgeries.refusedCount.Load()
	verdict.Violations = append(formatErrors(failures...), missedLimits...)
	if len(verdict.Violations) > 0 && len(s.diagnosis.buildDiagnostics().Captures) == 0 {
		s.diagnosis.captureFailure(ctx)
	}
	s.stopTasks()
	s.tasks.Wait()
	verdict.Diagnostics = s.diagnosis.buildDiagnostics()
	return verdict, errors.Join(failures...)
}

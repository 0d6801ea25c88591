package node

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// resubmissionInterval is the time between two attempts to continue on a saved resume statement.
const resubmissionInterval = time.Second

// startResubmission completes a submission that the end of an earlier process has interrupted. The saved record does not
// authorize the replicas by itself, because the other members may have used the statement and lost their disks again since.
func (n *node) startResubmission(ctx context.Context) {
	submitted := n.submitted
	submitted.inheritedOnce.Do(func() {
		for _, statement := range n.verifier.ListResumeStatements() {
			if submitted.inherited == nil || statement.NotBefore > submitted.inherited.NotBefore {
				submitted.inherited = statement
			}
		}
	})
	if statement := submitted.inherited; statement != nil && !n.config.Archive {
		n.tasks.Go(func() error {
			n.runResubmissions(ctx, statement)
			return nil
		})
	}
}

// runResubmissions returns when statement has expired, or when it or another one has been submitted to this process.
func (n *node) runResubmissions(ctx context.Context, statement *protocol.ResumeStatement) {
	var loggedMessage string
	for async.Sleep(ctx, resubmissionInterval) == nil && protocol.NewTimestamp(n.clock.Now()) <= statement.NotAfter {
		if submitted, _ := n.submitted.getResume(); submitted != nil {
			return
		}
		if !n.isResubmissionDue(statement) {
			continue
		}
		if err := n.resubmitStatement(ctx, statement); err != nil && ctx.Err() == nil && err.Error() != loggedMessage {
			loggedMessage = err.Error()
			n.logger.Warn("not continuing on the saved resume statement", "error", err)
		}
	}
}

// isResubmissionDue reports whether a hosted partition has no batch after the one that statement names, and each such one has
// sufficient fence answers, which would show a later loss. A member with an intact log needs no statement itself, but authorizes the others.
func (n *node) isResubmissionDue(statement *protocol.ResumeStatement) (isDue bool) {
	for _, hosted := range n.listPartitions() {
		status := hosted.replica.Status()
		if named, found := statement.FindBatch(status.Partition); !found || status.Consensus.CertifiedHeight > named.Height {
			continue
		}
		if status.Consensus.Fence == consensus.FenceQuerying && !errors.Is(status.Consensus.Err, consensus.ErrResumeStatementRequired) {
			return false
		}
		isDue = true
	}
	return isDue
}

// resubmitStatement gives the saved statement to the replicas if it passes the checks of an operator's submission.
func (n *node) resubmitStatement(ctx context.Context, statement *protocol.ResumeStatement) error {
	err := n.callPartitions(ctx, func(hosted hostedPartition, done func(error)) { hosted.replica.CheckResumeStatement(statement, done) })
	if err == nil {
		err = n.checkResumeCut(ctx, statement)
	}
	if err == nil && n.submitted.setResumeIfAbsent(statement) {
		n.logger.Info("continuing on the saved resume statement")
		n.repeatSubmissions()
	}
	return err
}

package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// fenceLogInterval is the shortest wait at the signing fence that is logged, and
// the shortest time between two such entries.
const fenceLogInterval = 2 * time.Second

// fenceReporter logs what a replica waits for at its signing fence.
type fenceReporter struct {
	nextLogTime  time.Time
	loggedReason string
	isDone       bool
}

// AddResumeStatement lets a committee without an intact member continue after the
// batch that statement names. done receives the result of its verification.
func (r *Replica) AddResumeStatement(statement *protocol.ResumeStatement, done func(error)) {
	r.postMachineCall(func(now time.Time) error { return r.machine.AddResumeStatement(now, statement) }, done)
}

// CheckResumeStatement gives done the error with which AddResumeStatement would refuse statement, or nil. It changes nothing.
func (r *Replica) CheckResumeStatement(statement *protocol.ResumeStatement, done func(error)) {
	r.postMachineCall(func(now time.Time) error { return r.machine.CheckResumeStatement(now, statement) }, done)
}

// AddLostDiskStatement lets the signing fence proceed without the member or archive
// that statement names. done receives the result of its verification.
func (r *Replica) AddLostDiskStatement(statement *protocol.LostDiskStatement, done func(error)) {
	r.postMachineCall(func(now time.Time) error { return r.machine.AddLostDiskStatement(now, statement) }, done)
}

// MarkTipFromStore reports that the log of an archive ends with the last batch of a history store. It must precede Start.
func (r *Replica) MarkTipFromStore() { r.machine.MarkTipFromStore() }

// SetStoredEnd reports that a history store of an archive ends with the batch of certificate, above the log. It must precede Start.
func (r *Replica) SetStoredEnd(certificate *protocol.Certificate) {
	r.machine.SetStoredEnd(certificate)
}

// GetInitialTip returns the header of the last batch that the replica has recovered. It must precede Start.
func (r *Replica) GetInitialTip() *protocol.Header { return &r.machine.HighestCertificate().Header }

func (r *Replica) postMachineCall(call func(now time.Time) error, done func(error)) {
	r.config.Loop.Post(func() {
		err := r.failure
		r.runTask(func() { err = call(r.config.Loop.Now()) })
		done(err)
	})
}

func (r *Replica) reportFence() {
	reporter, config := &r.startup.fenceReporter, &r.config
	if reporter.isDone {
		return
	}
	switch now := config.Loop.Now(); {
	case r.machine.Fence() == consensus.FencePassed:
		reporter.isDone = true
		if reporter.loggedReason != "" {
			config.Logger.Info("passed the signing fence")
		}
	case reporter.nextLogTime.IsZero():
		reporter.nextLogTime = now.Add(fenceLogInterval)
	case !now.Before(reporter.nextLogTime):
		reporter.nextLogTime = now.Add(fenceLogInterval)
		reason := DescribeFenceWait(new(r.machine.Status()), config.Sender)
		if suspension := r.status.Load().Suspension; suspension != nil {
			reason = suspension.Error()
		}
		if reason != "" && reason != reporter.loggedReason {
			reporter.loggedReason = reason
			config.Logger.Warn("waiting at the signing fence", "reason", reason)
		}
	}
}

// DescribeFenceWait says what a node needs from its peers or from an operator to
// pass its signing fence. It returns "" if it needs nothing.
func DescribeFenceWait(status *consensus.Status, sender peer.Sender) string {
	if status.Err != nil {
		return status.Err.Error()
	}
	if len(status.WaitingFor) == 0 {
		return ""
	}
	names := make([]string, len(status.WaitingFor))
	for index, key := range status.WaitingFor {
		names[index] = key.String()
	}
	for _, info := range sender.ListPeers() {
		if index := slices.Index(status.WaitingFor, info.Key); index >= 0 {
			names[index] = info.Name
		}
	}
	return fmt.Sprintf("no answer from %s: %s", strings.Join(names, ", "), status.WaitCause)
}

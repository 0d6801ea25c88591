package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var (
	// ErrLaunchWindowClosed reports that no member has any certified batch and
	// that the time for a first launch has passed.
	ErrLaunchWindowClosed = errors.New("refusing to start from genesis after the launch window")
	// ErrAlreadyLaunched reports that no member has any certified batch although the partition has run before.
	ErrAlreadyLaunched = errors.New("refusing to start from genesis, because the network has launched before")
	// ErrResumeStatementRequired reports that no member can tell whether the
	// highest known certificate is the last one.
	ErrResumeStatementRequired = errors.New("no member's log is intact")
)

// launchBatchCount is the number of batches that a first launch certifies before its members are intact.
const launchBatchCount = 1

// resumeGuard decides whether a committee without an intact member may sign. Such a
// committee cannot know what it has certified before, so it needs an authorization:
// the launch window for height 0, and a resume statement for any later height.
type resumeGuard struct {
	launchDeadline protocol.Timestamp
	hasLaunched    bool
	statement      *protocol.ResumeStatement
	// authorizedHeight is the highest certified height that a used authorization
	// covers, or 0. The members are intact before they certify the next one.
	authorizedHeight protocol.BatchHeight
}

func newResumeGuard(config *Config, recovered *Recovered) resumeGuard {
	guard := resumeGuard{launchDeadline: config.LaunchDeadline, hasLaunched: config.LaunchDeadline == 0}
	if len(recovered.VotingState) > 0 && !recovered.Damaged {
		// The node has signed with this log, so it may complete an interrupted first launch.
		guard.authorizedHeight = launchBatchCount
	}
	return guard
}

// isAuthorized reports whether this node has an authorization to continue after highest.
func (g *resumeGuard) isAuthorized(highest *protocol.Header, now time.Time) bool {
	if highest.Height > 0 && highest.Height <= g.authorizedHeight {
		return true
	}
	if g.statement == nil || protocol.NewTimestamp(now) > g.statement.NotAfter {
		return false
	}
	named, _ := g.statement.FindBatch(highest.Partition)
	return named == protocol.NewKnownBatch(highest)
}

// checkAuthorization returns an error unless the committee may continue after
// highest. isPeerAuthorized reports that another member has an authorization.
func (g *resumeGuard) checkAuthorization(highest *protocol.Header, now time.Time, isPeerAuthorized bool) error {
	switch {
	case highest.Height == 0 && !g.hasLaunched && protocol.NewTimestamp(now) > g.launchDeadline:
		return fmt.Errorf("partition %d: no member has a certified batch: %w", highest.Partition, ErrLaunchWindowClosed)
	case highest.Height == 0 && g.hasLaunched:
		return fmt.Errorf("partition %d: no member has a certified batch: %w", highest.Partition, ErrAlreadyLaunched)
	case highest.Height == 0 || isPeerAuthorized || g.isAuthorized(highest, now):
		return nil
	}
	return fmt.Errorf(`partition %d: %w, and the last known batch is %s: bring back a member's disk, or give up any later batch with "cairn resume"`,
		highest.Partition, ErrResumeStatementRequired, protocol.NewKnownBatch(highest))
}

// AddResumeStatement verifies statement. While it is valid and names the highest
// known batch, the members may establish their fences although none is intact.
func (m *Machine) AddResumeStatement(now time.Time, statement *protocol.ResumeStatement) error {
	if err := m.config.Verifier.VerifyResumeStatement(statement, protocol.NewTimestamp(now)); err != nil {
		return fmt.Errorf("resume statement: %w", err)
	}
	known := protocol.NewKnownBatch(&m.highest.Header)
	named, found := statement.FindBatch(m.config.Partition)
	switch {
	case named == known:
		m.now = now
		m.fence.guard.statement = statement
		m.applyRules()
	case found && m.fence.state == FenceQuerying:
		return fmt.Errorf("resume statement names batch %s, but the last known batch is %s", named, known)
	case errors.Is(m.fence.err, ErrResumeStatementRequired):
		return fmt.Errorf("resume statement names no batch of this partition, expected batch %s", known)
	}
	return nil
}

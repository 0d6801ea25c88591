package consensus

import (
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Fence returns the state of the signing fence.
func (m *Machine) Fence() FenceState { return m.fence.state }

// CanServeReads reports whether the tip has reached the fence height, and so is
// not below any height that an earlier incarnation served (P5).
func (m *Machine) CanServeReads() bool {
	return m.fence.state != FenceQuerying && m.tip.Header.Height >= m.fence.proven.Height && m.haltErr == nil
}

// IsBatchAwaited reports whether a node, possibly this one, needs more batches to
// pass its fence or to end its term, so that the leader should not wait for its idle interval.
func (m *Machine) IsBatchAwaited() bool {
	return m.position.Height <= m.fence.awaitedHeight || m.fence.awaitsBatch() || m.leadership.isHandoverDue()
}

// HoldFence keeps the node from passing its fence until the partition has certified a new batch beyond it, or until a call with
// false. A member that waits for other partitions needs that, because those that start later take a passed fence for permission.
func (m *Machine) HoldFence(now time.Time, isHeld bool) {
	if isHeld != m.fence.isHeld {
		m.fence.isHeld = isHeld
		m.Tick(now)
	}
}

// AddLostDiskStatement verifies statement. While it is valid, it counts as the
// non-intact fence answer and timeout of the member or archive that it names.
func (m *Machine) AddLostDiskStatement(now time.Time, statement *protocol.LostDiskStatement) error {
	if err := m.config.Verifier.VerifyLostDiskStatement(statement, protocol.NewTimestamp(now)); err != nil {
		return fmt.Errorf("lost-disk statement for key %s: %w", statement.Member, err)
	}
	m.now = now
	m.fence.statements[statement.Member] = statement
	m.applyRules()
	return nil
}

func (m *Machine) handleFenceQuery(from protocol.PublicKey, query *fenceQuery) {
	// A member that has restarted cannot lead or vote yet.
	member, isMember := m.committee.record.FindMember(from)
	if isMember && from != m.key && m.fence.recordNonce(member, query.nonce) {
		m.reports.discardReport(member)
		m.activity.markUnreachable(member)
	}
	m.fence.answerQuery(from, query)
}

func (m *Machine) handleFenceAnswer(from protocol.PublicKey, answer *fenceAnswer) error {
	if answer.nonce != m.config.Nonce {
		return nil
	}
	if err := m.handleCertificate(from, &answer.certificate); err != nil || m.fence.state != FenceQuerying {
		return err
	}
	return m.fence.recordAnswer(from, answer)
}

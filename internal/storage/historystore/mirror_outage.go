package historystore

import (
	"math"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// outageProbeTimeout bounds the listing that distinguishes a failure of one directory from a failure of the store.
const outageProbeTimeout = 5 * time.Second

// listGroupSegments is Store.listGroupSegments. A lost store fails like an unreachable one, so after
// a failure the batches of the group, or of the whole store, count as no copy until they are listed again.
func (m *mirror) listGroupSegments(height protocol.BatchHeight) ([]protocol.BatchRange, error) {
	listed, err := m.store.listGroupSegments(m.ctx, m.config.Partition, height)
	if err != nil && m.ctx.Err() == nil {
		m.markUnlisted(findGroup(height))
		_ = m.checkAccess(outageProbeTimeout)
	}
	return listed, err
}

// checkAccess is Store.CheckAccess. After a failure, no batch counts as a copy until it is listed again.
func (m *mirror) checkAccess(timeout time.Duration) error {
	err := m.store.CheckAccess(m.ctx, timeout)
	if err != nil && m.ctx.Err() == nil {
		m.markUnlisted(protocol.BatchRange{First: 1, Last: math.MaxInt64})
	}
	return err
}

func (m *mirror) markUnlisted(heights protocol.BatchRange) {
	m.updateState(func() { m.unlisted = m.unlisted.Union(m.confirmed.Intersect(protocol.BatchRanges{heights})) })
}

// runRelistings restores the confirmations of the unlisted batches, from the latest, without reading their objects.
func (m *mirror) runRelistings() {
	for async.Sleep(m.ctx, retryDelay) == nil {
		var pending protocol.BatchRanges
		for m.updateState(func() { pending = m.unlisted }); len(pending) > 0; {
			group := protocol.BatchRanges{findGroup(pending[len(pending)-1].Last)}
			if m.relistGroup(pending.Intersect(group)) != nil && m.checkAccess(outageProbeTimeout) != nil {
				break
			}
			pending = pending.Subtract(group)
		}
	}
}

// relistGroup leaves to the repairs those of batches, which are of one group, that the store no longer lists.
func (m *mirror) relistGroup(batches protocol.BatchRanges) error {
	listed, err := m.store.listGroupSegments(m.ctx, m.config.Partition, batches[0].First)
	if err != nil {
		return err
	}
	for _, absent := range batches.Subtract(protocol.MergeBatchRanges(listed...)) {
		m.markSuspect(absent)
	}
	m.updateState(func() { m.unlisted = m.unlisted.Subtract(batches) })
	return nil
}

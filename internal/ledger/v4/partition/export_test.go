package partition

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// DeriveBatch gives body the hashes that match its inputs, as a faulty leader would. So only a rule can reject it.
func (p *Partition) DeriveBatch(header *protocol.Header, epoch *protocol.EpochRecord, body *v4.Body) error {
	_, err := p.ListExcludedOfDerivedBatch(header, epoch, body)
	return err
}

// ListExcludedOfDerivedBatch is DeriveBatch, and returns the chains that a vote of p for that batch excludes.
func (p *Partition) ListExcludedOfDerivedBatch(header *protocol.Header, epoch *protocol.EpochRecord, body *v4.Body) ([]protocol.ChainID, error) {
	e := &Execution{Batch: &v4.Batch{Body: *body}, isBuilding: true}
	if err := e.startBatch(p, header, epoch, body.Acks); err != nil {
		return nil, err
	}
	err := e.executeBody()
	return e.ListExcluded(), err
}

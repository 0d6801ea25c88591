package governance

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Resume holds the signed fields of a protocol.ResumeStatement.
type Resume struct {
	Batches   []protocol.KnownBatch `json:"batches"`
	NotBefore protocol.Timestamp    `json:"not_before_ms"`
	NotAfter  protocol.Timestamp    `json:"not_after_ms"`
	Previous  protocol.Generation   `json:"previous_generation_ms,omitempty"`
}

// BuildResumeStatement returns the statement of a proposal whose Resume is set.
func (p *Proposal) BuildResumeStatement() *protocol.ResumeStatement {
	return &protocol.ResumeStatement{
		Batches: p.Resume.Batches, NotBefore: p.Resume.NotBefore, NotAfter: p.Resume.NotAfter, Signatures: p.Signatures, Previous: p.Resume.Previous,
	}
}

func (r *Resume) validate() error {
	if r.NotAfter <= r.NotBefore || len(r.Batches) == 0 {
		return errors.New("the resume statement has an empty validity period or no batches")
	}
	if r.Previous < 0 || protocol.Timestamp(r.Previous) >= r.NotBefore {
		return fmt.Errorf("the resume statement follows a recovery of %s, expected one before its validity period", r.Previous)
	}
	for index, batch := range r.Batches {
		if batch.Height == 0 || index > 0 && batch.Partition <= r.Batches[index-1].Partition {
			return fmt.Errorf("the resume statement names height 0 of partition %d, or names that partition out of order", batch.Partition)
		}
	}
	return nil
}

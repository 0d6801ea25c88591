package history

import (
	"fmt"
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Statement is the history of one chain from a time on.
type Statement struct {
	// BalanceChange is, modulo 2^64, what all its entries have added to the balance.
	BalanceChange protocol.Amount

	reader *Reader
	chain  protocol.ChainID
	from   protocol.Timestamp
	// hasBlock holds the unindexed batches in which the chain has an ordinary block.
	hasBlock map[protocol.BatchHeight]bool
}

// OpenStatement sums the entries of chain id at or after from. latest is the batch of
// the chain's latest block. It follows each block's link to the previous one, so it
// reads no batch without a block of the chain. Errors are those of VisitEntries.
func (r *Reader) OpenStatement(id protocol.ChainID, latest protocol.BatchHeight, from protocol.Timestamp) (*Statement, error) {
	s := &Statement{reader: r, chain: id, from: from, hasBlock: map[protocol.BatchHeight]bool{}}
	addEntry := func(entry *Entry) bool {
		if entry.Timestamp >= from {
			s.BalanceChange += entry.ComputeBalanceChange()
		}
		return true
	}
	indexed, _, err := r.scanIndex(id, from, math.MaxInt64, func(change protocol.Amount) { s.BalanceChange += change }, addEntry)
	if err != nil {
		return nil, err
	}
	first, err := r.findLogStart(id, indexed.lastHeight+1, from)
	for height := latest; err == nil && height >= first; err = r.ReportProgress() {
		batch, err := r.ReadBatch(height)
		if err != nil {
			return nil, err
		}
		block := findBlock(batch.Body.Blocks, id)
		if block != nil {
			s.hasBlock[height] = true
			visitBlockEntries(&batch.Certificate.Header, block, &Entry{}, addEntry)
		} else if block = findBlock(batch.Body.Checkpoints, id); block == nil {
			return nil, fmt.Errorf("batch %d lacks the linked block of chain %d", height, id)
		}
		height = block.PreviousBatch
	}
	return s, err
}

// VisitEntries is Reader.VisitEntries for the statement's entries before to.
func (s *Statement) VisitEntries(to protocol.Timestamp, visit func(*Entry) bool) error {
	return s.reader.scanEntries(s.chain, s.from, to, func(height protocol.BatchHeight) bool { return s.hasBlock[height] }, visit)
}

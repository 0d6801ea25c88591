package recovery

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// HeaderFilter says which certified headers of another partition a rollback may have lost. Its zero value accepts all.
type HeaderFilter struct {
	// TipHash is the header hash of the sibling's latest tip, which is not lost.
	TipHash protocol.Hash
	// A header with a timestamp below NotBefore proves nothing. One below DoubtEnd needs the sibling's retention notice.
	NotBefore, DoubtEnd protocol.Timestamp
	// ColdStart is the start time of the sibling's latest process that has had a final tip, or 0.
	ColdStart protocol.Timestamp
}

// IsRejected reports that header proves nothing.
func (f *HeaderFilter) IsRejected(header *protocol.Header) bool {
	return header.Timestamp < f.NotBefore && header.ComputeHash() != f.TipHash
}

// IsInDoubt reports that header may precede ColdStart, because the clocks that dated it may have been ahead.
func (f *HeaderFilter) IsInDoubt(header *protocol.Header) bool {
	return header.Timestamp < f.DoubtEnd && header.ComputeHash() != f.TipHash
}

// ComputeDoubtEnd returns a timestamp above that of every batch which was certified before coldStart.
// A batch is at most MaxClockSkew ahead of a correct voter's clock, and that at most as far ahead of another.
func ComputeDoubtEnd(network *protocol.Network, coldStart protocol.Timestamp) protocol.Timestamp {
	return coldStart.Add(2 * network.MaxClockSkew)
}

// ComputeRetentionNotice returns the hash with which a replica that has started at coldStart tells its siblings that it has applied
// the batch with headerHash. It travels like the hash of a certified header, and no other validator can supply it.
func ComputeRetentionNotice(headerHash protocol.Hash, coldStart protocol.Timestamp) protocol.Hash {
	return merkle.ComputeHash(codec.AppendInt64(append([]byte("cairn retained"), headerHash[:]...), coldStart))
}

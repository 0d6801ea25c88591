package protocol

import "github.com/corvane-pay/cairn/internal/protocol/merkle"

// EntryProver proves many entries of one batch with one pass of hashing. It is immutable.
type EntryProver struct {
	Batch   *CertifiedBatch
	entries []PaymentEntry
	// indexes holds the position in entries of the first entry with each key.
	indexes map[entryKey]int
	salts   []byte
	tree    merkle.ListTree
}

type entryKey struct {
	chain ChainID
	leg   LegID
}

// NewEntryProver returns the prover of batch, which it retains.
func NewEntryProver(batch *CertifiedBatch) *EntryProver {
	prover, header := &EntryProver{Batch: batch, indexes: map[entryKey]int{}}, &batch.Certificate.Header
	if !header.HasVersion(Version2) {
		return prover
	}
	for entry := range batch.Body.iteratePaymentEntries() {
		key := entryKey{entry.Chain, entry.LegID}
		if _, exists := prover.indexes[key]; !exists {
			prover.indexes[key] = len(prover.entries)
		}
		prover.entries = append(prover.entries, entry)
	}
	prover.salts = batch.Body.deriveSalts(header.Nonce)
	prover.tree = merkle.NewListTree(batch.Body.computePaymentLeaves(prover.salts))
	return prover
}

// ProveEntry is CertifiedBatch.ProveEntry in logarithmic time.
func (p *EntryProver) ProveEntry(chain ChainID, leg LegID) *EntryProof {
	index, exists := p.indexes[entryKey{chain, leg}]
	if !exists {
		return nil
	}
	certificate := p.Batch.Certificate
	return &EntryProof{
		Header: certificate.Header.redact(), Round: certificate.Round, Votes: certificate.Votes, Entry: p.entries[index],
		Salt: Salt(p.salts[index*saltBytes:]), Path: p.tree.ProveRange(index, index+1),
	}
}

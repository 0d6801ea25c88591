package protocol

import "github.com/corvane-pay/cairn/internal/protocol/merkle"

// EntryProver proves many entries of one batch with one pass of hashing. It is immutable.
type EntryProver struct {
	certificate *Certificate
	list        *PaymentList
	// indexes holds the index in list of the first entry with each key.
	indexes map[entryKey]int
	tree    merkle.ListTree
}

type entryKey struct {
	chain ChainID
	leg   LegID
}

// NewEntryProver returns the prover of batch, which it retains.
func NewEntryProver(batch *CertifiedBatch) *EntryProver {
	header := &batch.Certificate.Header
	if !header.HasVersion(Version2) {
		return &EntryProver{}
	}
	list := new(PaymentList)
	batch.Body.listPayments(list, header.Nonce)
	return list.NewProver(batch.Certificate)
}

// NewProver returns the prover of l, whose root is in the header of certificate. It retains both.
func (l *PaymentList) NewProver(certificate *Certificate) *EntryProver {
	l.computeLeaves()
	indexes := make(map[entryKey]int, len(l.entries))
	for index := len(l.entries) - 1; index >= 0; index-- {
		indexes[entryKey{l.entries[index].Chain, l.entries[index].LegID}] = index
	}
	return &EntryProver{certificate: certificate, list: l, indexes: indexes, tree: merkle.NewListTree(l.leaves)}
}

// ProveEntry is CertifiedBatch.ProveEntry in logarithmic time.
func (p *EntryProver) ProveEntry(chain ChainID, leg LegID) *EntryProof {
	index, exists := p.indexes[entryKey{chain, leg}]
	if !exists {
		return nil
	}
	return p.list.newProof(p.certificate, p.tree, index)
}

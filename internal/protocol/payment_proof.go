package protocol

import (
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// An EntryProof must not let its holder test a guess about another payment. So each
// leaf has its own secret salt, and the proof replaces the header, whose other roots
// are unsalted, with a RedactedHeader. See docs/internals/encoding.md#receipts.

// Salt makes the hash of a guessable value unguessable.
type Salt [saltBytes]byte

const saltBytes = 16

func (e *PaymentEntry) appendSalted(buffer []byte, salt Salt) []byte {
	return e.AppendTo(append(buffer, salt[:]...))
}

func (e *PaymentEntry) computeLeaf(salt Salt) Hash {
	return computeHash(domainPaymentEntry, e.appendSalted(nil, salt))
}

// paymentListPool holds the memory of ComputePaymentsRoot.
var paymentListPool = sync.Pool{New: func() any { return new(PaymentList) }}

// ComputePaymentsRoot returns Header.PaymentsRoot for a header with the given Nonce.
func (b *Body) ComputePaymentsRoot(nonce Salt) Hash {
	list := paymentListPool.Get().(*PaymentList)
	b.listPayments(list, nonce)
	root := list.ComputeRoot()
	list.Reset(Salt{}) // The entries must not keep b reachable.
	paymentListPool.Put(list)
	return root
}

// EntryProof certifies one PaymentEntry, and reveals no other content of its batch.
type EntryProof struct {
	Header RedactedHeader
	// Round and Votes are those of the commit certificate.
	Round Round
	Votes []Vote
	Entry PaymentEntry
	Salt  Salt
	Path  merkle.RangeProof
}

// AppendTo implements codec.Encoder.
func (p *EntryProof) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendUvarint(p.Header.AppendTo(buffer), p.Round), p.Votes)
	return p.Path.AppendTo(append(p.Entry.AppendTo(buffer), p.Salt[:]...))
}

// Decode reads a value written by AppendTo.
func (p *EntryProof) Decode(reader *codec.Reader) {
	p.Header.Decode(reader)
	p.Round = codec.ReadUnsigned[Round](reader)
	p.Votes = codec.ReadList[Vote](reader, MaxMembers)
	p.Entry.Decode(reader)
	reader.ReadFixed(p.Salt[:])
	p.Path.Decode(reader)
}

// ProveEntry returns the proof of what chain did with leg in this batch. It returns
// nil if the chain did nothing with it, or if the batch is of protocol version 1.
func (b *CertifiedBatch) ProveEntry(chain ChainID, leg LegID) *EntryProof {
	header := &b.Certificate.Header
	if !header.HasVersion(Version2) {
		return nil
	}
	var list PaymentList
	b.Body.listPayments(&list, header.Nonce)
	return list.ProveEntry(b.Certificate, chain, leg)
}

// TrimVotes keeps only quorum votes that name no excluded chain, if there are that many.
func (p *EntryProof) TrimVotes(quorum int) {
	complete := slices.DeleteFunc(slices.Clone(p.Votes), func(vote Vote) bool { return len(vote.Excluded) > 0 })
	if len(complete) >= quorum {
		p.Votes = complete[:quorum]
	}
}

// VerifyEntryProof checks that proof.Entry is certified.
func (v *Verifier) VerifyEntryProof(proof *EntryProof) error {
	if err := proof.Path.Verify(proof.Header.PaymentsRoot, []Hash{proof.Entry.computeLeaf(proof.Salt)}); err != nil {
		return fmt.Errorf("entry of block %d of chain %d: %w", proof.Entry.Height, proof.Entry.Chain, err)
	}
	redacted := &proof.Header
	position := Header{Network: redacted.Network, Epoch: redacted.Epoch, Partition: redacted.Partition, Height: redacted.Height}
	certificate := &Certificate{Header: position, Round: proof.Round, Phase: PhaseCommit, Votes: proof.Votes}
	return v.verifyVotesForHash(certificate, PhaseCommit, redacted.ComputeHash())
}

package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// An EntryProof must not let its holder test a guess about another payment. So each
// leaf has its own secret salt, and the proof replaces the header, whose other roots
// are unsalted, with a RedactedHeader. See docs/internals/encoding.md#version-2-headers-and-receipts.

// Salt makes the hash of a guessable value unguessable.
type Salt [saltBytes]byte

const saltBytes = 16

// deriveSalts returns saltBytes for each payment entry of b. The key covers a part
// of each transfer's signature, so that the header alone does not determine it.
func (b *Body) deriveSalts(nonce Salt) []byte {
	entryCount, material := 0, append(make([]byte, 0, saltBytes*(1+len(b.Blocks))), nonce[:]...)
	for blockIndex := range b.Blocks {
		block := &b.Blocks[blockIndex]
		entryCount += len(block.Consumed) // An upper bound: events have no entry.
		for index := range block.Operations {
			if operation := &block.Operations[index].Operation; operation.Kind == OperationTransfer {
				entryCount += len(operation.Legs)
				material = append(material, operation.Signature[:saltBytes]...)
			}
		}
	}
	key := computeHash(domainSaltKey, material)
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A Hash has the size of an AES-256 key.
	}
	salts := make([]byte, entryCount*saltBytes)
	cipher.NewCTR(blockCipher, make([]byte, aes.BlockSize)).XORKeyStream(salts, salts)
	return salts
}

func (e *PaymentEntry) appendSalted(buffer []byte, salt Salt) []byte {
	return e.AppendTo(append(buffer, salt[:]...))
}

func (e *PaymentEntry) computeLeaf(salt Salt) Hash {
	return computeHash(domainPaymentEntry, e.appendSalted(nil, salt))
}

func (b *Body) computePaymentLeaves(salts []byte) []Hash {
	leaves := newHashQueue(len(salts) / saltBytes)
	for entry := range b.iteratePaymentEntries() {
		leaves.AddMessage(entry.appendSalted(leaves.startEncoding(domainPaymentEntry), Salt(salts)))
		salts = salts[saltBytes:]
	}
	return leaves.Finish()
}

// ComputePaymentsRoot returns Header.PaymentsRoot for a header with the given Nonce.
func (b *Body) ComputePaymentsRoot(nonce Salt) Hash {
	return merkle.ComputeListRoot(b.computePaymentLeaves(b.deriveSalts(nonce)))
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
	index := 0
	for entry := range b.Body.iteratePaymentEntries() {
		if entry.Chain == chain && entry.LegID == leg {
			salts := b.Body.deriveSalts(header.Nonce)
			return &EntryProof{
				Header: header.redact(), Round: b.Certificate.Round, Votes: b.Certificate.Votes, Entry: entry,
				Salt: Salt(salts[index*saltBytes:]), Path: merkle.ProveRange(b.Body.computePaymentLeaves(salts), index, index+1),
			}
		}
		index++
	}
	return nil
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

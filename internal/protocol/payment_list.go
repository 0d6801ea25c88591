package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// PaymentList collects the leaves of one Header.PaymentsRoot, in body order. It can be reused after Reset.
type PaymentList struct {
	entries []PaymentEntry
	// keyMaterial holds the nonce and a part of each paying operation's signature, so
	// that the header alone does not determine the salts.
	keyMaterial []byte
	salts       []byte
	leaves      []Hash
}

// Reset starts the list of a header with the given Nonce.
func (l *PaymentList) Reset(nonce Salt) {
	clear(l.entries)
	l.entries = l.entries[:0]
	l.keyMaterial = append(l.keyMaterial[:0], nonce[:]...)
}

// AddEntry adds the entry of a consumed credit or refund.
func (l *PaymentList) AddEntry(entry PaymentEntry) { l.entries = append(l.entries, entry) }

// AddLegs adds an entry for each of legs, which operation has paid or failed to pay in its chain's block at height.
// It retains firstID if result names a first operation.
func (l *PaymentList) AddLegs(operation *Operation, legs []Leg, result Result, firstID *OperationID, height BlockHeight) {
	if len(legs) > 0 || operation.Kind == OperationTransfer {
		l.keyMaterial = append(l.keyMaterial, operation.Signature[:saltBytes]...)
	}
	entry := PaymentEntry{Kind: EntryExecuted, Chain: operation.Chain, Height: height, Result: result, IsOnlyLeg: len(legs) == 1}
	if operation.Kind != OperationTransfer || operation.Idempotency != nil {
		entry.Origin = operation.Kind
	}
	if operation.Kind == OperationCaptureHold {
		entry.RelatedID = &operation.Hold.ID
	} else if entry.hasRelatedID() {
		entry.RelatedID = firstID
	}
	for index := range legs {
		entry.LegID, entry.Leg = LegID{operation.Chain, operation.ID, uint16(index)}, &legs[index]
		l.entries = append(l.entries, entry)
	}
}

// ComputeRoot returns Header.PaymentsRoot.
func (l *PaymentList) ComputeRoot() Hash {
	l.computeLeaves()
	return merkle.ComputeListRoot(l.leaves)
}

// ProveEntry returns the proof of what chain did with leg, or nil. The root of l is in the header of certificate.
func (l *PaymentList) ProveEntry(certificate *Certificate, chain ChainID, leg LegID) *EntryProof {
	index := slices.IndexFunc(l.entries, func(entry PaymentEntry) bool { return entry.Chain == chain && entry.LegID == leg })
	if index < 0 {
		return nil
	}
	l.computeLeaves()
	return l.newProof(certificate, merkle.NewListTree(l.leaves), index)
}

func (l *PaymentList) newProof(certificate *Certificate, tree merkle.ListTree, index int) *EntryProof {
	return &EntryProof{
		Header: certificate.Header.redact(), Round: certificate.Round, Votes: certificate.Votes,
		Entry: l.entries[index], Salt: l.getSalt(index), Path: tree.ProveRange(index, index+1),
	}
}

func (l *PaymentList) computeLeaves() {
	l.deriveSalts()
	leaves := hashQueue{multihash.NewQueue(l.leaves[:0])}
	for index := range l.entries {
		leaves.AddMessage(l.entries[index].appendSalted(leaves.startEncoding(domainPaymentEntry), l.getSalt(index)))
	}
	l.leaves = leaves.Finish()
}

func (l *PaymentList) deriveSalts() {
	key := computeHash(domainSaltKey, l.keyMaterial)
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A Hash has the size of an AES-256 key.
	}
	byteCount := len(l.entries) * saltBytes
	l.salts = slices.Grow(l.salts[:0], byteCount)[:byteCount]
	clear(l.salts)
	cipher.NewCTR(blockCipher, make([]byte, aes.BlockSize)).XORKeyStream(l.salts, l.salts)
}

func (l *PaymentList) getSalt(index int) Salt { return Salt(l.salts[index*saltBytes:]) }

package client

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The protocol's types, documented in docs/reference/api.md.
type (
	// ChainID identifies a chain.
	ChainID = protocol.ChainID
	// PartitionID identifies a partition.
	PartitionID = protocol.PartitionID
	// Amount counts the currency's smallest unit.
	Amount = protocol.Amount
	// BlockHeight numbers the blocks of a chain.
	BlockHeight = protocol.BlockHeight
	// BatchHeight numbers the batches of a partition.
	BatchHeight = protocol.BatchHeight
	// Hash is a SHA-256 hash.
	Hash = protocol.Hash
	// PublicKey is an Ed25519 public key.
	PublicKey = protocol.PublicKey
	// Signature is an Ed25519 signature.
	Signature = protocol.Signature
	// Signer signs digests. Implement it to keep a key in a hardware module.
	Signer = protocol.Signer
	// OperationID is a UUIDv7.
	OperationID = protocol.OperationID
	// Operation is an instruction to one chain.
	Operation = protocol.Operation
	// Leg is one payment of a transfer.
	Leg = protocol.Leg
	// ChainKind is ChainAccount or ChainRelay.
	ChainKind = protocol.ChainKind
	// Genesis is the content of a genesis file, which encoding/json can parse.
	Genesis = protocol.Genesis
	// Network holds the parameters that are fixed at genesis.
	Network = protocol.Network
	// EpochRecord names a committee.
	EpochRecord = protocol.EpochRecord
	// Certificate is a batch header with a quorum of votes.
	Certificate = protocol.Certificate
	// BlockProof is a block with its certificate.
	BlockProof = protocol.BlockProof
	// CertifiedBatch is a batch with its certificate.
	CertifiedBatch = protocol.CertifiedBatch
	// Node is the address and identity of one process of a validator or an archive.
	Node = nodepool.Node
)

// The kinds of chain that can be opened.
const (
	ChainAccount = protocol.ChainAccount
	ChainRelay   = protocol.ChainRelay
)

// NewSigner returns a Signer for key.
func NewSigner(key ed25519.PrivateKey) Signer { return protocol.NewSigner([32]byte(key.Seed())) }

// NewOperationID returns a random ID whose time to live starts now.
func NewOperationID() OperationID { return protocol.NewOperationID(time.Now()) }

// NewTransfer returns an unsigned operation that pays all of legs from chain, or none.
// A leg whose Via is not 0 goes through that relay. Only relay 0 needs HasVia.
func NewTransfer(chain ChainID, legs ...Leg) *Operation {
	legs = slices.Clone(legs)
	for index, leg := range legs {
		legs[index].HasVia = leg.HasVia || leg.Via != 0
	}
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationTransfer, Legs: legs}
}

// NewSetRecord returns an unsigned operation that writes a record of chain.
func NewSetRecord(chain ChainID, key, value []byte) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationSetRecord, Key: key, Value: value}
}

// NewDeleteRecord returns an unsigned operation that deletes a record of chain.
func NewDeleteRecord(chain ChainID, key []byte) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationDeleteRecord, Key: key}
}

// NewPublish returns an unsigned operation that sends event to the subscribers of chain.
func NewPublish(chain ChainID, event []byte) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationPublish, Value: event}
}

// NewSubscribe returns an unsigned operation that subscribes chain to the events of publisher.
// The publisher can refuse it: see Client.ConfirmSubscription.
func NewSubscribe(chain, publisher ChainID) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationSubscribe, Target: publisher}
}

// NewUnsubscribe returns an unsigned operation that ends a subscription of chain.
func NewUnsubscribe(chain, publisher ChainID) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationUnsubscribe, Target: publisher}
}

// NewChangeOwner returns an unsigned operation that replaces the owner key of chain.
func NewChangeOwner(chain ChainID, owner PublicKey) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationChangeOwner, Owner: owner}
}

// NewOpenChain returns an operation that opens chain, for the registrar to sign.
func NewOpenChain(chain ChainID, owner PublicKey, kind ChainKind) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationOpenChain, Owner: owner, ChainKind: kind}
}

// DescribeBatch converts batch to the API's decoded form.
func DescribeBatch(batch *CertifiedBatch) *cairnv1.Batch { return apiconv.DescribeBatch(batch) }

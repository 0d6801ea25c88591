package chain

import (
	"errors"
	"unsafe"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

var (
	// ErrBlockMismatch reports a block or an emitted ack that the chain's rules do
	// not produce. It says nothing against the local state.
	ErrBlockMismatch = errors.New("block does not match its re-execution")
	// ErrInvalidSnapshot reports a head that disagrees with its manifest entry.
	ErrInvalidSnapshot = errors.New("snapshot does not match its checkpoint")
)

// Chain is one immutable version of a chain. A copy of the struct is the same version.
//
// Its methods are safe from any goroutine, with one exception. The outbox is
// hashed only at checkpoints, so calls that create or verify a checkpoint must
// be serialized with each other and with Release across the versions of a chain.
type Chain struct {
	roots [MapKindCount]merkle.EmbeddedRoot
	// recentOutcomes buffers insertions into the outcomes map, so that a block
	// hashes a few outcomes and not the whole retention period. It is empty at a
	// checkpoint.
	recentOutcomes merkle.EmbeddedRoot
	source         PageSource
	state          State
	id             protocol.ChainID
	height         protocol.BlockHeight
	batchHeight    protocol.BatchHeight
	blockHash      protocol.Hash
}

// Account describes a chain that exists at genesis.
type Account struct {
	ID      protocol.ChainID
	Owner   protocol.PublicKey
	Kind    protocol.ChainKind
	Balance protocol.Amount
	Quota   protocol.Quota
}

// NewGenesis returns a chain at height 0 and its checkpoint block. recordsRoot
// is zero, or the root of a records map whose pages the caller stores.
func NewGenesis(account Account, recordsRoot merkle.Ref, source PageSource) (*Chain, *protocol.Block) {
	c := &Chain{source: source, id: account.ID, state: State{Owner: account.Owner, Kind: account.Kind, Balance: account.Balance}}
	c.state.Controls.Quota = account.Quota
	c.roots[MapRecords] = merkle.EmbedStoredRoot(recordsRoot)
	return c, c.sealGenesis()
}

// sealGenesis returns the checkpoint block of c, a new chain at height 0, and sets its block hash.
func (c *Chain) sealGenesis() *protocol.Block {
	block := &protocol.Block{Chain: c.id, StateHash: c.ComputeStateHash(), Checkpoint: c.describeCheckpoint()}
	c.blockHash = block.ComputeHash()
	return block
}

// NewPlaceholder returns the implicit version at height 0 of a chain that no
// manifest lists. For protocol.AdminChain that is the admin chain at epoch 0.
func NewPlaceholder(id protocol.ChainID, source PageSource) *Chain {
	account := Account{ID: id, Kind: protocol.ChainPlaceholder}
	if id == protocol.AdminChain {
		account.Kind = protocol.ChainAdmin
	}
	c, _ := NewGenesis(account, merkle.Ref{}, source)
	return c
}

// ID returns the chain's ID.
func (c *Chain) ID() protocol.ChainID { return c.id }

// Height returns the height of the latest block.
func (c *Chain) Height() protocol.BlockHeight { return c.height }

// BlockHash returns the hash of the latest block.
func (c *Chain) BlockHash() protocol.Hash { return c.blockHash }

// BatchHeight returns the height of the batch that contains the latest block.
func (c *Chain) BatchHeight() protocol.BatchHeight { return c.batchHeight }

// State returns the scalar execution state.
func (c *Chain) State() State { return c.state }

// CountEntries returns the number of entries in one of the chain's maps.
func (c *Chain) CountEntries(kind MapKind) uint64 {
	if kind == MapOutcomes {
		return c.roots[kind].Count() + c.recentOutcomes.Count()
	}
	return c.roots[kind].Count()
}

// ResidentBytes estimates, in constant time, the memory that c keeps reachable.
func (c *Chain) ResidentBytes() int {
	total := int(unsafe.Sizeof(*c)) + c.recentOutcomes.ResidentBytes()
	for kind := range c.roots {
		total += c.roots[kind].ResidentBytes()
	}
	return total
}

// Release returns a chain equal to c that reads from its PageSource the pages of
// kinds that c shares with saved. saved is c or an earlier version whose Export the
// source holds.
func (c *Chain) Release(saved *Chain, kinds ...MapKind) *Chain {
	released := *c
	for _, kind := range kinds {
		if kind.hasInlineRoot() {
			released.roots[kind] = c.openMap(kind).Release(saved.openMap(kind)).Embed()
		} else {
			released.roots[kind] = c.openMap(kind).ReleaseWithRoot(saved.openMap(kind)).Embed()
		}
	}
	return &released
}

// newBlock returns the next block of c, without content.
func (c *Chain) newBlock(stateHash protocol.Hash) protocol.Block {
	return protocol.Block{
		Chain: c.id, Height: c.height + 1, Previous: c.blockHash, PreviousBatch: c.batchHeight, StateHash: stateHash,
	}
}

// advanceHeight makes a new copy of a chain follow one more block.
func (c *Chain) advanceHeight(batchHeight protocol.BatchHeight, blockHash protocol.Hash) {
	c.height, c.batchHeight, c.blockHash = c.height+1, batchHeight, blockHash
}

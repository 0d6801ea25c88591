package v3

import (
	"errors"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

// chainVersion implements engine.ChannelView.
type chainVersion struct {
	account
	removedSubscribers *chain.RemovedSubscriberCounter
	// checkpoint is a field so that a view needs one allocation.
	checkpoint checkpoint
}

// WrapChain returns a version that no Executor holds.
func WrapChain(version *chain.Chain) engine.ChannelView {
	return &chainVersion{account: account{version}, removedSubscribers: &chain.RemovedSubscriberCounter{}}
}

func (c *chainVersion) IterateRecords(start []byte, visit func(name, value []byte) bool) error {
	var key merkle.Hash
	if len(start) > 0 {
		key = chain.ComputeRecordKey(start)
	}
	return c.Chain.IterateRecords(key, visit)
}

func (c *chainVersion) ReadChannel(peer protocol.ChainID) (engine.Channel, error) {
	channel, err := c.Chain.ReadChannel(peer)
	return engine.Channel(channel), err
}

func (c *chainVersion) CountRemovedSubscriberEvents(now time.Time) (uint64, error) {
	return c.removedSubscribers.CountEvents(c.Chain, now)
}

// checkpoint implements engine.Checkpoint.
type checkpoint struct {
	block    *protocol.Block
	manifest merkle.Map
}

func (c *checkpoint) Height() protocol.BlockHeight { return c.block.Height }

func (c *checkpoint) Prove() (block, manifestProof []byte, err error) {
	key := protocol.EncodeManifestKey(c.block.Chain)
	pages, err := c.manifest.ProveRange(key, key)
	return codec.Encode(c.block), codec.Encode(pages), err
}

func (x *Executor) wrapView(view ledger.ChainView) engine.ChainView {
	version := &chainVersion{account{view.Chain}, &x.removedSubscribers, checkpoint{view.Checkpoint, view.Manifest}}
	wrapped := engine.ChainView{Certificate: view.Certificate, Chain: version}
	if view.Checkpoint != nil {
		wrapped.Checkpoint = &version.checkpoint
	}
	return wrapped
}

// ReadChain implements engine.ChainReader.
func (x *Executor) ReadChain(id protocol.ChainID) (engine.Chain, error) {
	version, err := x.Ledger.ReadChain(id)
	if err != nil {
		return nil, err
	}
	return x.wrapView(ledger.ChainView{Chain: version}).Chain, nil
}

// ReadCheckpoint implements engine.ChainReader.
func (x *Executor) ReadCheckpoint(id protocol.ChainID) (engine.CheckpointLoader, error) {
	version, block, err := x.Ledger.ReadCheckpoint(id)
	if err != nil {
		return nil, err
	}
	return func() (engine.CheckpointSummary, error) {
		blockCount, err := version.CountUnfinishedBlocks()
		entry := protocol.NewManifestEntry(block, version.BlockHash(), version.BatchHeight())
		return engine.CheckpointSummary{ManifestEntry: entry, UnfinishedBlocks: blockCount}, err
	}, nil
}

// PeekChain implements engine.ChainReader.
func (x *Executor) PeekChain(id protocol.ChainID, _ bool) (engine.ChainView, bool) {
	view, ok := x.Ledger.PeekChain(id)
	if !ok {
		return engine.ChainView{}, false
	}
	return x.wrapView(view), true
}

// chainHandles implements engine.ChainHandles.
type chainHandles struct {
	executor *Executor
	ids      []protocol.ChainID
	handles  []ledger.ChainHandle
}

// TakeChainHandles implements engine.ChainReader.
func (x *Executor) TakeChainHandles(ids []protocol.ChainID, _ bool) engine.ChainHandles {
	handles := make([]ledger.ChainHandle, len(ids))
	for index, id := range ids {
		handles[index] = x.TakeChainHandle(id)
	}
	return &chainHandles{x, ids, handles}
}

func (h *chainHandles) Load(index int) (engine.ChainView, error) {
	view, err := h.handles[index].Load()
	if errors.Is(err, engine.ErrUnknownChain) {
		view.Chain = chain.NewPlaceholder(h.ids[index], nil)
	} else if err != nil {
		return engine.ChainView{}, err
	}
	return h.executor.wrapView(view), err
}

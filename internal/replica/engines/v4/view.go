package v4

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

// errUncertified is what a chain answers between the conversion and the next batch, because no certificate proves it.
var errUncertified = errors.New("the partition awaits its first batch of protocol version 4")

// accountVersion is the part of a chain's version that engine.Account needs. Any goroutine may use it.
type accountVersion struct {
	state   *chainState
	draft   account.Draft
	details *account.Details
	// timestamp is that of the batch after which the chain has this version.
	timestamp protocol.Timestamp
}

func newAccountVersion(state *chainState, row *v4.Row, details *account.Details) accountVersion {
	return accountVersion{state: state, draft: account.Draft{Row: *row}, details: details, timestamp: state.certificate.Header.Timestamp}
}

func (a *accountVersion) State() engine.AccountState {
	return a.details.DescribeState(&a.draft.State, a.timestamp)
}

func (a *accountVersion) FindOutcome(id protocol.OperationID) (engine.Outcome, bool, error) {
	if a.draft.IsNewID(id) {
		return engine.Outcome{}, false, nil
	}
	a.state.mutex.RLock()
	defer a.state.mutex.RUnlock()
	if err := a.state.checkRunning(a.draft.Chain); err != nil {
		return engine.Outcome{}, false, err
	}
	status, record, err := a.state.partition.FindOperation(a.draft.Chain, id)
	if status != partition.OperationExecuted {
		return engine.Outcome{}, false, err
	}
	return newOutcome(record.Result, record.BlockHeight, record.Batch.Height, record.ShortDigest, record.FirstID), true, nil
}

func (a *accountVersion) IsOutcomeDropped(id protocol.OperationID) bool {
	if a.draft.IsNewID(id) {
		return false
	}
	a.state.mutex.RLock()
	defer a.state.mutex.RUnlock()
	return !a.state.partition.Outcomes().CoversTime(id.Timestamp().Add(-a.state.network.OperationTTL))
}

// chainVersion implements engine.Chain.
type chainVersion struct {
	accountVersion
	certificate      *protocol.Certificate
	undeliveredCount uint64
	// checkpoint is a field so that a view needs one allocation. Its leaf is zero if the chain has none.
	checkpoint checkpoint
}

func (c *chainVersion) ID() protocol.ChainID              { return c.draft.Chain }
func (c *chainVersion) Height() protocol.BlockHeight      { return c.draft.Height }
func (c *chainVersion) BlockHash() protocol.Hash          { return c.draft.BlockHash }
func (c *chainVersion) BatchHeight() protocol.BatchHeight { return c.draft.BatchHeight }
func (c *chainVersion) CountUndelivered() uint64          { return c.undeliveredCount }
func (c *chainVersion) EncodeState() []byte {
	return c.draft.AppendProof(nil, c.ID(), &c.details.Extension)
}
func (c *chainVersion) ComputeStateHash() protocol.Hash { return c.draft.ComputeHash(c.ID()) }

func (c *chainVersion) ReadRecord(name []byte) (value []byte, found bool, err error) {
	if c.details.Records.IsZero() {
		return nil, false, nil
	}
	key := merkle.ComputeHash(name)
	encoded, found, err := c.details.RecordMap.Get(key[:])
	if found {
		_, value = splitRecord(encoded)
	}
	return value, found, c.handleReadError(err)
}

func (c *chainVersion) IterateRecords(start []byte, visit func(name, value []byte) bool) error {
	if c.details.Records.IsZero() {
		return nil
	}
	var key merkle.Hash
	if len(start) > 0 {
		key = merkle.ComputeHash(start)
	}
	return c.handleReadError(c.details.RecordMap.Iterate(key[:], func(_, encoded []byte) bool { return visit(splitRecord(encoded)) }))
}

// splitRecord takes a value of a certified map.
func splitRecord(encoded []byte) (name, value []byte) {
	reader := codec.NewReader(encoded)
	name = reader.ReadBytes(len(encoded))
	return name, encoded[reader.Offset():]
}

// handleReadError refuses the chain, unless the page is only too old or the error says nothing about the disk.
func (c *chainVersion) handleReadError(err error) error {
	state, id := c.state, c.ID()
	switch {
	case err == nil || storage.IsTransient(err):
		return err
	case errors.Is(err, storage.ErrNotFound) && state.store.Pages.HasCollectedAbove(c.certificate.Header.Height):
		return fmt.Errorf("%w: chain %d: %w", engine.ErrVersionExpired, id, err)
	}
	state.config.Loop.Post(func() { state.refuseChain(id, err) })
	return engine.UnavailableChain{Chain: id, State: engine.StateRefused, Cause: err}.BuildError()
}

// checkpoint implements engine.Checkpoint.
type checkpoint struct {
	chain    *chainVersion
	saver    *saver
	position partition.CheckpointPosition
	leaf     manifest.Leaf
	proof    manifest.Proof
}

func (c *checkpoint) Height() protocol.BlockHeight { return c.position.Height }

// Prove returns the preimage of the manifest's leaf as the block. It reads the store only for a checkpoint with a record.
func (c *checkpoint) Prove() (block, manifestProof []byte, err error) {
	certified := c.chain.draft.NewCheckpoint(c.chain.ComputeStateHash(), v4.UnfinishedRef{})
	if certified.ComputeLeaf() != c.leaf.Hash {
		if certified, err = decodeSaved(c.saver, c.leaf, false, pieces.DecodeCheckpoint); err != nil {
			return nil, nil, err
		}
	}
	return certified.AppendLeafPreimage(nil), c.proof, nil
}

// reader implements engine.ChainReader.
type reader struct {
	state  *chainState
	saver  *saver
	survey inboxSurvey
}

// loadVersion needs the loop or the mutex. Its result is nil unless the error is nil or wraps engine.ErrUnknownChain.
func (r *reader) loadVersion(id protocol.ChainID, needsProof bool) (*chainVersion, error) {
	state := r.state
	if !state.certificate.Header.HasVersion(protocol.Version4) {
		return nil, engine.UnavailableChain{Chain: id, State: engine.StateRestoring, Cause: errUncertified}.BuildError()
	}
	row, details, err := state.readChain(id)
	if err != nil && !errors.Is(err, engine.ErrUnknownChain) {
		return nil, err
	}
	version := &chainVersion{
		accountVersion:   newAccountVersion(state, &row, details),
		certificate:      state.certificate,
		undeliveredCount: state.partition.Streams().CountUnfinished(id),
	}
	if hash, found := state.partition.Manifest().Get(id); found {
		leaf := manifest.Leaf{Chain: id, Hash: hash}
		version.checkpoint = checkpoint{chain: version, saver: r.saver, position: state.locateCheckpoint(&row), leaf: leaf}
		if needsProof {
			version.checkpoint.proof = state.partition.Manifest().ProveChain(id)
		}
	}
	return version, err
}

func (c *chainVersion) buildView() engine.ChainView {
	view := engine.ChainView{Certificate: c.certificate, Chain: c}
	if !c.checkpoint.leaf.Hash.IsZero() {
		view.Checkpoint = &c.checkpoint
	}
	return view
}

// ReadChain implements engine.ChainReader.
func (r *reader) ReadChain(id protocol.ChainID) (engine.Chain, error) {
	version, err := r.loadVersion(id, false)
	if err != nil {
		return nil, err
	}
	return version, nil
}

// ReadCheckpoint implements engine.ChainReader.
func (r *reader) ReadCheckpoint(id protocol.ChainID) (engine.CheckpointLoader, error) {
	version, err := r.loadVersion(id, false)
	if err != nil {
		return nil, err
	}
	if version.checkpoint.leaf.Hash.IsZero() {
		return nil, newUnknownChainError(id)
	}
	return version.checkpoint.loadSummary, nil
}

// loadSummary needs no read of the store for a checkpoint since the latest savepoint.
func (c *checkpoint) loadSummary() (engine.CheckpointSummary, error) {
	snapshot, err := decodeSaved(c.saver, c.leaf, true, pieces.DecodeEntry)
	if err != nil {
		return engine.CheckpointSummary{}, err
	}
	entry := protocol.ManifestEntry{
		BlockHash: snapshot.BlockHash, Height: snapshot.Height, BatchHeight: snapshot.BatchHeight,
		SnapshotBytes: uint64(len(codec.Encode(snapshot))), UnfinishedMessages: uint64(len(snapshot.Unfinished)),
	}
	if snapshot.Extension != nil {
		entry.SnapshotBytes += snapshot.Extension.Records.Bytes
	}
	heights := map[protocol.BlockHeight]bool{}
	for index := range snapshot.Unfinished {
		heights[snapshot.Unfinished[index].BlockHeight] = true
	}
	return engine.CheckpointSummary{ManifestEntry: entry, UnfinishedBlocks: len(heights)}, nil
}

// PeekChain implements engine.ChainReader.
func (r *reader) PeekChain(id protocol.ChainID, needsProof bool) (engine.ChainView, bool) {
	r.state.mutex.RLock()
	defer r.state.mutex.RUnlock()
	version, err := r.loadVersion(id, needsProof)
	if err != nil {
		return engine.ChainView{}, false
	}
	return version.buildView(), true
}

// PeekAccounts implements engine.AccountPeeker. It adds up each chain's holds once, after it has released the mutex.
func (r *reader) PeekAccounts(ids []protocol.ChainID, heads []engine.AccountHead) *protocol.Certificate {
	rows, details := make([]v4.Row, len(ids)), make([]*account.Details, len(ids))
	r.state.mutex.RLock()
	for index, id := range ids {
		rows[index], details[index], heads[index].Err = r.state.readChain(id)
	}
	certificate := r.state.certificate
	r.state.mutex.RUnlock()
	indexesWithHolds := map[protocol.ChainID]int{}
	for index, id := range ids {
		row, head := &rows[index], &heads[index]
		if firstIndex, isRepeated := indexesWithHolds[id]; isRepeated {
			*head = heads[firstIndex]
		} else if head.Err == nil {
			head.State = details[index].DescribeState(&row.State, certificate.Header.Timestamp)
			head.Height, head.BatchHeight = row.Height, row.BatchHeight
			if len(details[index].Holds) > 0 {
				indexesWithHolds[id] = index
			}
		}
	}
	return certificate
}

// chainHandles implements engine.ChainHandles. Every row is in memory, so a handle is already the version.
type chainHandles []chainHandle

type chainHandle struct {
	version *chainVersion
	err     error
}

// TakeChainHandles implements engine.ChainReader.
func (r *reader) TakeChainHandles(ids []protocol.ChainID, needsProofs bool) engine.ChainHandles {
	handles := make(chainHandles, len(ids))
	for index, id := range ids {
		handles[index].version, handles[index].err = r.loadVersion(id, needsProofs)
	}
	return handles
}

func (h chainHandles) Load(index int) (engine.ChainView, error) {
	if h[index].version == nil {
		return engine.ChainView{}, h[index].err
	}
	return h[index].version.buildView(), h[index].err
}

// ListChains implements engine.ChainReader.
func (r *reader) ListChains(from protocol.ChainID, limit int) (ids []protocol.ChainID, err error) {
	if r.state.failure != nil || r.state.partition == nil {
		return nil, r.state.checkRunning(from)
	}
	for id := range r.state.partition.IterateChains(from) {
		if len(ids) >= limit {
			break
		}
		ids = append(ids, id)
	}
	return ids, nil
}

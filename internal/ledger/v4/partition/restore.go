package partition

import (
	"fmt"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/idempotency"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// maxOutlineBytes bounds the outline of an outcome log.
const maxOutlineBytes = 16 << 20

// AppendSavepointRecord appends what a savepoint holds beside chains, outcome segments and pages: the partition's state,
// the frontiers of the streams, and the outline of the outcome log. It has no message. The header authenticates all of it.
func (p *Partition) AppendSavepointRecord(buffer []byte) []byte {
	buffer = codec.AppendBytes(p.state.AppendTo(buffer), p.streams.AppendSnapshot(nil))
	return codec.AppendBytes(buffer, p.outcomes.AppendOutline(nil))
}

// Restorer opens a partition from a savepoint, the pivot, in these steps:
//
//  1. AddSnapshot for each verified chain, Outcomes().AddPiece for each piece, and optionally LoadKeys. Those calls may overlap.
//  2. SetChains.
//  3. ReplayBatch for each batch from the pivot's ReplayFrom up to the pivot.
//  4. Finish.
type Restorer struct {
	partition *Partition
	outcomes  *outcomes.Loader
	openKeys  func() (*idempotency.Table, error)
	// mutex guards partition and streams during step 1.
	mutex   sync.Mutex
	streams *stream.Rebuilder
	// roots holds the chains whose extension has only records, until SetChains knows their slots.
	roots []chainRoot

	// nextHeight is that of the next batch of the tail, and lastHash the hash of the one before it, once there is one.
	nextHeight protocol.BatchHeight
	lastHash   v4.Hash
	replayer   blockReplayer
	scratch    replayScratch
}

type chainRoot struct {
	chain protocol.ChainID
	root  merkle.Ref
}

type replayScratch struct {
	chains   []protocol.ChainID
	slots    []rows.Slot
	messages []v4.Message
	// replayed holds the indexes of the blocks that were replayed, and stateHashes their results.
	replayed    []int
	stateHashes []v4.Hash
}

// NewRestorer verifies the result of AppendSavepointRecord against a certified pivot, and reads the pages of the inbox
// and of the partition's refunds. The error wraps ErrInvalidSnapshot, or is that of a page.
func NewRestorer(config Config, pivot *protocol.Header, record []byte) (*Restorer, error) {
	p := &Partition{config: config, header: *pivot, chains: newChainSet(config.Pages)}
	p.schedule = checkpointSchedule{interval: config.Network.CheckpointInterval, older: getPosition(pivot), newer: getPosition(pivot)}
	r := &Restorer{partition: p, nextHeight: pivot.ReplayFrom}
	if err := r.openRecord(record); err != nil {
		return nil, fmt.Errorf("restore batch %d of partition %d: %w", pivot.Height, config.Partition, err)
	}
	return r, nil
}

// SavepointRecord is a verified result of AppendSavepointRecord.
type SavepointRecord struct {
	// State names the pages that NewRestorer reads.
	State     v4.PartitionState
	Outcomes  *outcomes.Loader
	frontiers []byte
}

// VerifySavepointRecord checks all of record against a certified pivot, and reads no page. The error wraps ErrInvalidSnapshot.
func VerifySavepointRecord(network *protocol.Network, pivot *protocol.Header, record []byte) (verified SavepointRecord, err error) {
	reader := codec.NewReader(record)
	verified.State.Decode(reader)
	verified.frontiers = reader.ReadBytes(stream.MaxSnapshotBytes)
	outline := reader.ReadBytes(maxOutlineBytes)
	if hash := verified.State.ComputeHash(); hash != pivot.StateHash {
		reader.Failf("the partition's state has hash %s, expected %s", hash, pivot.StateHash)
	}
	err = reader.Finish()
	if err == nil {
		_, err = stream.NewRebuilder(&network.Parameters, pivot, verified.frontiers, merkle.Ref{}, nil)
	}
	if err == nil {
		verified.Outcomes, err = outcomes.NewLoader(verified.State.Outcomes, outline)
	}
	if err != nil {
		return SavepointRecord{}, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	return verified, nil
}

func (r *Restorer) openRecord(record []byte) error {
	p, parameters := r.partition, &r.partition.config.Network.Parameters
	verified, err := VerifySavepointRecord(p.config.Network, &p.header, record)
	if err != nil {
		return err
	}
	p.state, r.outcomes = verified.State, verified.Outcomes
	r.outcomes.DeferOldSegments(p.header.Timestamp, parameters.OperationTTL)
	r.streams, err = stream.NewRebuilder(parameters, &p.header, verified.frontiers, p.state.Refunds, p.config.Pages.OpenRefundPages())
	if err != nil {
		return err
	}
	if p.inbox, err = inbox.Open(parameters, p.state.Inbox, p.config.Pages.OpenInboxPages()); err != nil {
		return err
	}
	r.openKeys = sync.OnceValues(func() (*idempotency.Table, error) {
		return idempotency.Open(verified.State.Keys, p.config.Pages.OpenKeyPages())
	})
	return nil
}

// State returns the verified state of the partition at the pivot.
func (r *Restorer) State() v4.PartitionState { return r.partition.state }

// Outcomes returns the loader of the outcome log.
func (r *Restorer) Outcomes() *outcomes.Loader { return r.outcomes }

// LoadKeys reads and indexes the pages of the idempotency keys, which can take seconds. SetChains waits for it or
// does that itself, and returns its error.
func (r *Restorer) LoadKeys() { _, _ = r.openKeys() }

// AddSnapshot takes the extension and the unfinished record of a chain that matches the pivot's manifest. It retains neither.
func (r *Restorer) AddSnapshot(snapshot *v4.Snapshot) {
	if snapshot.Extension == nil && len(snapshot.Unfinished) == 0 {
		return
	}
	p := r.partition
	var details *account.Details
	if snapshot.Extension != nil && !hasOnlyRecords(*snapshot.Extension) {
		details = account.NewDetails(snapshot.Extension, p.config.Pages.OpenRecordPages(snapshot.Chain))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if details != nil {
		p.chains.setDetails(snapshot.Chain, details)
	} else if snapshot.Extension != nil {
		r.roots = append(r.roots, chainRoot{snapshot.Chain, snapshot.Extension.Records})
	}
	if len(snapshot.Unfinished) > 0 {
		r.streams.AddMessages(snapshot.Unfinished)
		p.schedule.recordCheckpoint(snapshot.Chain, getPosition(&p.header), uint64(len(snapshot.Unfinished)))
	}
}

// SetChains takes the pivot's manifest and a table with the row of each of its chains. The rows of the chains in
// unavailable, which maps each to its cause, need only their IDs. The error wraps ErrInvalidSnapshot, or is that of a page.
func (r *Restorer) SetChains(tree *manifest.Tree, table *rows.Table, unavailable map[protocol.ChainID]error) error {
	p := r.partition
	if root := tree.Root(); root != p.header.ManifestRoot || uint64(table.Len()) != root.Count {
		return fmt.Errorf("%w: the manifest is %v and the table has %d rows, expected %v", ErrInvalidSnapshot, root, table.Len(), p.header.ManifestRoot)
	}
	var err error
	if p.keys, err = r.openKeys(); err != nil {
		return err
	}
	p.manifest, p.chains.table = tree, table
	for _, added := range r.roots {
		p.chains.setRecordsRoot(added.chain, added.root)
	}
	r.roots = nil
	for chain, cause := range unavailable {
		p.chains.disableChain(chain, cause)
	}
	return nil
}

// NextHeight returns the height of the batch that ReplayBatch expects. The tail is complete once that exceeds the pivot's.
func (r *Restorer) NextHeight() protocol.BatchHeight { return r.nextHeight }

// ReplayBatch executes the blocks of the next batch of the tail that no checkpoint covers, and does not retain it.
// A chain that disagrees with its block becomes unavailable (P2). After an error, r is unusable.
func (r *Restorer) ReplayBatch(proposal Proposal) error {
	p, header := r.partition, proposal.Header
	if header.Height != r.nextHeight || header.Height > p.header.Height || !r.lastHash.IsZero() && header.Parent != r.lastHash {
		return newBatchError("batch %d of the tail does not follow batch %d, or exceeds the pivot %d", header.Height, r.nextHeight-1, p.header.Height)
	}
	if err := r.replayer.startBatch(p.config.Network, &p.chains, &proposal); err != nil {
		return newBatchError("%w", err)
	}
	body, s := &proposal.Batch.Body, &r.scratch
	s.chains = appendChains(s.chains[:0], body)
	s.slots = p.chains.table.FindSlots(s.slots[:0], s.chains)
	if r.streams.NeedsAny(body.Outgoing) {
		s.messages = body.AppendOutgoing(s.messages[:0], &p.config.Network.Parameters)
		r.streams.AddMessages(s.messages)
	}
	p.schedule.recordCoverage(getPosition(header), body)
	r.replayBlocks(body)
	r.nextHeight, r.lastHash = header.Height+1, header.ComputeHash()
	return nil
}

func (r *Restorer) replayBlocks(body *v4.Body) {
	chains, s := &r.partition.chains, &r.scratch
	stateHashes := multihash.NewQueue(s.stateHashes[:0])
	s.replayed = s.replayed[:0]
	var draft account.Draft
	for index := range body.Blocks {
		block, slot := &body.Blocks[index], s.slots[index]
		isCovered := slot != rows.NoSlot && chains.table.GetRow(slot).BatchHeight >= r.replayer.height
		if isCovered || block.IsUnopened() {
			continue
		}
		err := chains.checkAvailable(block.Chain)
		if err == nil {
			chains.loadDraft(&draft, block.Chain, slot)
			err = r.replayer.replayBlock(&draft, index)
		}
		if err != nil {
			chains.missBlock(block.Chain, r.replayer.batch.BlockHashes[index], err)
			continue
		}
		chains.storeDraft(&draft, slot)
		stateHashes.AddMessage(draft.AppendHashPreimage(stateHashes.StartMessage(), draft.Chain))
		s.replayed = append(s.replayed, index)
	}
	s.stateHashes = stateHashes.Finish()
	for rank, index := range s.replayed {
		if err := checkStateHash(&body.Blocks[index], s.stateHashes[rank]); err != nil {
			chains.disableChain(body.Blocks[index].Chain, err)
		}
	}
}

// canConfirmRecords reports that every stream matches its accumulator, which is the only proof that an unfinished record is
// complete. A gap does not show whose messages it lacks, and a checkpoint without one of them would drop its last copy.
func (p *Partition) canConfirmRecords() bool { return !p.streams.HasGap() }

// Finish returns the partition at the pivot. It has compared each rebuilt stream with its certified
// accumulator, and Streams().ListGaps reports every message that it lacks (F1). r is unusable afterwards.
func (r *Restorer) Finish() (*Partition, error) {
	p := r.partition
	if p.manifest == nil || r.nextHeight != p.header.Height+1 {
		return nil, fmt.Errorf("restore of partition %d lacks its chains, or batches %d to %d", p.config.Partition, r.nextHeight, p.header.Height)
	}
	if !r.lastHash.IsZero() && r.lastHash != p.header.ComputeHash() {
		return nil, newBatchError("the tail of partition %d does not end with the pivot", p.config.Partition)
	}
	var err error
	if p.outcomes, err = r.outcomes.Finish(); err != nil {
		return nil, err
	}
	p.streams = r.streams.Finish()
	p.congestion = newCongestion(p.inbox.ListCongested(), p.state.Publishers, p.streams.States())
	return p, nil
}

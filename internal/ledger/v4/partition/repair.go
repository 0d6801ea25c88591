package partition

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Repair brings one chain from a checkpoint to the partition's height. It shares
// nothing with a Partition until FinishRepair, so it can run on any goroutine.
type Repair struct {
	config Config
	row    v4.Row
	// details is nil if the row's ExtensionHash is zero.
	details *account.Details
	// messages holds the unfinished record and what the replayed blocks have sent.
	messages []v4.Message
	// ackedLengths has the latest ack of each partition in the replayed batches.
	ackedLengths []uint64
	checkpoint   repairedCheckpoint
	replayer     blockReplayer
	outgoing     []v4.Message
}

// repairedCheckpoint is the latest checkpoint that a Repair has passed. leaf is zero if the chain has none.
type repairedCheckpoint struct {
	leaf     v4.Hash
	snapshot v4.Snapshot
	records  merkle.Map
	// hasRecord reports that snapshot.Unfinished is the certified record.
	hasRecord bool
}

// NewRepair starts from a snapshot that the caller has verified against a certified manifest. It retains the
// snapshot's messages. A chain that no manifest has yet starts from a snapshot with only its ID.
func NewRepair(config Config, snapshot *v4.Snapshot) *Repair {
	r := &Repair{config: config, row: snapshot.Row, ackedLengths: make([]uint64, config.Network.PartitionCount)}
	if snapshot.Row == (v4.Row{Chain: snapshot.Chain}) {
		r.row = account.NewAbsentRow(snapshot.Chain)
		return r
	}
	if snapshot.Extension != nil {
		r.details = account.NewDetails(snapshot.Extension, r.OpenRecordPages(snapshot.Chain))
	}
	r.setCheckpoint(v4.ComputeUnfinishedRef(snapshot.Unfinished), snapshot.Unfinished)
	return r
}

// setCheckpoint makes r.row the latest checkpoint. record may differ from the certified unfinished.
func (r *Repair) setCheckpoint(unfinished v4.UnfinishedRef, record []v4.Message) {
	r.checkpoint = repairedCheckpoint{
		leaf:      new(r.row.NewCheckpoint(r.row.ComputeHash(r.row.Chain), unfinished)).ComputeLeaf(),
		snapshot:  v4.Snapshot{Row: r.row, Unfinished: record},
		hasRecord: v4.ComputeUnfinishedRef(record) == unfinished,
	}
	if !r.row.ExtensionHash.IsZero() {
		r.checkpoint.snapshot.Extension, r.checkpoint.records = &r.details.Extension, r.details.RecordMap
	}
	if r.checkpoint.hasRecord {
		r.messages = slices.Clip(record) // Every other message has had its ack.
	}
}

// GetDetails implements account.Source.
func (r *Repair) GetDetails(protocol.ChainID) *account.Details { return r.details }

// GetRecordsRoot implements account.Source, which never calls it.
func (*Repair) GetRecordsRoot(protocol.ChainID) merkle.Ref { return merkle.Ref{} }

// OpenRecordPages implements account.Source.
func (r *Repair) OpenRecordPages(chain protocol.ChainID) merkle.PageSource {
	return r.config.Pages.OpenRecordPages(chain)
}

// ReplayBatch executes the chain's block in a certified batch, if it has one. The caller passes batches in ascending
// order, and may omit those without such a block. After an error, r is unusable.
func (r *Repair) ReplayBatch(proposal Proposal) error {
	for index := range proposal.Batch.Acks {
		r.ackedLengths[proposal.Batch.Acks[index].Partition] = proposal.Batch.Acks[index].Length
	}
	index, found := proposal.Batch.FindBlock(r.row.Chain)
	if !found || proposal.Header.Height <= r.row.BatchHeight || proposal.Batch.Blocks[index].IsUnopened() {
		return nil
	}
	if err := r.replayer.startBatch(r.config.Network, r, &proposal); err != nil {
		return newBatchError("%w", err)
	}
	draft := account.Draft{Row: r.row}
	if err := r.replayer.replayBlock(&draft, index); err != nil {
		return fmt.Errorf("repair chain %d: %w", r.row.Chain, err)
	}
	block := &proposal.Batch.Blocks[index]
	if err := checkStateHash(block, draft.ComputeHash(draft.Chain)); err != nil {
		return err
	}
	r.row = draft.Row
	if details := draft.GetChangedDetails(); details != nil {
		r.details = details
	}
	sentCount := r.addMessages(&proposal.Batch.Body)
	switch block.Checkpoint {
	case v4.CheckpointFlag:
		record := r.selectRecord(uint64(sentCount))
		r.setCheckpoint(v4.ComputeUnfinishedRef(record), record)
	case v4.CheckpointWithRecord:
		r.setCheckpoint(block.Unfinished, r.selectRecord(block.Unfinished.Count))
	case v4.NoCheckpoint:
	}
	return nil
}

// addMessages copies what the chain's block in body sends, and returns the number of those messages.
func (r *Repair) addMessages(body *v4.Body) int {
	start := len(r.messages)
	r.outgoing = body.AppendOutgoing(r.outgoing[:0], &r.config.Network.Parameters)
	for _, message := range r.outgoing {
		if message.Sender == r.row.Chain {
			message.Data = slices.Clone(message.Data)
			r.messages = append(r.messages, message)
		}
	}
	return len(r.messages) - start
}

// selectRecord returns, in the order of a record, the latest count messages without a known ack.
// They may not be the certified record if the caller has omitted a batch with an ack.
func (r *Repair) selectRecord(count uint64) []v4.Message {
	getDestination := func(message *v4.Message) protocol.PartitionID { return r.config.Network.PartitionOf(message.Recipient) }
	record := slices.DeleteFunc(slices.Clone(r.messages), func(message v4.Message) bool {
		return uint64(message.Sequence) <= r.ackedLengths[getDestination(&message)]
	})
	slices.SortStableFunc(record, func(a, b v4.Message) int { return cmp.Compare(a.BlockHeight, b.BlockHeight) })
	record = record[len(record)-int(min(count, uint64(len(record)))):]
	slices.SortFunc(record, func(a, b v4.Message) int {
		return cmp.Or(cmp.Compare(getDestination(&a), getDestination(&b)), cmp.Compare(a.Sequence, b.Sequence))
	})
	return record
}

// SaveRepaired passes the latest checkpoint of r to saver, if it is the one in the manifest and r has its
// unfinished record. It reports whether it has. The chain need not be unavailable.
func (p *Partition) SaveRepaired(r *Repair, saver Saver) bool {
	leaf, found := p.manifest.Get(r.row.Chain)
	if !found || leaf != r.checkpoint.leaf || !r.checkpoint.hasRecord {
		return false
	}
	saver.SaveChain(&r.checkpoint.snapshot, leaf, r.checkpoint.records)
	return true
}

// FinishRepair makes the chain of r available again, and fills the gaps that it has left in the streams.
// It fails without a change unless r has reached the chain's latest block.
func (p *Partition) FinishRepair(r *Repair) error {
	chain := r.row.Chain
	if !p.isLatestVersion(r) {
		return fmt.Errorf("repair of chain %d ends with block %d of batch %d, which is not its latest", chain, r.row.Height, r.row.BatchHeight)
	}
	if r.row != account.NewAbsentRow(chain) {
		slot, _ := p.chains.table.Find(chain)
		p.chains.storeDraft(&account.Draft{Row: r.row}, slot)
		p.chains.storeDetails(&r.row, r.details)
	}
	delete(p.chains.unavailable, chain)
	delete(p.chains.missedBlocks, chain)
	p.streams.RestoreMessages(r.messages)
	return nil
}

// isLatestVersion compares r with the manifest, and with whichever record of a later block p has.
func (p *Partition) isLatestVersion(r *Repair) bool {
	chain := r.row.Chain
	if leaf, _ := p.manifest.Get(chain); leaf != r.checkpoint.leaf {
		return false
	}
	if missed, found := p.chains.missedBlocks[chain]; found {
		return r.row.BlockHash == missed
	}
	if _, isUncovered := p.schedule.uncovered.findChain(chain); isUncovered {
		slot, _ := p.chains.table.Find(chain)
		return r.row.BlockHash == p.chains.table.GetRow(slot).BlockHash
	}
	return r.row.Height == r.checkpoint.snapshot.Height
}

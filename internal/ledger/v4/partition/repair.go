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
	// unfinished commits to the record of the latest checkpoint.
	unfinished v4.UnfinishedRef
	replayer   blockReplayer
	outgoing   []v4.Message
}

// NewRepair starts from a snapshot that the caller has verified against a certified manifest. It retains the
// snapshot's messages. A chain that no manifest has yet starts from a snapshot with only its ID.
func NewRepair(config Config, snapshot *v4.Snapshot) *Repair {
	r := &Repair{config: config, row: snapshot.Row, messages: slices.Clip(snapshot.Unfinished)}
	r.unfinished = v4.ComputeUnfinishedRef(snapshot.Unfinished)
	if snapshot.Kind == protocol.ChainPlaceholder {
		r.row = account.NewAbsentRow(snapshot.Chain)
	}
	if snapshot.Extension != nil {
		r.details = account.NewDetails(snapshot.Extension, r.OpenRecordPages(snapshot.Chain))
	}
	return r
}

// GetDetails implements account.Source.
func (r *Repair) GetDetails(protocol.ChainID) *account.Details { return r.details }

// OpenRecordPages implements account.Source.
func (r *Repair) OpenRecordPages(chain protocol.ChainID) merkle.PageSource {
	return r.config.Pages.OpenRecordPages(chain)
}

// ReplayBatch executes the chain's block in a certified batch, if it has one. The caller passes batches in ascending
// order, and may omit those without such a block. After an error, r is unusable.
func (r *Repair) ReplayBatch(proposal Proposal) error {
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
	sent := r.addMessages(&proposal.Batch.Body)
	if r.unfinished = block.Unfinished; block.Checkpoint == v4.CheckpointFlag {
		r.unfinished = v4.ComputeUnfinishedRef(sent)
	}
	return nil
}

// addMessages copies what the chain's block in body sends, and returns that in the order of a record.
func (r *Repair) addMessages(body *v4.Body) []v4.Message {
	parameters, start := &r.config.Network.Parameters, len(r.messages)
	r.outgoing = body.AppendOutgoing(r.outgoing[:0], parameters)
	for _, message := range r.outgoing {
		if message.Sender == r.row.Chain {
			message.Data = slices.Clone(message.Data)
			r.messages = append(r.messages, message)
		}
	}
	slices.SortStableFunc(r.messages[start:], func(a, b v4.Message) int {
		return cmp.Compare(parameters.PartitionOf(a.Recipient), parameters.PartitionOf(b.Recipient))
	})
	return r.messages[start:]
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
	delete(p.chains.refusedAtRestore, chain)
	p.streams.RestoreMessages(r.messages)
	return nil
}

// isLatestVersion compares r with whichever record of the chain's latest block p has.
func (p *Partition) isLatestVersion(r *Repair) bool {
	chain := r.row.Chain
	if missed, found := p.chains.missedBlocks[chain]; found {
		return r.row.BlockHash == missed
	}
	if _, isUncovered := p.schedule.uncovered.findChain(chain); isUncovered {
		slot, _ := p.chains.table.Find(chain)
		return r.row.BlockHash == p.chains.table.GetRow(slot).BlockHash
	}
	leaf, found := p.manifest.Get(chain)
	if !found {
		return r.row == account.NewAbsentRow(chain)
	}
	return new(r.row.NewCheckpoint(r.row.ComputeHash(chain), r.unfinished)).ComputeLeaf() == leaf
}

package partition

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Proposal is a batch to execute.
type Proposal struct {
	Header *protocol.Header
	Batch  *v4.Batch
	// Epoch is the record of the epoch that certifies the batch.
	Epoch *protocol.EpochRecord
	// IsCertified skips the payments root, on which no state depends, and the checks that need the keys or the recovery delay of Epoch.
	IsCertified bool
}

// Execute executes the next batch into e, and compares every block and every root. The block of an
// unavailable chain is taken on trust; see ListExcluded. An error that does not wrap ErrInvalidBatch
// means that a local page of the inbox is unreadable, and says nothing about the batch.
func (p *Partition) Execute(e *Execution, proposal Proposal) error {
	if err := e.executeProposal(p, &proposal); err != nil {
		e.isComplete = false
		return fmt.Errorf("execute batch %d of partition %d: %w", proposal.Header.Height, p.config.Partition, err)
	}
	return nil
}

func (e *Execution) executeProposal(p *Partition, proposal *Proposal) error {
	if err := proposal.Batch.CheckHeader(proposal.Header); err != nil {
		return newBatchError("%w", err)
	}
	e.Batch, e.isBuilding = proposal.Batch, false
	if err := e.startBatch(p, proposal.Header, proposal.Epoch, proposal.Batch.Acks); err != nil {
		return err
	}
	e.verifier.isCertified = proposal.IsCertified
	if err := e.executeBody(); err != nil {
		return err
	}
	if !proposal.IsCertified {
		e.computePaymentsRoot()
	}
	if field := e.findDifference(proposal.Header); field != "" {
		return newBatchError("the header's %s differs from that of the execution", field)
	}
	return nil
}

// startBatch resets e to the batch of header, and applies its acks.
func (e *Execution) startBatch(p *Partition, header *protocol.Header, epoch *protocol.EpochRecord, acks []v4.Ack) error {
	e.partition, e.isComplete = p, false
	if header.Partition != p.config.Partition || header.Height != p.header.Height+1 || header.Timestamp < p.header.Timestamp {
		return newBatchError("batch %d of partition %d at %s does not follow batch %d at %s",
			header.Height, header.Partition, header.Timestamp.Time(), p.header.Height, p.header.Timestamp.Time())
	}
	if epoch.Epoch != header.Epoch || epoch.ProtocolVersion != protocol.Version4 {
		return newBatchError("header has epoch %d, but the record is of epoch %d and protocol version %d",
			header.Epoch, epoch.Epoch, epoch.ProtocolVersion)
	}
	if header.Generation < p.header.Generation || protocol.Timestamp(header.Generation) > header.Timestamp {
		return newBatchError("header has the generation of %s, expected one from %s to its timestamp", header.Generation, p.header.Generation)
	}
	network := p.config.Network
	e.header, e.state = *header, p.state
	e.header.ProtocolVersion = epoch.ProtocolVersion
	e.Authorizations, e.Failures = e.Authorizations[:0], nil
	e.streams.Reset(p.streams)
	e.inbox.Reset(p.inbox, header.Timestamp)
	e.outcomes.Start(p.outcomes, v4.SegmentHeader{Height: header.Height, Timestamp: header.Timestamp},
		v4.ComputeCoveredFrom(&network.Parameters, header.Timestamp))
	e.keys.Start(p.keys, header.Height, header.Timestamp)
	e.verifier.context = account.Context{Network: network, Epoch: epoch, Timestamp: header.Timestamp, Source: &p.chains, Keys: &e.keyChecker}
	e.verifier.isCertified = false
	if err := e.applyAcks(acks); err != nil {
		return err
	}
	e.backpressure.reset(&network.Parameters, e.state.Peers, &e.streams)
	return nil
}

func (e *Execution) applyAcks(acks []v4.Ack) error {
	if len(acks) > 0 {
		e.state.Peers = slices.Clone(e.state.Peers)
	}
	for index := range acks {
		ack := &acks[index]
		peer := &e.state.Peers[ack.Partition]
		if ack.Height <= peer.Height {
			return newBatchError("ack of partition %d has height %d, expected more than %d", ack.Partition, ack.Height, peer.Height)
		}
		if err := e.streams.ApplyAck(ack); err != nil {
			return newBatchError("%w", err)
		}
		*peer = v4.Peer{Height: ack.Height, Congestion: ack.Congestion.Clone()}
	}
	return nil
}

// executeBody runs in passes over the blocks, so that their cache misses overlap and their hashes are computed together.
func (e *Execution) executeBody() error {
	e.loadChains()
	e.computeDigests()
	e.arrivals.partition, e.arrivals.inbox = e.partition, &e.inbox
	if err := e.arrivals.applyArrivals(&e.Batch.Body, &e.streams); err != nil {
		return err
	}
	if err := e.executeBlocks(); err != nil {
		return err
	}
	if err := e.matchStateHashes(); err != nil {
		return err
	}
	if err := e.sendMessages(); err != nil {
		return err
	}
	if e.isBuilding {
		e.Batch.Encode(make([]byte, 0, e.builder.estimateEncodedBytes()))
	}
	return e.computeRoots()
}

// matchField sets *field to expected in a leader's batch, and reports whether they are equal.
func matchField[T comparable](e *Execution, field *T, expected T) bool {
	if e.isBuilding {
		*field = expected
	}
	return *field == expected
}

// loadChains starts to load the row of each block.
func (e *Execution) loadChains() {
	s := &e.scratch
	s.chains = appendChains(s.chains[:0], &e.Batch.Body)
	s.slots = e.partition.chains.table.FindSlots(s.slots[:0], s.chains)
	for blockIndex := 0; !e.isBuilding && blockIndex < len(s.slots); blockIndex++ {
		operations := e.Batch.Blocks[blockIndex].Operations
		for index := range operations {
			e.partition.prefetchOutcome(s.slots[blockIndex], &operations[index].Operation)
		}
	}
}

func appendChains(chains []protocol.ChainID, body *v4.Body) []protocol.ChainID {
	for index := range body.Blocks {
		chains = append(chains, body.Blocks[index].Chain)
	}
	return chains
}

func (e *Execution) computeDigests() {
	digests := multihash.NewQueue(e.scratch.digests[:0])
	for blockIndex := range e.Batch.Blocks {
		operations := e.Batch.Blocks[blockIndex].Operations
		for index := range operations {
			digests.AddMessage(operations[index].Operation.AppendDigestPreimage(digests.StartMessage(), e.partition.config.Network.ID))
		}
	}
	e.scratch.digests = digests.Finish()
}

// startPass forgets the operations of an earlier pass over the blocks of the batch.
func (e *Execution) startPass() {
	e.ids.reset(e.partition.outcomes)
	e.keyChecker.Reset(e.partition.keys, e.header.Timestamp)
}

// executeBlocks executes each available chain, and sets e.changes.
func (e *Execution) executeBlocks() error {
	chains, digests := &e.partition.chains, e.scratch.digests
	e.startPass()
	e.changes = resizeSlice(e.changes, len(e.Batch.Blocks))
	for index := range e.changes {
		const prefetchDistance = 4
		if index+prefetchDistance < len(e.changes) {
			cpucache.PrefetchValue(&e.changes[index+prefetchDistance])
			chains.prefetchRow(e.scratch.slots[index+prefetchDistance])
		}
		block, c := &e.Batch.Blocks[index], &e.changes[index]
		c.slot, c.isExecuted = e.scratch.slots[index], false
		c.isRecordTrusted, c.isRecordUnconfirmed = false, false
		if chains.checkAvailable(block.Chain) == nil {
			chains.loadDraft(&c.draft, block.Chain, c.slot)
			switch err := e.executeBlock(&c.draft, block, digests); {
			case err == nil:
				c.isExecuted = true
			case e.isBuilding || errors.Is(err, ErrInvalidBatch):
				return fmt.Errorf("chain %d: %w", block.Chain, err)
			default:
				e.Failures = append(e.Failures, ChainFailure{block.Chain, err})
			}
		}
		digests = digests[len(block.Operations):]
	}
	return nil
}

func (e *Execution) executeBlock(draft *account.Draft, block *v4.Block, digests []v4.Hash) error {
	if err := checkParent(&draft.Row, block); err != nil {
		return err
	}
	if err := e.verifier.verifyInputs(draft, block, &e.ids); err != nil {
		return err
	}
	var subscriber protocol.ChainID
	var isCongested bool
	if e.backpressure.hasRecipients {
		subscriber, isCongested = e.backpressure.findCongestedSubscriber(draft.GetDetails(&e.partition.chains).Subscribers)
	}
	if !matchField(e, &block.HasCongestedSubscriber, isCongested) || !matchField(e, &block.CongestedSubscriber, subscriber) {
		return newBatchError("congested subscriber is %d (%t), expected %d (%t)",
			block.CongestedSubscriber, block.HasCongestedSubscriber, subscriber, isCongested)
	}
	for index, key := range e.verifier.keys {
		e.Authorizations = append(e.Authorizations, Request{Operation: &block.Operations[index].Operation, Digest: digests[index], Key: key})
	}
	return nil
}

func (e *Execution) matchStateHashes() error {
	queue := multihash.NewQueue(e.scratch.hashes[:0])
	for index := range e.changes {
		if c := &e.changes[index]; c.isExecuted && c.draft.IsOpen() {
			queue.AddMessage(c.draft.AppendHashPreimage(queue.StartMessage(), c.draft.Chain))
		}
	}
	e.scratch.hashes = queue.Finish()
	hashes := e.scratch.hashes
	for index := range e.changes {
		if c, block := &e.changes[index], &e.Batch.Blocks[index]; c.isExecuted && c.draft.IsOpen() {
			if !matchField(e, &block.StateHash, hashes[0]) {
				return checkStateHash(block, hashes[0])
			}
			hashes = hashes[1:]
		}
	}
	return nil
}

// sendMessages appends the messages and outcomes of every block, and derives the unfinished records.
func (e *Execution) sendMessages() error {
	sender, digests := &e.sender, e.scratch.digests
	sender.streams, sender.outcomes = &e.streams, &e.outcomes
	sender.keys = &e.keys
	sender.backpressure, sender.totals = &e.backpressure, messageTotals{}
	e.records, e.unverifiedCount = e.records[:0], 0
	for index := range e.Batch.Blocks {
		block := &e.Batch.Blocks[index]
		messageCount, err := sender.sendBlock(block, digests)
		if err == nil && block.IsCheckpoint() {
			err = e.matchRecord(&e.changes[index], block, messageCount)
		}
		if err != nil {
			return fmt.Errorf("chain %d: %w", block.Chain, err)
		}
		if e.changes[index].isUnverified() {
			e.unverifiedCount++
		}
		digests = digests[len(block.Operations):]
	}
	e.scratch.outgoing = e.streams.AppendOutgoing(e.scratch.outgoing[:0])
	if e.isBuilding {
		e.Batch.Outgoing = e.scratch.outgoing
	}
	if !slices.Equal(e.Batch.Outgoing, e.scratch.outgoing) {
		return newBatchError("outgoing ranges are %v, expected %v", e.Batch.Outgoing, e.scratch.outgoing)
	}
	return nil
}

// matchRecord derives the unfinished record of a checkpoint that has sent ownCount messages. A pending message never prevents it (P4).
func (e *Execution) matchRecord(c *change, block *v4.Block, ownCount int) error {
	c.isRecordUnconfirmed = !e.partition.canConfirmRecords()
	c.recordStart = len(e.records)
	e.records = e.streams.AppendUnfinished(e.records, block.Chain)
	c.recordEnd = len(e.records)
	record := e.records[c.recordStart:]
	c.unfinished = v4.ComputeUnfinishedRef(record)
	form, listed := v4.CheckpointFlag, v4.UnfinishedRef{}
	if len(record) > ownCount {
		form, listed = v4.CheckpointWithRecord, c.unfinished
	}
	switch {
	case matchField(e, &block.Checkpoint, form) && matchField(e, &block.Unfinished, listed):
		return nil
	case !c.isRecordUnconfirmed:
		return newBatchError("checkpoint has form %d and record %v, expected %d and %v", block.Checkpoint, block.Unfinished, form, listed)
	}
	c.isRecordTrusted, c.unfinished = true, block.Unfinished
	if block.Checkpoint == v4.CheckpointFlag {
		isEarlier := func(message v4.Message) bool { return message.BlockHeight != block.Height }
		c.unfinished = v4.ComputeUnfinishedRef(slices.DeleteFunc(record, isEarlier))
	}
	return nil
}

// computeRoots completes e.header, but for the payments root.
func (e *Execution) computeRoots() error {
	p, header, body := e.partition, &e.header, &e.Batch.Body
	inboxRoot, congested, err := e.inbox.Finish()
	if err != nil {
		return err
	}
	streamStates, refundsRoot := e.streams.Finish()
	e.state.Inbox, e.state.Refunds = inboxRoot, refundsRoot
	e.state.Outcomes, e.state.Keys = e.outcomes.Finish(), e.keys.Finish()
	e.state.Publishers = e.backpressure.updatePublishers(p.state.Publishers, body)
	e.congestion = newCongestion(congested, e.state.Publishers, streamStates)

	header.BodyHash, header.BlocksRoot = e.Batch.BodyHash, e.Batch.BlocksRoot
	header.SwitchesEpoch = body.EpochChange != nil
	header.MessagesRoot = v4.ComputeStreamsRoot(streamStates)
	header.ManifestRoot = e.manifest.Compute(p.manifest, e.computeLeaves())
	header.ReplayFrom = p.schedule.computeReplayFrom(header.Height, body)
	header.StateHash, header.CongestionHash = e.state.ComputeHash(), e.congestion.ComputeHash()
	e.isComplete = true
	return nil
}

// computeLeaves returns the manifest leaves of the batch's checkpoints. It reads no chain.
func (e *Execution) computeLeaves() []manifest.Leaf {
	s := &e.scratch
	queue := multihash.NewQueue(s.hashes[:0])
	e.leaves = e.leaves[:0]
	for index := range e.Batch.Blocks {
		if block := &e.Batch.Blocks[index]; block.IsCheckpoint() {
			checkpoint := v4.Checkpoint{
				Chain: block.Chain, Height: block.Height, BatchHeight: e.header.Height,
				BlockHash: e.Batch.BlockHashes[index], StateHash: block.StateHash, Unfinished: e.changes[index].unfinished,
			}
			queue.AddMessage(checkpoint.AppendLeafPreimage(queue.StartMessage()))
			e.leaves = append(e.leaves, manifest.Leaf{Chain: block.Chain})
		}
	}
	s.hashes = queue.Finish()
	for index := range e.leaves {
		e.leaves[index].Hash = s.hashes[index]
	}
	return e.leaves
}

func (e *Execution) computePaymentsRoot() {
	e.Batch.ListPayments(&e.scratch.payments, e.header.Nonce)
	e.header.PaymentsRoot = e.scratch.payments.ComputeRoot()
}

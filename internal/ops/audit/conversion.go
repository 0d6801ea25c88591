package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// This file follows docs/internals/conversion.md. The first header of version 4 then checks the result.

var errUpgradeInProgress = errors.New("the network is changing to protocol version 4, which an audit from state cannot follow: run it again")

// mayConvert reports whether the network has started with an earlier version than 4.
func (a *auditor) mayConvert() bool { return !a.genesis.Committee.HasVersion(protocol.Version4) }

// followAccount applies a block of versions 1 to 3 to the account of chain. It takes the results from the block.
func (p *partition) followAccount(block *protocol.Block, chain *chainModel) {
	row := &chain.row
	row.batchHeight = p.header.Height
	if !p.hasAccounts {
		return
	}
	if block.Chain == protocol.AdminChain && row.account == nil {
		row.account = &accountModel{kind: protocol.ChainAdmin}
	}
	for index := 0; row.account != nil && index < len(block.Consumed); index++ {
		switch message := &block.Consumed[index]; {
		case carriesMoney(message):
		case message.Kind == protocol.MessageSubscribe && !p.header.HasVersion(protocol.Version2): // It has no policies.
			insertChain(&row.account.getExtension().Subscribers, message.Sender)
		default:
			row.account.consumeMessage(&v4.Message{Message: *message})
		}
	}
	for index := range block.Operations {
		operation, result := &block.Operations[index].Operation, block.Operations[index].Result
		if row.account == nil {
			row.account = &accountModel{kind: operation.ChainKind, owner: operation.Owner}
		} else if result == protocol.ResultApplied && operation.Kind != protocol.OperationTransfer {
			row.account.executeOperation(&v4.Executed{Operation: *operation, Result: result}, p.header.Epoch)
		}
		row.account.recordID(operation.ID)
	}
}

// convertModel precedes the partition's first batch of version 4. Every partition must have matched
// its messages of earlier versions up to that batch's timestamp. It changes no other partition.
func (p *partition) convertModel(ctx context.Context) (err error) {
	if !p.hasFullModel {
		return errUpgradeInProgress
	}
	if p.header == nil {
		return errors.New("its first batch has protocol version 4, but genesis does not")
	}
	if !p.header.Converts {
		p.addViolation(CheckLedgerRules, "protocol version 4 follows batch %d of partition %d, which does not convert", p.header.Height, p.id)
	}
	p.closeChannels()
	p.version4, p.convertedHeight = newVersion4Model(p), p.header.Height
	if err := p.deriveGenesisHashes(); err != nil {
		return err
	}
	for id, chain := range p.chains {
		p.convertChain(id, chain)
	}
	p.version4.state, err = p.convertOutcomes(ctx)
	return err
}

// closeChannels checks that no message crosses the conversion.
func (p *partition) closeChannels() {
	for _, destination := range p.partitions {
		for key := range destination.inFlight {
			if p.getPartition(key.sender) == p {
				p.addViolation(CheckOutboxes, "message %d from chain %d to chain %d is in flight at the change to protocol version 4",
					key.sequence, key.sender, key.recipient)
			}
		}
	}
	for id, chain := range p.chains {
		if chain.outboxSize > 0 {
			p.addViolation(CheckOutboxes, "chain %d has %d unacknowledged messages at the change to protocol version 4", id, chain.outboxSize)
		}
		chain.outboxSize, chain.idleChannels = 0, nil
	}
	clear(p.outgoing)
	clear(p.received)
}

// deriveGenesisHashes gives the hash of its genesis block to each chain that has no other block, and neither records nor a past.
func (p *partition) deriveGenesisHashes() error {
	if !p.hasAccounts || p.accounts == nil {
		return nil
	}
	for account, err := range p.accounts.IterateAll() {
		if err != nil {
			return err
		}
		if chain := p.chains[account.ID]; chain != nil && chain.height == 0 && account.RecordBytes == 0 && account.Past == (genesis.Traffic{}) {
			block := protocol.Block{Chain: account.ID, StateHash: computeGenesisStateHash(&account), Checkpoint: &protocol.Checkpoint{}}
			chain.blockHash = block.ComputeHash()
		}
	}
	return nil
}

// computeGenesisStateHash is that of versions 1 to 3.
func computeGenesisStateHash(account *genesis.Account) protocol.Hash {
	// The zeros are the count of subscribers, two operation IDs, a peer, an epoch and five empty maps.
	const tagState, zeroBytes = 0xF9, 1 + 2*16 + 1 + 1 + 5
	preimage := append(codec.AppendUvarint([]byte{tagState}, account.ID), account.Owner[:]...)
	preimage = codec.AppendUvarint(codec.AppendUvarint(preimage, account.Kind), account.Balance)
	return merkle.ComputeHash(append(preimage, make([]byte, zeroBytes)...))
}

// convertChain sets the hashes of chain to those of version 4, or to zero where they are unknown.
func (p *partition) convertChain(id protocol.ChainID, chain *chainModel) {
	row := &chain.row
	chain.stateHash, row.leaf = protocol.Hash{}, protocol.Hash{}
	account := row.account
	if account == nil && p.hasAccounts && chain.height > 0 {
		account = &accountModel{kind: protocol.ChainPlaceholder}
	}
	if account == nil {
		return
	}
	if !account.hasRecords {
		chain.stateHash = account.computeStateHash(id, chain.startBalance+chain.balanceChange, chain.unpaid)
	}
	if account.hasUnknownLeaf = account.hasRecords || chain.blockHash.IsZero(); !account.hasUnknownLeaf {
		checkpoint := v4.Checkpoint{
			Chain: id, Height: chain.height, BatchHeight: row.batchHeight, BlockHash: chain.blockHash, StateHash: chain.stateHash,
		}
		row.leaf = checkpoint.ComputeLeaf()
	}
}

// detectStreams creates the model of version 4 for an audit from state, if the network has been converted.
func (a *auditor) detectStreams(ctx context.Context) error {
	err := a.forEachPartition(func(p *partition) error {
		request := &cairnv1.GetPositionRequest{Partition: uint32(p.id), Options: p.buildReadOptions()}
		request.Options.IncludeProof, request.Options.MinBatchHeight = true, p.hosts[0].status.BatchHeight
		response, err := nodepool.Call(ctx, p.listCandidates(0), nodepool.ReadHedgeDelay,
			func(ctx context.Context, target *node) (*cairnv1.GetPositionResponse, error) {
				return target.Service.GetPosition(ctx, request)
			})
		if err != nil {
			return fmt.Errorf("read the protocol version: %w", err)
		}
		// The replay compares the version with that of the certified batches.
		if certificate, err := codec.Decode[protocol.Certificate](response.Position.GetCertificate()); err == nil && certificate.Header.HasVersion(protocol.Version4) {
			p.version4 = newVersion4Model(p)
		}
		return nil
	})
	if err == nil && slices.ContainsFunc(a.partitions, func(p *partition) bool { return (p.version4 == nil) != (a.partitions[0].version4 == nil) }) {
		return errUpgradeInProgress
	}
	return err
}

// checkChangedHashes reports the answers with two state hashes for one block, unless the conversion separates them. It must follow the replay.
func (p *partition) checkChangedHashes(ctx context.Context) {
	converted, isExact := p.convertedHeight, true
	if converted == 0 && p.version4 != nil && len(p.changedHashes) > 0 {
		converted, isExact = p.findConvertedHeight(ctx)
	}
	isUnverified := false
	for _, pair := range p.changedHashes {
		before, after := pair[0].last.batchHeight, pair[1].first.batchHeight
		if converted == 0 && isExact || before > converted || before >= after || isExact && after <= converted {
			p.reportDifferentStates(pair[0], pair[1])
		} else if !isExact {
			isUnverified = true
		}
	}
	if isUnverified {
		p.addLimitation(CheckEqualHashes, StatusPartial, "a block has two state hashes, and the batches that would show a change to protocol version 4 between them were not available")
	}
}

// findConvertedHeight returns the last batch of version 3, which precedes the replay. If that is not readable, it returns an upper bound.
func (p *partition) findConvertedHeight(ctx context.Context) (height protocol.BatchHeight, isExact bool) {
	low, high := protocol.BatchHeight(0), p.start.height+1
	for low+1 < high {
		var header protocol.Header
		middle := low + (high-low)/2
		_ = p.source.StreamBatches(ctx, p.id, client.StreamOptions{After: middle - 1, Last: middle, PreferArchives: true}, func(batch *protocol.CertifiedBatch) error {
			header = batch.Certificate.Header
			return nil
		})
		if header.HasVersion(protocol.Version4) {
			high = middle
		} else {
			low, isExact = middle, header.Converts
		}
	}
	return low, isExact
}

// reportConversionLimits names the checks of version 4 that need more history than the replay has had.
func (p *partition) reportConversionLimits() {
	if p.version4 == nil || !p.mayConvert() || !p.hasFullModel {
		return
	}
	if !p.hasAccounts && p.closing != nil {
		p.addLimitation(CheckLedgerRules, StatusPartial, "the closing is or continues one from before protocol version 4, which has no owners or subscribers, "+
			"so results, actions and chains' state hashes were not recomputed; save a closing from genesis")
	} else if !p.hasAccounts {
		p.reportMissingAccounts()
	}
	if p.version4.state == nil {
		p.addLimitation(CheckEqualHashes, StatusPartial, "the outcomes from before protocol version 4 were not available, "+
			"so the partitions' state hashes were not recomputed; save a closing from genesis")
	}
}

package audit

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// startFromModel lists the chains that the replay from genesis, or from the loaded closing, must arrive at.
func (a *auditor) startFromModel(ctx context.Context) error {
	for _, p := range a.partitions {
		if len(p.chains) == 0 && len(p.observations) == 0 {
			p.chains = make(map[protocol.ChainID]*chainModel, len(p.genesisChains))
			p.observations = make(map[protocol.ChainID]*observation, len(p.genesisChains))
		}
	}
	if a.closing == nil {
		if err := a.startFromGenesis(); err != nil {
			return err
		}
	}
	return a.forEachPartition(func(p *partition) error { return p.listAllChains(ctx) })
}

func (a *auditor) startFromGenesis() error {
	if a.accounts == nil {
		a.addLimitation(CheckConservation, StatusPartial, "without the genesis accounts file, only the total of the opening balances was checked")
		if !a.mayConvert() {
			a.reportMissingAccounts()
		}
	} else if err := a.loadGenesisState(); err != nil {
		return err
	}
	return a.forEachPartition(func(p *partition) error {
		for _, balance := range p.genesisChains {
			p.getChain(balance.Chain).startBalance = balance.Amount
		}
		return nil
	})
}

func (a *auditor) reportMissingAccounts() {
	a.addLimitation(CheckLedgerRules, StatusPartial, "without the genesis accounts file, results, actions and chains' state hashes were not recomputed")
}

// loadGenesisState gives the model what the accounts define beside their balances.
func (a *auditor) loadGenesisState() (err error) {
	if a.mayConvert() {
		if a.pastChannels, err = genesis.LoadPastChannels(a.accounts); err != nil {
			return err
		}
	}
	for account, err := range a.accounts.IterateAll() {
		if err != nil {
			return err
		}
		a.getPartition(account.ID).addGenesisAccount(&account)
	}
	for _, p := range a.partitions {
		p.hasAccounts = true
	}
	return nil
}

// startFromState builds the model from listings that follow the start cut.
//
// A message that was sent within the start cut, and is not consumed within the end
// cut, is in its outbox all the time between them. So the listed outboxes, the channel
// counters and the batches between the cuts together give every message in flight.
func (a *auditor) startFromState(ctx context.Context) error {
	for _, check := range []Check{CheckExactlyOnce, CheckOrder, CheckOutboxes} {
		a.addLimitation(check, StatusPartial, "batches before the audit were not replayed; checked from state, message counters and new batches")
	}
	if a.mayConvert() {
		if err := a.detectStreams(ctx); err != nil {
			return err
		}
	}
	timestamp := a.findLatestTimestamp()
	err := a.forEachPartition(func(p *partition) error {
		// The nodes may prune these batches before the listing ends.
		p.startFeed(ctx, client.StreamOptions{After: protocol.BatchHeight(p.hosts[0].status.BatchHeight), Follow: true}, tailBatchCount)
		p.start, _ = p.waitForCut(ctx, timestamp)
		p.listedHeight = p.start.height
		if p.version4 != nil {
			p.version4.state = nil
		}
		if err := p.listAllChains(ctx); err != nil || p.version4 != nil {
			return err
		}
		var senders []protocol.ChainID
		for chain := range p.fullListing.iterateChains() {
			if chain.OutboxMessages > 0 {
				senders = append(senders, chain.ID)
			}
		}
		return p.runCalls(len(senders), func(index int) error { return p.listOutbox(ctx, senders[index]) })
	})
	if err != nil {
		return err
	}
	if a.partitions[0].version4 != nil {
		return a.listQueues(ctx)
	}
	return a.checkChannels(ctx)
}

// runCalls calls call for each index below count, within the partition's share of maxConcurrentCalls.
func (p *partition) runCalls(count int, call func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(max(1, maxConcurrentCalls/len(p.partitions)))
	for index := range count {
		group.Go(func() error { return call(index) })
	}
	return group.Wait()
}

// listOutbox adds the messages that sender sent within the start cut to those in flight.
func (p *partition) listOutbox(ctx context.Context, sender protocol.ChainID) error {
	for next := (messageKey{}); ; {
		request := &cairnv1.ListOutboxRequest{
			Chain: uint64(sender), StartRecipient: uint64(next.recipient), StartSequence: uint64(next.sequence), Options: p.buildReadOptions(),
		}
		page, err := nodepool.Call(ctx, p.listCandidates(0), nodepool.WaitHedgeDelay, func(ctx context.Context, target *node) (*cairnv1.ListOutboxResponse, error) {
			return target.Service.ListOutbox(ctx, request)
		})
		if err != nil {
			return fmt.Errorf("list outbox of chain %d: %w", sender, err)
		}
		p.observePosition(page.Position)
		for _, entry := range page.Entries {
			message, err := parseMessage(entry.Message)
			if err != nil {
				return fmt.Errorf("outbox of chain %d: %w", sender, err)
			}
			if timestamp := protocol.Timestamp(entry.TimestampMs); p.start.containsBatch(protocol.BatchHeight(entry.BatchHeight), timestamp) {
				destination := p.getPartition(message.Recipient)
				destination.mutex.Lock()
				destination.inFlight[getMessageKey(message)] = timedMessage{Message: message, timestamp: timestamp}
				destination.mutex.Unlock()
			}
			next.recipient, next.sequence = message.Recipient, message.Sequence+1
		}
		if !page.HasMore {
			return nil
		}
	}
}

// observePosition makes the end cut contain position.
func (p *partition) observePosition(position *cairnv1.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latestTimestamp = max(p.latestTimestamp, protocol.Timestamp(position.GetTimestampMs()))
}

func parseMessage(described *cairnv1.Message) (*protocol.Message, error) {
	message := &protocol.Message{
		Sender: protocol.ChainID(described.GetSender()), Recipient: protocol.ChainID(described.GetRecipient()),
		Sequence: protocol.Sequence(described.GetSequence()), Kind: protocol.MessageKind(described.GetKind()),
		Payer: protocol.ChainID(described.GetPayer()), Leg: uint16(described.GetLeg()), Amount: protocol.Amount(described.GetAmount()),
		FinalRecipient: protocol.ChainID(described.GetFinalRecipient()), HasFinalRecipient: described != nil && described.FinalRecipient != nil,
		Data: described.GetData(),
	}
	return message, message.OperationID.UnmarshalText([]byte(described.GetOperationId()))
}

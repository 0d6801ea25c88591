package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// replayBatches replays up to a cut that follows every answer, and makes the final checks.
func (a *auditor) replayBatches(ctx context.Context) error {
	end := a.findLatestTimestamp()
	ledgerTimestamp := end
	if !a.options.At.IsZero() {
		ledgerTimestamp = protocol.NewTimestamp(a.options.At) - 1
		if ledgerTimestamp > end.Add(cutTimeout/2) {
			return fmt.Errorf("time %s is after the latest batch, at %s", a.options.At.UTC(), end.Time())
		}
		end = max(end, ledgerTimestamp)
		if a.endsInThePast() {
			end = ledgerTimestamp
		}
	}
	if a.closing != nil {
		// The nodes can be idle since the closing.
		end, ledgerTimestamp = max(end, a.closing.timestamp), max(ledgerTimestamp, a.closing.timestamp)
	}
	a.progress.last = end
	err := a.forEachPartition(func(p *partition) error {
		var latest protocol.Timestamp
		p.end, latest = p.waitForCut(ctx, end)
		if (!a.options.At.IsZero() || a.options.SavePath != "") && max(latest, p.latestTimestamp) <= ledgerTimestamp {
			return fmt.Errorf("no batch is certified at or after %s, so the balances at that time can still change", (ledgerTimestamp + 1).Time())
		}
		if a.hasFullModel {
			p.startFeed(ctx, client.StreamOptions{After: p.start.height, Last: p.end.height, PreferArchives: true}, prefetchBatchCount)
			p.compareWithReplay(p.start.height)
		}
		return p.checkClosingIsContinued()
	})
	if err != nil {
		return err
	}
	if err := a.replayUntil(ctx, ledgerTimestamp, true); err != nil {
		return err
	}
	if a.options.SavePath != "" {
		a.encodedClosing = a.encodeClosing(ledgerTimestamp, false)
	}
	ledger := a.captureLedger(ledgerTimestamp)
	if err := a.replayUntil(ctx, end, false); err != nil {
		return err
	}
	final := ledger
	if ledgerTimestamp < end {
		final = a.captureLedger(end)
		a.checkSupply(final)
	}
	a.checkSupply(ledger)
	a.report.Ledger = *ledger
	_ = a.forEachPartition(func(p *partition) error {
		p.checkUncertifiedObservations()
		p.checkPagesAreComplete()
		p.checkChangedHashes(ctx)
		p.reportConversionLimits()
		if !a.endsInThePast() {
			p.checkClientResults()
		}
		p.checkPrematureAcks()
		if p.version4 != nil {
			p.version4.checkManifest()
		}
		if len(p.outageVotes) > 0 && (!a.hasFullModel || a.closing != nil) {
			a.addLimitation(CheckFailStop, StatusPartial, "votes for batches outside the replay were not checked")
		}
		return nil
	})
	if a.closing != nil && len(a.options.HistoryFiles) > 0 {
		a.addLimitation(CheckClientResults, StatusPartial, "payments outside the replayed period were not compared with their blocks")
	}
	if !a.hasFullModel || a.options.CompleteHistory && !a.endsInThePast() {
		a.checkExpectedBalances(final)
	}
	return nil
}

// replayUntil applies the batches up to limit. Partitions advance together, one
// replayWindow at a time, so that only the messages in flight are in memory.
func (a *auditor) replayUntil(ctx context.Context, limit protocol.Timestamp, isClosing bool) error {
	for {
		windowStart := protocol.Timestamp(math.MaxInt64)
		for _, p := range a.partitions {
			batch, err := p.feed.peekBatch(cut{limit, p.end.height})
			if err != nil {
				return fmt.Errorf("partition %d: %w", p.id, err)
			}
			if batch != nil {
				windowStart = min(windowStart, batch.Certificate.Header.Timestamp)
			}
		}
		if windowStart > limit {
			return nil
		}
		windowEnd := min(limit, windowStart.Add(replayWindow))
		// A channel and a stream can give two messages the same key, so the earlier versions go first.
		for _, hasStreams := range []bool{false, true} {
			if err := a.applyWindow(ctx, windowEnd, hasStreams); err != nil {
				return err
			}
		}
		if err := a.recordProgress(windowEnd, isClosing); err != nil {
			return err
		}
	}
}

// applyWindow applies the batches up to limit that have at least protocol version 4 or, without hasStreams, an earlier one.
func (a *auditor) applyWindow(ctx context.Context, limit protocol.Timestamp, hasStreams bool) error {
	if err := a.forEachPartition(func(p *partition) error { return p.applyBatches(ctx, limit, hasStreams) }); err != nil {
		return err
	}
	return a.forEachPartition(func(p *partition) error {
		p.matchMessages()
		if p.version4 != nil {
			p.version4.checkAcks()
		}
		return nil
	})
}

func (p *partition) applyBatches(ctx context.Context, limit protocol.Timestamp, hasStreams bool) error {
	for {
		batch, err := p.feed.peekBatch(cut{limit, p.end.height})
		if batch == nil || batch.Certificate.Header.HasVersion(protocol.Version4) != hasStreams {
			return err
		}
		switch header := &batch.Certificate.Header; {
		case hasStreams && p.version4 == nil:
			err = p.convertModel(ctx)
		case hasStreams || p.version4 == nil:
		case p.hasFullModel:
			err = fmt.Errorf("batch %d has protocol version %d, after version 4", header.Height, header.GetVersion())
		default:
			err = errUpgradeInProgress
		}
		if err != nil {
			return err
		}
		p.applyBatch(batch)
		p.feed.removeBatch()
	}
}

// matchMessages checks that each message consumed in this window is one that was sent.
func (p *partition) matchMessages() {
	for _, origin := range p.partitions {
		for _, sent := range origin.sentMessages[p.id] {
			p.inFlight[getMessageKey(sent.Message)] = sent
		}
	}
	for _, parked := range p.parkedMessages {
		if !p.matchMessage(parked, "parked") {
			p.inFlight[getMessageKey(parked.Message)] = parked.detach()
		}
	}
	for _, consumed := range p.consumedMessages {
		p.matchMessage(consumed, "consumed")
		key := getMessageKey(consumed.Message)
		delete(p.inFlight, key)
		if p.closing != nil && p.inFlight[messageKey{key.channel, key.sequence - 1}].Message != nil {
			p.addViolation(CheckOrder, "chain %d consumed message %d from chain %d before message %d", key.recipient, key.sequence, key.sender, key.sequence-1)
		}
	}
	for _, ack := range p.emittedAcks {
		if p.inFlight[messageKey{channel{ack.Sender, ack.Recipient}, ack.Sequence}].Message != nil {
			p.addViolation(CheckOutboxes, "chain %d acknowledged message %d from chain %d, which it has not consumed", ack.Recipient, ack.Sequence, ack.Sender)
		}
	}
	p.consumedMessages, p.parkedMessages = nil, nil
	p.emittedAcks = p.emittedAcks[:0]
	// A message that stays in flight must not retain its batch.
	for _, origin := range p.partitions {
		for _, sent := range origin.sentMessages[p.id] {
			if key := getMessageKey(sent.Message); p.inFlight[key].Message != nil {
				p.inFlight[key] = sent.detach()
			}
		}
		origin.sentMessages[p.id] = nil
	}
}

// matchMessage compares a message that has arrived with the one in flight, and reports whether there is one.
func (p *partition) matchMessage(arrived timedMessage, verb string) (found bool) {
	key := getMessageKey(arrived.Message)
	sent, found := p.inFlight[key]
	switch {
	case !found && !p.hasFullModel: // It was acknowledged before its outbox was listed.
	case !found || sent.timestamp > arrived.timestamp:
		p.addViolation(CheckExactlyOnce, "chain %d %s message %d from chain %d, which was not in flight", key.recipient, verb, key.sequence, key.sender)
	case !sent.Equal(arrived.Message) || sent.senderHeight != arrived.senderHeight:
		p.addViolation(CheckExactlyOnce, "chain %d %s %+v of block %d, but chain %d sent %+v in block %d",
			key.recipient, verb, *arrived.Message, arrived.senderHeight, key.sender, *sent.Message, sent.senderHeight)
	}
	return found
}

// captureLedger returns the current model. Its balances lack the start balances,
// which may not be known yet.
func (a *auditor) captureLedger(timestamp protocol.Timestamp) *Ledger {
	ledger := &Ledger{Time: (timestamp + 1).Time(), Supply: a.genesis.Supply, InFlight: []Payment{}, HasRestrictions: true}
	for _, p := range a.partitions {
		ledger.Restrictions = append(ledger.Restrictions, p.listRestrictions(timestamp)...)
		ledger.HasRestrictions = ledger.HasRestrictions && (p.version4 == nil || p.hasFullModel)
		for id := range p.observations {
			p.getChain(id)
		}
		for id, chain := range p.chains {
			if id != protocol.AdminChain || chain.balanceChange != 0 {
				ledger.Balances = append(ledger.Balances, Balance{id, chain.balanceChange})
			}
		}
		for _, message := range p.inFlight {
			if !carriesMoney(message.Message) {
				continue
			}
			payment := Payment{
				ID: message.OperationID, Payer: message.Payer, Sender: message.Sender, Recipient: message.Recipient, FinalRecipient: message.Recipient,
				Sequence: message.Sequence, Amount: message.Amount, Refund: message.Kind == protocol.MessageRefund,
			}
			if message.timestamp != 0 {
				payment.SentAt = message.timestamp.Time()
			}
			if message.HasFinalRecipient && !payment.Refund {
				payment.FinalRecipient = message.FinalRecipient
			}
			ledger.InFlight = append(ledger.InFlight, payment)
			ledger.InFlightTotal += message.Amount
		}
	}
	slices.SortFunc(ledger.Balances, func(x, y Balance) int { return cmp.Compare(x.Chain, y.Chain) })
	slices.SortFunc(ledger.Restrictions, func(x, y Restriction) int { return cmp.Compare(x.Chain, y.Chain) })
	slices.SortFunc(ledger.InFlight, func(x, y Payment) int {
		return cmp.Or(cmp.Compare(x.Sender, y.Sender), cmp.Compare(x.Recipient, y.Recipient), cmp.Compare(x.Sequence, y.Sequence))
	})
	return ledger
}

// checkSupply adds the start balances to ledger and checks its total.
func (a *auditor) checkSupply(ledger *Ledger) {
	for index := range ledger.Balances {
		balance := &ledger.Balances[index]
		balance.Amount += a.getPartition(balance.Chain).chains[balance.Chain].startBalance
	}
	if !a.hasFullModel { // It has only one ledger, so no chain has been loaded since that was captured.
		ledger.Balances = a.addIdleBalances(ledger.Balances)
	}
	for _, balance := range ledger.Balances {
		if balance.Amount > ledger.Supply {
			a.addViolation(CheckConservation, "chain %d has balance %d, more than the supply", balance.Chain, balance.Amount)
		}
		ledger.BalanceTotal += balance.Amount
	}
	if ledger.BalanceTotal+ledger.InFlightTotal != ledger.Supply {
		a.addViolation(CheckConservation, "at %s, balances total %d and %d is in flight, but the supply is %d",
			ledger.Time, ledger.BalanceTotal, ledger.InFlightTotal, ledger.Supply)
	}
}

package audit

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// accountModel is the state of an open chain, except for its balance, its unpaid bytes and its records.
type accountModel struct {
	kind      protocol.ChainKind
	status    v4.Status
	owner     protocol.PublicKey
	highestID protocol.OperationID
	// extension is nil while it is zero.
	extension *v4.Extension
	// The audit does not model records, so it cannot compute the state hash of a chain that has had one.
	hasRecords bool
	// hasUnknownLeaf reports that the audit cannot derive the checkpoint with which the chain has entered version 4.
	hasUnknownLeaf bool
}

func (a *accountModel) getExtension() *v4.Extension {
	if a.extension == nil {
		a.extension = &v4.Extension{}
	}
	return a.extension
}

func (a *accountModel) recordID(id protocol.OperationID) {
	if bytes.Compare(id[:], a.highestID[:]) > 0 {
		a.highestID = id
	}
}

func (a *accountModel) listSubscribers() []protocol.ChainID {
	if a == nil || a.extension == nil {
		return nil
	}
	return a.extension.Subscribers
}

func (a *accountModel) computeStateHash(id protocol.ChainID, balance protocol.Amount, unpaid *unpaidModel) protocol.Hash {
	state := v4.State{Kind: a.kind, Status: a.status, Owner: a.owner, Balance: balance, HighestID: a.highestID}
	if unpaid != nil && !unpaid.hour.IsZero() {
		state.UnpaidBytes = v4.HourlyUsage{Amount: unpaid.used, Hour: uint64(unpaid.hour.Unix() / int64(time.Hour/time.Second))}
	}
	if a.extension != nil {
		state.ExtensionHash = a.extension.ComputeHash()
	}
	return state.ComputeHash(id)
}

func (p *partition) addGenesisAccount(account *genesis.Account) {
	hasRecords := account.RecordBytes > 0
	model := &accountModel{kind: account.Kind, owner: account.Owner, hasRecords: hasRecords, hasUnknownLeaf: hasRecords}
	if ids := account.AppendPastIDs(nil, &p.genesis.Parameters); len(ids) > 0 {
		model.highestID = ids[len(ids)-1]
	}
	row := &p.getChain(account.ID).row
	if row.account = model; !hasRecords {
		checkpoint := v4.Checkpoint{Chain: account.ID, StateHash: model.computeStateHash(account.ID, account.Balance, nil)}
		row.leaf = checkpoint.ComputeLeaf()
	}
}

// insertChain adds id to an ascending set, and reports false if that would exceed protocol.MaxSubscribers.
func insertChain(set *[]protocol.ChainID, id protocol.ChainID) bool {
	index, found := slices.BinarySearch(*set, id)
	if !found && len(*set) < protocol.MaxSubscribers {
		*set, found = slices.Insert(*set, index, id), true
	}
	return found
}

func removeChain(set *[]protocol.ChainID, id protocol.ChainID) {
	*set = slices.DeleteFunc(*set, func(other protocol.ChainID) bool { return other == id })
}

// consumeMessage applies message to a, which is nil if the chain is not open, and returns the action.
func (a *accountModel) consumeMessage(message *v4.Message) v4.Action {
	switch {
	case message.Kind == protocol.MessageRefund:
		return v4.ActionAccept
	case message.Kind == protocol.MessageCredit && (a == nil || a.status == v4.StatusClosed || message.HasFinalRecipient && a.kind != protocol.ChainRelay):
		return v4.ActionRefund
	case message.Kind == protocol.MessageCredit && message.HasFinalRecipient:
		return v4.ActionForward
	case a == nil:
		return v4.ActionIgnore
	case message.Kind == protocol.MessageUnsubscribe:
		removeChain(&a.getExtension().Subscribers, message.Sender)
	case message.Kind == protocol.MessageSubscribe:
		extension := a.getExtension()
		isOpen := extension.Policy == protocol.SubscriptionsOpen || extension.Policy == 0 && a.kind != protocol.ChainRelay
		if !isOpen && !slices.Contains(extension.ApprovedSubscribers, message.Sender) || !insertChain(&extension.Subscribers, message.Sender) {
			return v4.ActionIgnore
		}
	}
	return v4.ActionAccept
}

func (m *version4Model) checkAction(block blockID, account *accountModel, consumed *v4.Consumed) {
	var subscribers []protocol.ChainID
	action := account.consumeMessage(&consumed.Message)
	if action == v4.ActionForward {
		subscribers = account.listSubscribers()
	}
	if consumed.Action != action || !slices.Equal(consumed.Subscribers, subscribers) {
		m.addViolation(CheckLedgerRules, "block %d of chain %d has the action %s with the subscribers %v for a %s from chain %d, expected %s with %v",
			block.height, block.chain, consumed.Action, consumed.Subscribers, consumed.Kind, consumed.Sender, action, subscribers)
	}
}

// executeOperation applies in epoch an operation that moves no money to the open chain a, and returns the result.
func (a *accountModel) executeOperation(executed *v4.Executed, epoch protocol.Epoch) protocol.Result {
	switch operation := &executed.Operation; operation.Kind {
	case protocol.OperationCancelRecovery:
		if a.getExtension().RecoveryTime == 0 {
			return protocol.ResultNoRecovery
		}
		a.extension.RecoveryTime = 0
	case protocol.OperationSetRecord:
		if executed.Result == protocol.ResultQuotaExceeded {
			return executed.Result // That depends on the records.
		}
		a.hasRecords = true
	case protocol.OperationChangeOwner:
		a.owner = operation.Owner
	case protocol.OperationOpenChain:
		if operation.ChainKind != a.kind || a.owner.Validate() == nil {
			return protocol.ResultAlreadyOpen
		}
		a.owner = operation.Owner
	case protocol.OperationChangeCommittee:
		if epoch != a.getExtension().Epoch || operation.Change.Record.Epoch != epoch+1 {
			return protocol.ResultEpochMismatch
		}
		a.extension.Epoch++
	case protocol.OperationSetQuota:
		a.getExtension().Quota = operation.Quota.FillFrom(a.getExtension().Quota)
	case protocol.OperationApproveSubscriber:
		if !insertChain(&a.getExtension().ApprovedSubscribers, operation.Target) {
			return protocol.ResultQuotaExceeded
		}
	case protocol.OperationRemoveSubscriber:
		removeChain(&a.getExtension().Subscribers, operation.Target)
		removeChain(&a.extension.ApprovedSubscribers, operation.Target)
	case protocol.OperationSetSubscriptionPolicy:
		a.getExtension().Policy = operation.Policy
	default:
	}
	return protocol.ResultApplied
}

// checkResult applies executed to the account of chain, which has balance before it.
func (m *version4Model) checkResult(block blockID, chain *chainModel, executed *v4.Executed, balance protocol.Amount) {
	operation, expected := &executed.Operation, v4.Executed{Result: protocol.ResultApplied}
	switch {
	case chain.row.account != nil:
		if cause := m.findMissingSigner(chain.row.account, operation); cause != "" {
			m.addViolation(CheckLedgerRules, "block %d of chain %d executed a %s operation, but %s", block.height, block.chain, operation.Kind, cause)
			return
		}
		expected = m.executeOnAccount(chain.row.account, executed, balance)
	case operation.Kind == protocol.OperationOpenChain:
		chain.row.account = &accountModel{kind: operation.ChainKind, owner: operation.Owner}
	default:
		m.addViolation(CheckLedgerRules, "block %d of chain %d executed a %s operation, but the chain is not open", block.height, block.chain, operation.Kind)
		return
	}
	chain.row.account.recordID(operation.ID)
	if executed.Result != expected.Result || executed.RecoveryTime != expected.RecoveryTime || executed.FirstID != expected.FirstID ||
		!slices.Equal(executed.Subscribers, expected.Subscribers) ||
		len(executed.Payout)+len(expected.Payout) > 0 && !bytes.Equal(protocol.AppendLegs(nil, executed.Payout), protocol.AppendLegs(nil, expected.Payout)) {
		m.addViolation(CheckLedgerRules, "block %d of chain %d has for %s operation %s the result %s, expected %s",
			block.height, block.chain, operation.Kind, operation.ID, describeEntry(executed), describeEntry(&expected))
	}
}

// describeEntry returns the result of entry with the fields that accompany it.
func describeEntry(entry *v4.Executed) string {
	switch {
	case len(entry.Subscribers) > 0:
		return fmt.Sprintf("%s with the subscribers %v", entry.Result, entry.Subscribers)
	case len(entry.Payout) > 0:
		return fmt.Sprintf("%s with the payout %+v", entry.Result, entry.Payout)
	case entry.RecoveryTime != 0:
		return fmt.Sprintf("%s with effect from %s", entry.Result, entry.RecoveryTime.Time())
	case entry.FirstID != protocol.OperationID{}:
		return fmt.Sprintf("%s after operation %s", entry.Result, entry.FirstID)
	}
	return entry.Result.String()
}

// checkAccount compares block with the state of chain after it.
func (m *version4Model) checkAccount(block *v4.Block, chain *chainModel) {
	account := chain.row.account
	if account == nil {
		m.addViolation(CheckLedgerRules, "chain %d has block %d, but is not open", block.Chain, block.Height)
		return
	}
	subscribers := account.listSubscribers()
	index := slices.IndexFunc(subscribers, m.congestion.isCongestedRecipient)
	if block.HasCongestedSubscriber != (index >= 0) || index >= 0 && block.CongestedSubscriber != subscribers[index] {
		m.addViolation(CheckLedgerRules, "block %d of chain %d does not name its lowest congested subscriber", block.Height, block.Chain)
	}
	if account.hasRecords {
		return
	}
	if hash := account.computeStateHash(block.Chain, chain.startBalance+chain.balanceChange, chain.unpaid); block.StateHash != hash {
		m.addViolation(CheckEqualHashes, "block %d of chain %d has the state hash %s, but its inputs give %s", block.Height, block.Chain, block.StateHash, hash)
	}
}

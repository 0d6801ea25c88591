package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account/accounttest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var resolverKey = protocoltest.DeriveKey(101)

func (n *streamNetwork) countResults(counts map[protocol.Result]int) {
	for _, p := range n.partitions {
		for _, batch := range p.batches {
			for _, block := range v4.FindOriginal(batch.Body).Blocks {
				for _, executed := range block.Operations {
					counts[executed.Result]++
				}
			}
		}
	}
}

func TestModelOfAccountRulesAgreesWithTheExecutor(t *testing.T) {
	t.Parallel()
	const chainCount = 8
	counts := map[protocol.Result]int{}
	for seed := range uint64(6) {
		n, random := newStreamNetwork(t, 1+int(seed%3), listAccounts(chainCount)), rand.New(rand.NewPCG(seed, 0))
		generator := accounttest.Generator{
			Random: random, DrawChain: func() protocol.ChainID { return protocol.ChainID(random.IntN(chainCount + 1)) },
			RecoverableChains: []protocol.ChainID{2, 3}, ClosableChains: []protocol.ChainID{1, 3, 4},
			Owners: []protocol.PublicKey{ownerKey, protocoltest.DeriveKey(2)}, Resolvers: []protocol.PublicKey{resolverKey},
			MaxAmount: 40 * initialBalance, MaxLifetime: 8 * time.Second,
		}
		for range 60 {
			for range random.IntN(12) {
				n.submitOperation(generator.DrawOperation(n.newID()))
			}
			n.submitRandomOperation(random, chainCount)
			n.runRound(nil)
		}
		n.countResults(counts)
		expected := n.runAudit(Options{})
		requireChecksPassed(t, expected)
		require.NotEmpty(t, expected.Ledger.Restrictions)

		closingPath := n.saveClosing(n.saveClosing("", 20), 40)
		require.Equal(t, readFile(t, n.saveClosing("", 40)), readFile(t, closingPath), "seed %d", seed)
		report := n.runAudit(Options{SincePath: closingPath})
		requireChecksPassed(t, report)
		require.Equal(t, expected.Ledger, report.Ledger)

		// A closing from before a conversion has no accounts either.
		accounts := n.accounts
		n.accounts = nil
		report = n.runAudit(Options{})
		require.NoError(t, report.Err(), "seed %d", seed)
		require.True(t, report.Ledger.HasRestrictions)
		require.Equal(t, expected.Ledger.Restrictions, report.Ledger.Restrictions)
		n.accounts = accounts

		n.statusHeight, n.listHeight, n.listStep = 20, 25, 3
		report = n.runAudit(Options{StateOnly: true})
		require.NoError(t, report.Err(), "seed %d", seed)
		require.False(t, report.Ledger.HasRestrictions)
	}
	for result := protocol.ResultQuotaExceeded; result.IsValid(); result++ {
		require.Positive(t, counts[result], result)
	}
}

// The chains of newRuledNetwork.
const holdingChain, frozenChain, closedChain, keyedChain, recoveredChain protocol.ChainID = 2, 3, 4, 5, 6

// newRuledNetwork applies the rules in batch 1, and has operations that they decide in batch 2.
func newRuledNetwork(t *testing.T) *streamNetwork {
	n := newStreamNetwork(t, 1, listAccounts(8))
	legs := []protocol.Leg{{Recipient: 7, Amount: 40 * initialBalance}}
	keyed := protocol.Operation{
		Chain: keyedChain, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: closedChain, Amount: 1}},
		Idempotency: &protocol.Idempotency{Key: []byte("order-1"), Lifetime: time.Hour},
	}
	hold := protocol.Operation{
		Chain: holdingChain, Kind: protocol.OperationCreateHold, Legs: legs, Owner: resolverKey, Hold: &protocol.HoldTerms{Deadline: n.now.Add(time.Hour)},
	}
	holdID := n.submitOperation(hold)
	n.submitOperation(hold)
	n.submitOperation(keyed)
	n.submitOperation(protocol.Operation{Chain: frozenChain, Kind: protocol.OperationFreeze})
	n.submitOperation(protocol.Operation{Chain: closedChain, Kind: protocol.OperationCloseChain, Target: 7})
	n.runRound(nil)
	n.submitTransfer(holdingChain, legs...)
	n.submitOperation(protocol.Operation{
		Chain: holdingChain, Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: holdID, Amounts: []protocol.Amount{5}},
	})
	n.submitTransfer(frozenChain, legs...)
	n.submitOperation(keyed)
	n.submitOperation(protocol.Operation{Chain: recoveredChain, Kind: protocol.OperationRecoverOwner, Owner: resolverKey})
	for range 4 {
		n.runRound(nil)
	}
	return n
}

func TestLedgerListsFrozenAndClosedChainsAndHeldMoney(t *testing.T) {
	report := newRuledNetwork(t).runAudit(Options{})
	requireChecksPassed(t, report)
	require.True(t, report.Ledger.HasRestrictions)
	require.Equal(t, []Restriction{
		{Chain: holdingChain, Held: 40 * initialBalance}, {Chain: frozenChain, Status: v4.StatusFrozen}, {Chain: closedChain, Status: v4.StatusClosed},
	}, report.Ledger.Restrictions)
}

func TestDetectsViolationsOfAccountRules(t *testing.T) {
	applyOperation := func(chain protocol.ChainID) func(*streamNetwork) {
		return func(n *streamNetwork) {
			executed := &n.getBlock(2, chain).Operations[0]
			*executed = v4.Executed{Operation: executed.Operation, Result: protocol.ResultApplied}
		}
	}
	for name, c := range map[string]struct {
		expected string
		alter    func(*streamNetwork)
	}{
		"held money is spent":    {"expected insufficient_funds", applyOperation(holdingChain)},
		"frozen chain pays":      {"expected chain_frozen", applyOperation(frozenChain)},
		"key pays twice":         {"expected repeated", applyOperation(keyedChain)},
		"repeat of another":      {"expected repeated", func(n *streamNetwork) { n.getBlock(2, keyedChain).Operations[0].FirstID[15]++ }},
		"closed chain is paid":   {"expected refund", func(n *streamNetwork) { n.getBlock(2, closedChain).Consumed[0].Action = v4.ActionAccept }},
		"capture of too much":    {"expected applied with the payout", func(n *streamNetwork) { n.getBlock(2, holdingChain).Operations[1].Payout[0].Amount++ }},
		"recovery with no delay": {"expected applied with effect from", func(n *streamNetwork) { n.getBlock(2, recoveredChain).Operations[0].RecoveryTime-- }},
		"hold is resolved twice": {"is not open", func(n *streamNetwork) {
			block := n.getBlock(2, holdingChain)
			block.Operations = append(block.Operations, block.Operations[1])
			block.Operations[2].Operation.ID = n.newID()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newRuledNetwork(t)
			closingPath := n.saveClosing("", 1)
			c.alter(n)
			requireViolation(t, n.runAudit(Options{}), CheckLedgerRules, c.expected)
			requireViolation(t, n.runAudit(Options{SincePath: closingPath}), CheckLedgerRules, c.expected)
		})
	}
}

func TestDetectsAControlWithoutAController(t *testing.T) {
	n := newRuledNetwork(t)
	record := n.genesis.Committee
	record.Epoch, record.ControllerKey = 1, protocol.PublicKey{}
	operation := protocol.Operation{Kind: protocol.OperationChangeCommittee, Change: &protocol.CommitteeChange{Record: record}}
	block := &protocol.Block{Chain: protocol.AdminChain, Operations: []protocol.ExecutedOperation{{Operation: operation, Result: protocol.ResultApplied}}}
	n.partitions[0].batches[0].Body.EpochChange = &protocol.EpochChange{Block: block}
	n.getHeader(2).Epoch = record.Epoch
	requireViolation(t, n.runAudit(Options{}), CheckLedgerRules, "the epoch has no controller")
}

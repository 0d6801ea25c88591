package audit

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	executor "github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// submitRandomOperation uses chains below chainCount, of which some are not open.
func (n *streamNetwork) submitRandomOperation(random *rand.Rand, chainCount int) {
	drawChain := func() protocol.ChainID { return protocol.ChainID(random.IntN(chainCount)) }
	operation := protocol.Operation{Chain: drawChain(), Kind: protocol.OperationTransfer}
	if kind := protocol.OperationKind(1 + random.IntN(26)); kind <= protocol.OperationSetSubscriptionPolicy {
		operation.Kind = kind
	}
	switch operation.Kind {
	case protocol.OperationTransfer:
		for range 1 + random.IntN(2)*random.IntN(5) {
			leg := protocol.Leg{Recipient: drawChain(), Amount: 1 << random.IntN(19), Reference: make([]byte, random.IntN(3))}
			if leg.HasVia = random.IntN(3) == 0; leg.HasVia {
				leg.Via = protocol.ChainID(random.IntN(3))
			}
			operation.Legs = append(operation.Legs, leg)
		}
	case protocol.OperationSetRecord:
		operation.Chain %= 4
		operation.Key, operation.Value = []byte("key"), make([]byte, random.IntN(4000))
	case protocol.OperationDeleteRecord:
		operation.Key = []byte("key")
	case protocol.OperationPublish:
		operation.Chain %= 4
		operation.Value = []byte("event")
	case protocol.OperationChangeOwner:
		operation.Owner = protocoltest.DeriveKey(random.IntN(3))
	case protocol.OperationOpenChain:
		operation.Owner, operation.ChainKind = ownerKey, protocol.ChainAccount+protocol.ChainKind(random.IntN(2))
	case protocol.OperationSetQuota:
		operation.Quota = []*protocol.Quota{{RecordBytes: 2000}, {UnpaidBytesPerHour: 50}, {PlaceholdersPerHour: 7}}[random.IntN(3)]
	case protocol.OperationSetSubscriptionPolicy:
		operation.Chain %= 4
		operation.Policy = protocol.SubscriptionsOpen + protocol.SubscriptionPolicy(random.IntN(2))
	case protocol.OperationSubscribe, protocol.OperationUnsubscribe:
		operation.Target = []protocol.ChainID{drawChain() % 4, drawChain()}[random.IntN(2)]
	case protocol.OperationChangeCommittee:
		operation.Chain, operation.Change = protocol.AdminChain, &protocol.CommitteeChange{Record: n.genesis.Committee}
		operation.Change.Record.Epoch = protocol.Epoch(1 + random.IntN(3))
	default:
		operation.Chain %= 4
		operation.Target = drawChain()
	}
	n.submitOperation(operation)
}

// runRandomRounds delays messages and acks, stops chains, and sometimes lets outcomes and quotas expire.
func (n *streamNetwork) runRandomRounds(random *rand.Rand, roundCount, chainCount int) {
	for range roundCount {
		if random.IntN(12) == 0 {
			n.now = n.now.Add([]time.Duration{n.genesis.OutcomeRetention / 2, time.Hour}[random.IntN(2)])
		}
		for range random.IntN(20) {
			n.submitRandomOperation(random, chainCount)
		}
		n.runRound(func(input *executor.Input) {
			for source, messages := range input.Arrivals {
				input.Arrivals[source] = messages[:min(len(messages), random.IntN(12))]
			}
			input.Acks = slices.DeleteFunc(input.Acks, func(v4.Ack) bool { return random.IntN(3) == 0 })
			skipped := protocol.ChainID(random.IntN(4))
			input.Skip = func(chain protocol.ChainID) bool { return chain%4 == skipped }
			input.Checkpoints = []protocol.ChainID{protocol.ChainID(random.IntN(chainCount))}
			input.Limits.Bytes = 400 * random.IntN(12)
		})
	}
}

func newRandomNetwork(t *testing.T, seed uint64, accounts []genesis.Account) *streamNetwork {
	n := newStreamNetwork(t, 1+int(seed%3), accounts)
	n.runRandomRounds(rand.New(rand.NewPCG(seed, 0)), 48, len(accounts)+10)
	for range 2 {
		for _, account := range accounts {
			n.submitTransfer(account.ID, protocol.Leg{Amount: 1})
		}
		n.runRound(nil)
	}
	return n
}

func requireChecksPassed(t *testing.T, report *Report) {
	require.NoError(t, report.Err())
	for _, check := range []Check{CheckExactlyOnce, CheckOrder, CheckConservation, CheckEqualHashes, CheckOutboxes, CheckLedgerRules} {
		require.Equal(t, StatusPassed, findStatus(report, check), check)
	}
}

func (n *streamNetwork) getTimeAfter(height int) time.Time {
	return (n.getHeader(height).Timestamp + 1).Time()
}

func (n *streamNetwork) saveClosing(sincePath string, height int) string {
	options := Options{SincePath: sincePath, At: n.getTimeAfter(height), SavePath: filepath.Join(n.t.TempDir(), "day.closing")}
	require.NoError(n.t, n.runAudit(options).Err())
	return options.SavePath
}

func TestModelOfVersion4AgreesWithTheExecutorFromEveryStart(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newRandomNetwork(t, seed, listAccounts(20))
			expected := n.runAudit(Options{})
			requireChecksPassed(t, expected)
			require.Greater(t, expected.Counts.ConsumedMessages, 100)
			require.NotEmpty(t, expected.Ledger.InFlight)

			closingPath := ""
			for _, height := range []int{1, 10 + int(seed), 25, 40} {
				closingPath = n.saveClosing(closingPath, height)
				require.Equal(t, readFile(t, n.saveClosing("", height)), readFile(t, closingPath), "closing after batch %d", height)
			}
			report := n.runAudit(Options{SincePath: closingPath})
			requireChecksPassed(t, report)
			require.Equal(t, expected.Ledger, report.Ledger)

			for _, heights := range [][3]int{{49, 49, 1}, {10, 11, 1}, {20, 25, 3}, {30, 31, 1000}} {
				n.statusHeight, n.listHeight, n.listStep = heights[0], heights[1], heights[2]
				report = n.runAudit(Options{StateOnly: true})
				require.NoError(t, report.Err(), "%v", heights)
				n.statusHeight = 0
				past := n.runAudit(Options{At: report.Ledger.Time}).Ledger
				isEmpty := func(balance Balance) bool { return balance.Amount == 0 } // A past ledger also has the later chains.
				require.Equal(t, slices.DeleteFunc(past.Balances, isEmpty), slices.DeleteFunc(report.Ledger.Balances, isEmpty))
				require.Len(t, report.Ledger.InFlight, len(past.InFlight))
			}
		})
	}
}

func TestVersion4WithRecordsAndAPastOrWithoutAccounts(t *testing.T) {
	accounts := listAccounts(20)
	for index := range accounts {
		accounts[index].RecordBytes = uint64(index % 2 * 3000)
		accounts[index].Past = genesis.Traffic{SentCount: 50, Start: protocoltest.GenesisTime.Add(-time.Hour), End: protocoltest.GenesisTime}
	}
	n := newRandomNetwork(t, 1, accounts)
	requireChecksPassed(t, n.runAudit(Options{}))
	closingPath := n.saveClosing("", 20)
	n.accounts = nil
	requireChecksPassed(t, n.runAudit(Options{SincePath: closingPath}))
	report := n.runAudit(Options{})
	require.NoError(t, report.Err())
	require.Equal(t, StatusPartial, findStatus(report, CheckLedgerRules))
}

// newCongestedNetwork has 10,000 parked messages for chain 3, which subscribes to relay 0.
func newCongestedNetwork(t *testing.T) *streamNetwork {
	n := newStreamNetwork(t, 2, listAccounts(6))
	n.submitOperation(protocol.Operation{Chain: 0, Kind: protocol.OperationApproveSubscriber, Target: 3})
	n.submitOperation(protocol.Operation{Chain: 3, Kind: protocol.OperationSubscribe, Target: 0})
	n.submitTransfer(2, slices.Repeat([]protocol.Leg{{Recipient: 3, Amount: 1}}, v4.CongestionThreshold)...)
	for round := range 7 {
		n.submitTransfer(4, protocol.Leg{Recipient: 5, Amount: 1, HasVia: true, Via: 0})
		n.submitTransfer(5, protocol.Leg{Recipient: 4, Amount: 1})
		n.runRound(func(input *executor.Input) {
			input.Skip = func(chain protocol.ChainID) bool {
				return chain == 3 && round > 0
			}
		})
	}
	return n
}

func TestModelOfVersion4FollowsCongestion(t *testing.T) {
	t.Parallel()
	n := newCongestedNetwork(t)
	require.Equal(t, []protocol.ChainID{0}, n.partitions[n.genesis.PartitionOf(0)].Congestion().Publishers)
	for range 8 {
		n.runRound(nil)
	}
	require.Empty(t, n.partitions[n.genesis.PartitionOf(0)].Congestion().Publishers)
	requireChecksPassed(t, n.runAudit(Options{}))
	requireChecksPassed(t, n.runAudit(Options{SincePath: n.saveClosing("", 6)}))
}

func TestModelOfVersion4LimitsSubscribers(t *testing.T) {
	n := newStreamNetwork(t, 2, listAccounts(protocol.MaxSubscribers+4))
	for _, account := range n.accounts {
		n.submitOperation(protocol.Operation{Chain: 0, Kind: protocol.OperationApproveSubscriber, Target: account.ID})
		n.submitOperation(protocol.Operation{Chain: account.ID, Kind: protocol.OperationSubscribe, Target: 2})
	}
	for range 4 {
		n.runRound(nil)
	}
	requireChecksPassed(t, n.runAudit(Options{}))
}

// A closing holds the whole model, so its size shows what the audit keeps.
func TestModelOfVersion4DoesNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	const chainCount = 60
	n := newStreamNetwork(t, 2, listAccounts(chainCount))
	var sizes []int
	for distance := range protocol.ChainID(chainCount) {
		for payer := range protocol.ChainID(chainCount) {
			unopened := 1000 + distance*chainCount + payer
			n.submitTransfer(payer, protocol.Leg{Recipient: (payer + distance) % chainCount, Amount: 1}, protocol.Leg{Recipient: unopened, Amount: 1})
		}
		n.runRound(nil)
		if distance == 5 || distance == chainCount-1 {
			n.now = n.now.Add(2 * n.genesis.OutcomeRetention)
			for range 6 {
				n.runRound(nil)
			}
			n.statusHeight = 0
			sizes = append(sizes, len(readFile(t, n.saveClosing("", n.getLastHeight()-1))))
		}
	}
	require.InEpsilon(t, sizes[0], sizes[1], 0.05)
}

package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	"github.com/corvane-pay/cairn/internal/protocol"
)

var finalBalances = []Balance{{0, 940}, {1, 1030}, {2, 1000}, {3, 1000}}

func findStatus(report *Report, check Check) string {
	return report.Checks[slices.Index(allChecks, check)].Status
}

func TestCorrectNetworkPassesEveryCheck(t *testing.T) {
	f := newFixture()
	f.options.CompleteHistory = true
	report := f.requireCleanAudit(t)
	for _, result := range report.Checks {
		require.Equal(t, StatusPassed, result.Status, result.Check)
	}
	require.Equal(t, finalBalances, report.Ledger.Balances)
	require.Equal(t, []Payment{{ID: buildID(3), Sender: 2, Recipient: 3, FinalRecipient: 3, Sequence: 1, Amount: 30, SentAt: time.Unix(2, 0).UTC()}}, report.Ledger.InFlight)
}

func TestStateIsConsistentWhileTheNetworkAdvances(t *testing.T) {
	for statusHeight := range 4 {
		t.Run(fmt.Sprint(statusHeight), func(t *testing.T) {
			f := newFixture()
			f.options = Options{StateOnly: true, CompleteHistory: true}
			for _, advancing := range f.nodes {
				advancing.statusHeight = statusHeight
			}
			report := f.requireCleanAudit(t)
			require.Equal(t, finalBalances, report.Ledger.Balances)
			require.EqualValues(t, 30, report.Ledger.InFlightTotal)
		})
	}
}

func TestPruningDuringTheAuditFallsBackToState(t *testing.T) {
	f := newFixture()
	f.firstBatch = 3
	report := f.requireCleanAudit(t)
	require.False(t, report.FromGenesis)
	require.Equal(t, StatusPartial, findStatus(report, CheckExactlyOnce))
}

func TestGapInEveryArchiveFallsBackToState(t *testing.T) {
	f := newFixture()
	f.missingRanges = apiconv.DescribeBatchRanges(protocol.NewBatchRanges(2, 2))
	require.False(t, f.requireCleanAudit(t).FromGenesis)
}

func TestLedgerAtAPastTime(t *testing.T) {
	f := newFixture()
	f.options.At, f.omitAccounts = time.UnixMilli(1999), true
	ledger := f.requireCleanAudit(t).Ledger
	require.Equal(t, []Balance{{0, 940}, {1, 1000}, {2, 1000}, {3, 1000}}, ledger.Balances)
	require.Len(t, ledger.InFlight, 3)
}

func TestCompleteHistoryIsComparedWithTheFinalLedger(t *testing.T) {
	f := newFixture()
	f.options = Options{At: time.UnixMilli(500), CompleteHistory: true}
	require.Empty(t, f.requireCleanAudit(t).Ledger.InFlight)
}

func TestReportNamesWhatWasNotChecked(t *testing.T) {
	f := newFixture()
	f.nodes[1].unreachable = true
	f.certifyBodies()
	report, err := auditSource(t.Context(), f.fakeNetwork, nil, Options{})
	require.NoError(t, err)
	require.True(t, report.OK)
	require.Equal(t, []UncheckedNode{{"validator-1", "validator-1", "unreachable: connection refused"}}, report.UncheckedNodes)
	require.Equal(t, StatusPartial, findStatus(report, CheckEqualHashes))
	for _, check := range []Check{CheckClientResults, CheckMonotonicReads, CheckFailStop} {
		require.Equal(t, StatusSkipped, findStatus(report, check))
	}
}

func TestPermittedVotesAreNotViolations(t *testing.T) {
	for name, alter := range map[string]func(*fixture){
		"excludes the stopped chain": func(f *fixture) {
			f.addChainState(1e6, stateStopped)
			f.addCertifiedVote(1)
		},
		"may precede the stop": func(f *fixture) {
			f.addChainState(2.5e6, stateStopped)
			f.addCertifiedVote()
		},
		"follows a restart": func(f *fixture) {
			f.addChainState(1e6, stateStopped)
			f.records = append(f.records, trace.Record{Time: 2.5e6, Start: &trace.Start{}})
			f.addCertifiedVote()
		},
		"follows a round without a quorum": func(f *fixture) {
			f.addVote(1, 0, protocol.PhaseCommit, protocol.Hash{1})
			f.addVote(1, 2, protocol.PhasePrepare, protocol.Hash{2})
		},
		"is truncated by a kill": func(f *fixture) {
			f.options.TraceFiles = []string{writeFile(t, []byte("{\"time_us\":1,\"vo\n{\"start\":{}}\n{\"ti"))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			alter(f)
			f.requireCleanAudit(t)
		})
	}
}

func TestHistoryFilesAndChunksMerge(t *testing.T) {
	f := newFixture()
	records := slices.Repeat([]loadhistory.Record{{Payment: f.payments[0]}}, 25_000)
	content := encodeLines(t, records)
	require.Greater(t, len(content), historyChunkBytes)
	f.options.HistoryFiles = []string{writeFile(t, content)}
	require.Equal(t, len(records)+len(f.payments), f.requireCleanAudit(t).Counts.ClientPayments)
}

func TestInvalidInputNamesItsCause(t *testing.T) {
	setHistory := func(content string) func(*fixture) {
		return func(f *fixture) { f.options.HistoryFiles = []string{writeFile(t, []byte(content))} }
	}
	for expected, alter := range map[string]func(*fixture){
		"line 2":                setHistory("{\"end\":{}}\nchain,balance\n"),
		"history is of network": setHistory(`{"start":{"version":1}}`),
		`status "paid"`:         setHistory(`{"payment":{"status":"paid"}}`),
		"no such file":          func(f *fixture) { f.options.HistoryFiles = []string{"missing.jsonl"} },
		"not a trace record":    func(f *fixture) { f.options.TraceFiles = []string{writeFile(t, []byte("a\nb\n"))} },
		"after the latest":      func(f *fixture) { f.options.At = time.Unix(100, 0) },
		"start an archive":      func(f *fixture) { f.options.At, f.reportedFirstBatch = time.Unix(1, 0), 2 },
		"no node serves partition 0": func(f *fixture) {
			f.nodes = f.nodes[:1]
			f.nodes[0].unreachable = true
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture()
			alter(f)
			_, err := f.runAudit(t)
			require.ErrorContains(t, err, expected)
		})
	}
}

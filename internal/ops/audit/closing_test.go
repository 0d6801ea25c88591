package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestLedgerIsNotReportedAtATimeThatAPartitionHasNotReached(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.certifyBodies()
	f.options.At = f.batches[len(f.batches)-1].Certificate.Header.Timestamp.Time().Add(time.Millisecond)
	_, err := f.runAudit(t)
	require.ErrorContains(t, err, "can still change")
}

// saveClosing audits f up to a time in milliseconds, and returns the path of the closing.
func (f *fixture) saveClosing(t *testing.T, sincePath string, milliseconds int64) string {
	f.options = Options{SincePath: sincePath, At: time.UnixMilli(milliseconds), SavePath: filepath.Join(t.TempDir(), "day.closing")}
	f.requireCleanAudit(t)
	return f.options.SavePath
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestClosingFromAClosingEqualsOneFromGenesis(t *testing.T) {
	times := []int64{500, 1001, 2000, 2001, 3500}
	for index, since := range times {
		for _, at := range times[index:] {
			f := newFixture()
			expected, sincePath := readFile(t, f.saveClosing(t, "", at)), f.saveClosing(t, "", since)
			f.firstBatch, f.reportedFirstBatch = uint64(since-1)/1000+1, uint64(since-1)/1000+1
			require.Equal(t, expected, readFile(t, f.saveClosing(t, sincePath, at)), "from %d to %d", since, at)

			f.options = Options{SincePath: sincePath, CompleteHistory: true}
			report := f.requireCleanAudit(t)
			require.Equal(t, finalBalances, report.Ledger.Balances)
			require.Equal(t, StatusPassed, findStatus(report, CheckEqualHashes))
			require.Equal(t, time.UnixMilli(since).UTC(), report.Since)
			require.False(t, report.FromGenesis)
		}
	}
}

// The closing follows batch 1, which has sent every payment.
func TestDetectsViolationsAfterAClosing(t *testing.T) {
	closingPath := newFixture().saveClosing(t, "", 1500)
	runViolationCases(t, Options{SincePath: closingPath}, []violationCase{
		{"duplicate delivery", CheckExactlyOnce, "not in flight", func(f *fixture) {
			f.bodies[2].Blocks = []protocol.Block{{Chain: 1, Consumed: f.getRecipientBlock().Consumed[1:]}}
		}},
		{"altered message", CheckExactlyOnce, "but chain 0 sent", func(f *fixture) { f.getRecipientBlock().Consumed[0].Data = []byte{1} }},
		{"repeated operation", CheckExactlyOnce, "again", func(f *fixture) {
			f.bodies[2].Blocks = []protocol.Block{{Operations: f.getSenderBlock().Operations[:1], Outgoing: []protocol.Message{buildCredit(1, 0, 1, 3)}}}
		}},
		{"reordered delivery", CheckOrder, "before message 1", func(f *fixture) { slices.Reverse(f.getRecipientBlock().Consumed) }},
		{"sequence gap", CheckOrder, "expected message 3", func(f *fixture) {
			f.bodies[2].Blocks = []protocol.Block{{Outgoing: []protocol.Message{buildCredit(5, 0, 1, 4)}}}
		}},
		{"other history", CheckOrder, "certified batch 1", func(f *fixture) {
			f.certifyBodies()
			f.batches[1].Certificate.Header.Parent[0]++
		}},
		{"ack before consumption", CheckOutboxes, "has not consumed", func(f *fixture) {
			f.getRecipientBlock().Consumed = f.getRecipientBlock().Consumed[:1]
		}},
		{"forged ack", CheckOutboxes, "left the outbox", func(f *fixture) {
			f.bodies[2].IncomingAcks[0] = protocol.Ack{Sender: 2, Recipient: 3, Sequence: 1}
		}},
		{"balance", CheckConservation, "its payments give 940", alterListings(0, 0, func(c *cairnv1.Chain) { c.Balance++ })},
		{"lost payment", CheckClientResults, "no block executed it", func(f *fixture) { f.payments[3].Status, f.payments[3].BatchHeight = "sent", 2 }},
	})
}

// newFixtureWithIdleChannel acknowledges both messages from chain 0 to chain 1 in batch 3, and sends one with sequence in batch 4.
func newFixtureWithIdleChannel(recipient protocol.ChainID, sequence protocol.Sequence) *fixture {
	f := newFixture()
	f.bodies[2].IncomingAcks[0].Sequence = 2
	f.bodies = append(f.bodies, &protocol.Body{Blocks: []protocol.Block{{
		Operations: []protocol.ExecutedOperation{buildTransfer(5, protocol.Leg{Recipient: recipient, Amount: 50})},
		Outgoing:   []protocol.Message{buildCredit(5, 0, recipient, sequence)},
	}}})
	for _, node := range f.nodes {
		node.statusHeight, node.listHeight = len(f.bodies), len(f.bodies)
	}
	return f
}

func TestClosingKeepsTheSequenceOfAnIdleChannel(t *testing.T) {
	for _, milliseconds := range []int64{1500, 3500} {
		closingPath := newFixtureWithIdleChannel(1, 3).saveClosing(t, "", milliseconds)
		for recipient, expected := range map[protocol.ChainID]protocol.Sequence{1: 3, 3: 1} {
			for _, sequence := range []protocol.Sequence{1, 2, 3, 7} {
				f := newFixtureWithIdleChannel(recipient, sequence)
				f.options.SincePath = closingPath
				report, err := f.runAudit(t)
				require.NoError(t, err)
				if sequence == expected {
					require.NoError(t, report.Err())
					require.Equal(t, StatusPassed, findStatus(report, CheckOrder))
				} else {
					require.ErrorContains(t, report.Err(), fmt.Sprintf("expected message %d", expected))
				}
			}
		}
	}
}

// The file is the closing of newFixtureWithIdleChannel at 3.5 s, in format 1.
func TestClosingOfFormat1OpensAndMakesTheOrderCheckPartial(t *testing.T) {
	f := newFixtureWithIdleChannel(1, 3)
	firstPath := filepath.Join("testdata", "format-1.closing")
	for _, path := range []string{firstPath, f.saveClosing(t, firstPath, 3600)} {
		f.options = Options{SincePath: path}
		require.Equal(t, StatusPartial, findStatus(f.requireCleanAudit(t), CheckOrder))
	}
}

// The file is the same closing in format 2, which a network without protocol version 4 still writes.
func TestClosingOfFormat2OpensAndIsUnchanged(t *testing.T) {
	f, path := newFixtureWithIdleChannel(1, 3), filepath.Join("testdata", "format-2.closing")
	require.Equal(t, readFile(t, path), readFile(t, f.saveClosing(t, "", 3500)))
	f.options = Options{SincePath: path}
	require.Equal(t, StatusPassed, findStatus(f.requireCleanAudit(t), CheckOrder))
}

func TestFailedAuditWritesNoClosing(t *testing.T) {
	f := newFixture()
	f.bodies[1].Blocks[1].Outgoing = nil
	f.certifyBodies()
	options := Options{At: time.UnixMilli(3500), SavePath: filepath.Join(t.TempDir(), "day.closing"), saveInterval: -1}
	for range 2 {
		report, err := auditSource(t.Context(), f.fakeNetwork, genesis.IterateSlice(f.accounts), options)
		require.NoError(t, err)
		require.False(t, report.OK)
		require.NoFileExists(t, options.SavePath)
	}
}

func TestInterruptedClosingResumes(t *testing.T) {
	f := newFixture()
	expected := readFile(t, f.saveClosing(t, "", 3500))
	options := Options{At: time.UnixMilli(3500), SavePath: filepath.Join(t.TempDir(), "day.closing"), saveInterval: -1}
	f.lastStreamedBatch = 3
	_, err := auditSource(t.Context(), f.fakeNetwork, genesis.IterateSlice(f.accounts), options)
	require.ErrorContains(t, err, "connection reset")
	require.NoFileExists(t, options.SavePath)

	f.lastStreamedBatch, f.firstBatch = 0, 3
	report, err := auditSource(t.Context(), f.fakeNetwork, genesis.IterateSlice(f.accounts), options)
	require.NoError(t, errors.Join(err, report.Err()))
	require.Equal(t, expected, readFile(t, options.SavePath))
	require.NoFileExists(t, options.SavePath+PartialSuffix)
}

func TestClosingOfADiscardedHistoryFailsAlthoughNoBatchIsReplayed(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		path, f := newFixture().saveClosing(t, "", 3500), newFixture()
		f.certifyBodies()
		f.batches[3].Certificate.Header.Parent[0]++
		options := Options{SincePath: path, At: time.UnixMilli(3600)}
		if isPartial {
			options.SincePath, options.SavePath = newFixture().saveClosing(t, "", 1500), filepath.Join(t.TempDir(), "day.closing")
			require.NoError(t, os.Rename(path, options.SavePath+PartialSuffix))
		}
		report, err := auditSource(t.Context(), f.fakeNetwork, genesis.IterateSlice(f.accounts), options)
		require.NoError(t, err)
		require.ErrorContains(t, report.Err(), "is not on the network's history")
	}
}

func TestUnusableClosingIsRefused(t *testing.T) {
	validPath := newFixture().saveClosing(t, "", 2500)
	valid := readFile(t, validPath)
	for expected, alter := range map[string]func(*fixture){
		"is not a closing":     func(f *fixture) { f.options.SincePath = writeFile(t, []byte("chain,balance\n")) },
		"truncated or altered": func(f *fixture) { f.options.SincePath = writeFile(t, valid[:len(valid)-1]) },
		"belongs to network":   func(f *fixture) { f.genesis.Name = "other" },
		"is before that of":    func(f *fixture) { f.options.At = time.UnixMilli(2000) },
		"since closing":        func(f *fixture) { f.reportedFirstBatch = 4 },
		"PRUNED":               func(f *fixture) { f.firstBatch = 4 },
		"accounts.bin":         func(f *fixture) { f.options, f.omitAccounts = Options{SavePath: validPath}, true },
		"but the network ends": func(f *fixture) {
			for _, node := range f.nodes {
				node.statusHeight, node.listHeight = 1, 1
			}
			f.bodies = nil
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture()
			f.options.SincePath = validPath
			alter(f)
			_, err := f.runAudit(t)
			require.ErrorContains(t, err, expected)
		})
	}
}

package genesis

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	pastStart    = protocol.Timestamp(1_800_000_000_000)
	pastDuration = 15 * time.Minute
)

// newAgedAccounts returns accounts that have each sent sentCount payments, evenly to the first merchantCount.
func newAgedAccounts(count, merchantCount int, sentCount uint64) []Account {
	accounts := newAccounts(count)
	for index := range accounts {
		accounts[index].Past = Traffic{SentCount: sentCount, Start: pastStart, End: pastStart.Add(pastDuration)}
		if index < merchantCount {
			accounts[index].Past.ReceivedCount = sentCount * uint64(count/merchantCount)
		}
	}
	return accounts
}

func TestBothEndsOfEveryPastChannelAgree(t *testing.T) {
	accounts, parameters := newAgedAccounts(400, 200, 200), protocol.DefaultParameters()
	pastChannels, err := LoadPastChannels(IterateSlice(accounts))
	require.NoError(t, err)
	var past chain.Past
	var channelCount int
	var entryCounts [chain.MapKindCount]uint64
	for _, account := range accounts {
		pastChannels.generatePast(&past, &account, &parameters)
		initial, _ := chain.NewGenesis(chain.Account{ID: account.ID, Owner: account.Owner, Kind: account.Kind}, merkle.Ref{}, nil)
		aged, _, err := initial.AddPast(&past)
		require.NoError(t, err)
		for _, peer := range accounts {
			actual, err := aged.ReadChannel(peer.ID)
			require.NoError(t, err)
			expected := chain.Channel{Sent: pastChannels.CountMessages(account.ID, peer.ID), Received: pastChannels.CountMessages(peer.ID, account.ID)}
			require.Equal(t, expected, actual)
			channelCount += min(int(actual.Sent), 1)
		}
		for _, id := range past.OperationIDs {
			require.WithinRange(t, id.Timestamp().Time(), account.Past.End.Add(-parameters.OutcomeRetention).Time(), account.Past.End.Time())
			_, found, err := aged.FindOutcome(id)
			require.NoError(t, err)
			require.True(t, found)
		}
		for kind := range entryCounts {
			entryCounts[kind] += aged.CountEntries(chain.MapKind(kind))
		}
	}
	// Each pair expects one payment, so 1 - 1/e of them have a channel. The retention is a third of the past.
	require.InEpsilon(t, 0.632*400*200, channelCount, 0.02)
	require.InEpsilon(t, 400*200/3, entryCounts[chain.MapOutcomes], 0.02)
	require.Positive(t, entryCounts[chain.MapRecentChannels])
	require.Greater(t, entryCounts[chain.MapColdChannels], entryCounts[chain.MapRecentChannels])
}

// Each node derives the state from the accounts file, so it must not depend on the build or the architecture.
func TestAgedAccountsFileGivesAFixedRoot(t *testing.T) {
	path, document := filepath.Join(t.TempDir(), "accounts.bin"), newDocument()
	require.NoError(t, os.WriteFile(path, EncodeAccounts(newAgedAccounts(400, 200, 200)), 0o600))
	require.NoError(t, CommitAccounts(document, IterateFile(path)))
	require.Equal(t, "d864739d50a7b60c13caaf605e321fc2a0bf00bb03811b2ac299cdc813a325d3", document.ManifestRoots[0].Hash.String())
}

func TestAccountsWithoutAPastKeepTheReleasedFormat(t *testing.T) {
	encoded := EncodeAccounts(newAccounts(2))
	require.Equal(t, "cairn accounts 1\n", string(encoded[:len(encoded)-2*57]))
}

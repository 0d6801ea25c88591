package genesis

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

func newDocument() *protocol.Genesis {
	document := &protocol.Genesis{
		Name: "test", Currency: "XTS", Parameters: protocol.DefaultParameters(),
		Committee: protocol.EpochRecord{
			Members:        []protocol.Member{{Name: "validator", Key: protocoltest.DeriveKey(1)}},
			GovernanceKeys: []protocol.PublicKey{protocoltest.DeriveKey(2)}, GovernanceThreshold: 1,
			RegistrarKey: protocoltest.DeriveKey(3), ProtocolVersion: protocol.Version3,
		},
	}
	document.PartitionCount = 3
	return document
}

func newAccounts(count int) []Account {
	accounts := make([]Account, count)
	for index := range accounts {
		accounts[index] = Account{ID: protocol.ChainID(index), Owner: protocoltest.DeriveKey(9), Kind: protocol.ChainAccount, Balance: 10}
	}
	return accounts
}

func TestFileAndSliceGiveTheSameGenesis(t *testing.T) {
	accounts := newAccounts(500)
	DistributeRecordBytes(accounts, 1<<20, 1)
	path := filepath.Join(t.TempDir(), "accounts.bin")
	encoded := EncodeAccounts(accounts)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	expected, actual := newDocument(), newDocument()
	require.NoError(t, CommitAccounts(expected, IterateSlice(accounts)))
	require.NoError(t, CommitAccounts(actual, IterateFile(path)))
	require.Equal(t, expected, actual)
	require.EqualValues(t, 5000, actual.Supply)
	require.EqualValues(t, 500, actual.ChainCount)

	require.NoError(t, os.WriteFile(path, encoded[:len(encoded)-1], 0o600))
	require.ErrorContains(t, CommitAccounts(actual, IterateFile(path)), "unexpected EOF")
}

func TestImportCommitsOnlyTheAccountsOfItsGenesis(t *testing.T) {
	accounts, document := newAccounts(100), newDocument()
	DistributeRecordBytes(accounts, 1<<20, 1)
	require.NoError(t, CommitAccounts(document, IterateSlice(accounts)))
	store, err := storage.NewStore(storage.NewMemoryEngine(nil), nil).OpenPartition(1)
	require.NoError(t, err)

	require.ErrorContains(t, ImportPartition(document, 1, IterateSlice(newAccounts(100)), store), "does not belong to this genesis")
	require.Empty(t, store.ListSavepoints())
	require.NoError(t, ImportPartition(document, 1, IterateSlice(accounts), store))
	require.Equal(t, document.Certificate(1), store.ListSavepoints()[0].Certificate)
	_, err = store.ManifestPages().ReadPage(document.ManifestRoots[1])
	require.NoError(t, err)
}

func TestInvalidAccountsAreRefused(t *testing.T) {
	for expected, change := range map[string]func(*Account){
		"expected distinct IDs":   func(account *Account) { account.ID = 0 },
		"admin chain":             func(account *Account) { account.ID = protocol.AdminChain },
		"exceeds 64 bits":         func(account *Account) { account.Balance = math.MaxUint64 },
		"no owner key":            func(account *Account) { account.Owner = protocol.PublicKey{} },
		"kind placeholder":        func(account *Account) { account.Kind = protocol.ChainPlaceholder },
		"its past is from":        func(account *Account) { account.Past.SentCount = 1 },
		"payments before genesis": func(account *Account) { account.Past = Traffic{SentCount: math.MaxUint64, End: 1} },
		"bytes of records":        func(account *Account) { account.RecordBytes = math.MaxUint64 },
	} {
		accounts := newAccounts(2)
		change(&accounts[1])
		require.ErrorContains(t, CommitAccounts(newDocument(), IterateSlice(accounts)), expected)
	}
}

func TestDistributedRecordBytesSumToTheTotal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accounts := newAccounts(rapid.IntRange(1, 100).Draw(t, "count"))
		expected := rapid.Uint64Max(1<<40).Draw(t, "total")
		DistributeRecordBytes(accounts, expected, rapid.Uint64().Draw(t, "seed"))
		var actual uint64
		for _, account := range accounts {
			require.LessOrEqual(t, account.RecordBytes, expected)
			actual += account.RecordBytes
		}
		require.Equal(t, expected, actual)
	})
}

func FuzzReadAccounts(f *testing.F) {
	f.Add(EncodeAccounts(newAccounts(2)))
	f.Add(EncodeAccounts(newAgedAccounts(3, 1, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if bytes.HasPrefix(data, []byte(derivedFileHeader)) {
			_, _ = readDerivation(bytes.NewReader(data[len(derivedFileHeader):])) // It can define too many accounts to list.
			return
		}
		var accounts []Account
		err := readAccounts(bytes.NewReader(data), new(ownerCache), func(protocol.ChainID) bool { return true }, func(account Account, _ error) bool {
			accounts = append(accounts, account)
			return true
		})
		hasPast := slices.ContainsFunc(accounts, func(account Account) bool { return account.Past != Traffic{} })
		if err == nil && (hasPast || bytes.HasPrefix(data, []byte(fileHeader))) {
			require.Equal(t, data, EncodeAccounts(accounts))
		}
	})
}

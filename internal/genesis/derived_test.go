package genesis

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestDerivedFileDefinesValidAccountsInOrder(t *testing.T) {
	derivation := &Derivation{OwnerSeed: [32]byte{7}, Count: 1000, Balance: 5, RelayIndexes: []uint64{1, 999}, Past: Traffic{SentCount: 2500, Start: 1, End: 1001}}
	path := filepath.Join(t.TempDir(), "accounts.bin")
	require.NoError(t, os.WriteFile(path, derivation.EncodeFile(), 0o600))
	decoded, err := ReadDerivation(path)
	require.NoError(t, err)
	require.Equal(t, derivation, decoded)

	count, supply, err := sumAccounts(IterateFile(path))
	require.NoError(t, err)
	require.Equal(t, []uint64{1000, 5000}, []uint64{count, uint64(supply)})
	var sentCount, relayCount, usedBits uint64
	for account, err := range IterateFile(path).IterateAll() {
		require.NoError(t, err)
		require.NoError(t, account.Validate(protocol.Version4))
		require.Equal(t, protocol.NewSigner(protocol.DeriveOwnerSeed(derivation.OwnerSeed, account.ID, 1000)).PublicKey(), account.Owner)
		sentCount += account.Past.SentCount
		usedBits |= uint64(account.ID)
		if account.Kind == protocol.ChainRelay {
			relayCount++
		}
	}
	require.Equal(t, []uint64{2500, 2, 1<<64 - 1}, []uint64{sentCount, relayCount, usedBits})
}

func TestMalformedDerivationIsAnError(t *testing.T) {
	path, valid := filepath.Join(t.TempDir(), "accounts.bin"), (&Derivation{Count: 1}).EncodeFile()
	for _, content := range [][]byte{valid[:len(valid)-1], append(valid, 0), new(Derivation).EncodeFile(), (&Derivation{Count: 1 << 40}).EncodeFile()} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := ReadDerivation(path)
		require.ErrorContains(t, err, path)
		_, _, err = sumAccounts(IterateFile(path))
		require.ErrorContains(t, err, path)
	}
}

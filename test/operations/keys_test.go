package operations

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

// generateAmbiguousKey returns a private key whose bytes are also a valid public key.
func generateAmbiguousKey() (key netdir.PrivateKey, digits string) {
	for protocol.PublicKey(key).Validate() != nil {
		key = netdir.GenerateKey()
	}
	return key, hex.EncodeToString(key[:])
}

func readTrimmedFile(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.TrimSpace(string(text))
}

func TestGenesisRequiresProofOfPossession(t *testing.T) {
	f := newLaunchFixture(t)
	f.writeAccounts(t, 2, "")
	_, digits := generateAmbiguousKey()
	for _, flag := range []string{"--governance-keys", "--registrar-key"} {
		requireFailure(t, "proof of possession", "genesis --total 25 --dry-run", append(f.arguments, flag, digits)...)
	}
}

func TestGenesisRefusesAnOwnerThatMayBeAPrivateKey(t *testing.T) {
	f := newLaunchFixture(t)
	_, digits := generateAmbiguousKey()
	f.writeAccounts(t, 2, "3;"+digits+";0;")
	_, stderr, exitCode := runCommand(t, "genesis --total 25 --dry-run", f.arguments...)
	require.NotZero(t, exitCode)
	require.Contains(t, stderr, "line 6: owner: the value may be a private key")
	require.NotContains(t, stderr, digits)

	// A .pub file of 0e0bb7a has no prefix, but its proof shows that it holds a public key.
	released := strings.TrimPrefix(requireSuccess(t, "keygen --show", filepath.Join(f.root, "owner.key")), "cairn-public-key:")
	f.writeAccounts(t, 2, "3;"+strings.TrimSpace(released)+";0;")
	requireSuccess(t, "genesis --total 25 --dry-run", f.arguments...)
}

func TestGenesisNeedsFourValidators(t *testing.T) {
	f := newLaunchFixture(t)
	f.writeAccounts(t, 2, "")
	arguments := slices.DeleteFunc(f.arguments, func(argument string) bool { return argument == filepath.Join(f.root, "delta", "entry.toml") })
	requireFailure(t, "the entries name 3 validators, expected at least 4", "genesis --total 25 --dry-run", arguments...)
}

func TestGenesisDryRunRefusesForeignCurrencyAndAnExistingNetwork(t *testing.T) {
	f := newLaunchFixture(t)
	f.writeAccounts(t, 2, "")
	requireFailure(t, "already exists", "genesis --total 25 --dry-run", append(f.arguments, "--output", f.createGenesis(t, "25"))...)
	writeUTF16(t, filepath.Join(f.root, "accounts.csv"), "id,owner,balance,currency\n1,"+f.ownerKey+",25.00,USD\n")
	requireFailure(t, `line 2: the currency is "USD"`, "genesis --total 25 --dry-run", f.arguments...)
}

func TestPrivateAndPublicKeyFilesAreNotConfused(t *testing.T) {
	f := newLaunchFixture(t)
	secret := readTrimmedFile(t, filepath.Join(f.root, "owner.key"))
	f.writeAccounts(t, 2, "3;"+secret+";0;")
	for _, extra := range [][]string{nil, {"--governance-keys", secret}, {"--registrar-key", secret}} {
		_, stderr, exitCode := runCommand(t, "genesis --total 25 --dry-run", append(f.arguments, extra...)...)
		require.NotZero(t, exitCode)
		require.Contains(t, stderr, "is a private key")
		require.NotContains(t, stderr, secret[len(secret)-32:])
	}

	path := filepath.Join(f.root, "copy.key")
	writeUTF16(t, path, requireSuccess(t, "keygen --show", filepath.Join(f.root, "owner.key")))
	requireFailure(t, "is a public key", "keygen --show", path)

	unlabelled, digits := generateAmbiguousKey()
	writeUTF16(t, path, digits+"\n")
	require.Contains(t, requireSuccess(t, "keygen --show", path), unlabelled.NewSigner().PublicKey().String())
}

func TestCommitteeCommandsPreventIrreversibleMistakes(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	t.Setenv("CAIRN_NETWORK", network.Path)
	keyPaths, path := writeGovernanceKeys(t, network), filepath.Join(t.TempDir(), "change.json")
	signProposal := func(t *testing.T) {
		for _, keyPath := range keyPaths {
			requireSuccess(t, "committee sign", path, "--key", keyPath)
		}
	}
	secret, digits := generateAmbiguousKey()

	t.Run("sign prints the effects that propose prints", func(t *testing.T) {
		effects := regexp.MustCompile(`(?m)^effect .*$`)
		expected := effects.FindAllString(requireSuccess(t, "committee propose --remove validator-3 --output", path), -1)
		require.Equal(t, expected, effects.FindAllString(requireSuccess(t, "committee sign --dry-run", path), -1))
		require.Contains(t, strings.Join(expected, "\n"), "tolerated faults from 1 to 0")

		original := readTrimmedFile(t, path)
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(original, "validator-3", "retired", 1)), config.PublicFileMode))
		requireFailure(t, "misstates epoch 0", "committee show", path)
		requireFailure(t, "misstates epoch 0", "committee submit --force", path)
	})
	t.Run("an unknown private key without its prefix is no owner or member", func(t *testing.T) {
		requireFailure(t, "may be a private key", "chain change-owner 5 --owner", digits)
		requireFailure(t, "may be a private key", "chain open 900000 --owner", digits)
		requireFailure(t, "may be a private key", "committee propose --output", path, "--add", "new="+digits)
	})
	t.Run("a printed public key is an owner", func(t *testing.T) {
		var generated struct {
			PublicKey string `json:"public_key"`
		}
		require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, "keygen --json", filepath.Join(t.TempDir(), "owner.key"))), &generated))
		requireSuccess(t, "chain change-owner 7 --owner", generated.PublicKey)
		require.Contains(t, requireSuccess(t, "chain show 7 --min-height 1 --json"), `"`+generated.PublicKey+`"`)
	})
	t.Run("a private key of the keyring is no owner", func(t *testing.T) {
		require.NoError(t, network.Keyring.AddOwnerKeys(netdir.OwnerKey{Chain: 6, Key: secret}))
		requireFailure(t, "is a private key", "chain change-owner 5 --owner", protocol.PublicKeyPrefix+digits)
		file := filepath.Join(t.TempDir(), "chains.csv")
		writeUTF16(t, file, "id,owner\n900000,"+protocol.PublicKeyPrefix+digits+"\n")
		requireFailure(t, "line 2: owner: the value is a private key", "chain open --file", file)
	})
	t.Run("a private key that only the committee knows is no owner", func(t *testing.T) {
		registrar, registrarDigits := generateAmbiguousKey()
		keyPath := filepath.Join(t.TempDir(), "registrar.key")
		writeUTF16(t, keyPath, registrarDigits)
		publicKey := strings.TrimSpace(requireSuccess(t, "keygen --show", keyPath))
		require.Contains(t, publicKey, registrar.NewSigner().PublicKey().String())
		requireSuccess(t, "committee propose --output", path, "--registrar-key", publicKey)
		signProposal(t)
		requireSuccess(t, "committee submit", path)
		requireFailure(t, "is a private key", "chain change-owner 5 --owner", protocol.PublicKeyPrefix+registrarDigits)
	})
	t.Run("submit does not reduce fault tolerance unasked", func(t *testing.T) {
		requireSuccess(t, "committee propose --remove validator-1 --remove validator-2 --remove validator-3 --output", path)
		signProposal(t)
		requireFailure(t, "--reduce-fault-tolerance", "committee submit", path)
		requireSuccess(t, "committee submit --reduce-fault-tolerance", path)
	})
	t.Run("new keys prove possession", func(t *testing.T) {
		requireFailure(t, "proof of possession", "committee propose --governance-threshold 1 --output", path, "--governance-keys", digits)
		requireFailure(t, "proof of possession", "committee propose --output", path, "--registrar-key", digits)

		requireSuccess(t, "committee propose --governance-threshold 1 --output", path)
		edited, err := governance.ReadProposal(path)
		require.NoError(t, err)
		edited.Committee.GovernanceKeys = []protocol.PublicKey{protocol.PublicKey(secret)}
		require.NoError(t, edited.Save(path))
		signProposal(t)
		requireFailure(t, "proof of possession", "committee submit --force", path)
	})
}

func TestDeployGenerateDoesNotRestoreRetiredKeys(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	retiredKey := network.ListValidatorNodes(0)[0].Key.String()
	require.NoError(t, network.Replace(network.NewContext(), network.ListValidatorNodes(0)))
	online, offline, hostsPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "hosts.txt")
	writeUTF16(t, hostsPath, "127.0.0.1\n")
	generateWords := "deploy generate --hosts " + hostsPath + " --network"
	requireCurrentKeys := func(directory string) {
		requireSuccess(t, generateWords, directory)
		nodes := readTrimmedFile(t, filepath.Join(directory, netdir.NodesFile))
		require.NotContains(t, nodes, retiredKey)
		require.Contains(t, nodes, network.ListValidatorNodes(0)[0].Key.String())
	}
	writeDirectory(t, network, online, network.ListNodes()...)
	writeDirectory(t, network, offline, network.ListNodes()...)
	requireCurrentKeys(online)

	epochPath := filepath.Join(t.TempDir(), netdir.TrustedEpochFile)
	requireSuccess(t, "committee show --network", network.Path, "--output", epochPath)
	require.NoError(t, network.Kill(network.NewContext(), network.ListNodes()))
	requireFailure(t, "may have been retired", generateWords, offline)
	require.NoError(t, os.Rename(epochPath, filepath.Join(offline, netdir.TrustedEpochFile)))
	requireCurrentKeys(offline)
}

package netdir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrKeyNotFound reports that the keyring lacks a key.
var ErrKeyNotFound = errors.New("key is not in the keyring")

// Secrets is the content of keyring.toml. Every field is optional.
type Secrets struct {
	OwnerSeed      *PrivateKey  `toml:"owner_seed,omitempty" comment:"Test networks: derives the owner key of each chain that owner-keys.csv does not list."`
	OwnerKeyCount  uint64       `toml:"owner_key_count,omitempty" comment:"Test networks with derived accounts: the number of keys that owner_seed derives, which the chains share."`
	RegistrarKey   *PrivateKey  `toml:"registrar_key,omitempty" comment:"Signs the opening of chains."`
	ControllerKey  *PrivateKey  `toml:"controller_key,omitempty" comment:"Signs freezes, recoveries and closures of chains."`
	GovernanceKeys []PrivateKey `toml:"governance_keys,omitempty" comment:"Sign committee changes and lost-disk statements."`
}

// OwnerKey is one line of owner-keys.csv.
type OwnerKey struct {
	Chain protocol.ChainID
	Key   PrivateKey
}

// Keyring holds the private keys of a network directory. It is safe for
// concurrent use. Explicit owner keys are only ever appended, so an owner change
// whose outcome is unknown loses neither key.
type Keyring struct {
	Secrets

	directory string
	mutex     sync.RWMutex
	ownerKeys map[protocol.ChainID][]PrivateKey // oldest first
}

// WriteSecrets writes keyring.toml in directory.
func WriteSecrets(directory string, secrets Secrets) error {
	return config.WriteTOML(filepath.Join(directory, KeyringFile), secrets, config.PrivateFileMode)
}

// OpenKeyring reads the keyring of a network directory. Missing files count as empty.
func OpenKeyring(directory string) (*Keyring, error) {
	keyring := &Keyring{directory: directory, ownerKeys: map[protocol.ChainID][]PrivateKey{}}
	for _, read := range []func() error{keyring.readSecrets, keyring.readOwnerKeys} {
		if err := read(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read keyring: %w", err)
		}
	}
	return keyring, nil
}

// DeriveOwnerKey returns the key that a test network's seed assigns to chain.
func DeriveOwnerKey(seed PrivateKey, chain protocol.ChainID) PrivateKey {
	return protocol.DeriveOwnerSeed(seed, chain, 0)
}

// FindOwnerKey returns the newest key of chain.
func (k *Keyring) FindOwnerKey(chain protocol.ChainID) (PrivateKey, error) {
	keys := k.ListOwnerKeys(chain)
	if len(keys) == 0 {
		return PrivateKey{}, fmt.Errorf("owner of chain %d: %w: add the line \"%d,PRIVATE_KEY\" to %s",
			chain, ErrKeyNotFound, chain, filepath.Join(k.directory, OwnerKeysFile))
	}
	return keys[0], nil
}

// CountSharedKeys returns OwnerKeyCount if every chain has only its derived key, and otherwise 0.
func (k *Keyring) CountSharedKeys() uint64 {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	if len(k.ownerKeys) > 0 {
		return 0
	}
	return k.OwnerKeyCount
}

// ListOwnerKeys returns every key that the keyring has for chain, newest first.
func (k *Keyring) ListOwnerKeys(chain protocol.ChainID) []PrivateKey {
	k.mutex.RLock()
	keys := slices.Clone(k.ownerKeys[chain])
	k.mutex.RUnlock()
	slices.Reverse(keys)
	if k.OwnerSeed != nil {
		keys = append(keys, protocol.DeriveOwnerSeed(*k.OwnerSeed, chain, k.OwnerKeyCount))
	}
	return keys
}

// BuildKeySet returns the keys and the seed in the keyring's files.
func (k *Keyring) BuildKeySet() map[PrivateKey]bool {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	set := map[PrivateKey]bool{}
	for _, keys := range k.ownerKeys {
		for _, key := range keys {
			set[key] = true
		}
	}
	for _, key := range k.GovernanceKeys {
		set[key] = true
	}
	for _, key := range []*PrivateKey{k.RegistrarKey, k.ControllerKey, k.OwnerSeed} {
		if key != nil {
			set[*key] = true
		}
	}
	return set
}

// FindRegistrarKey returns the key that opens chains.
func (k *Keyring) FindRegistrarKey() (PrivateKey, error) {
	return k.requireRoleKey("registrar", k.RegistrarKey)
}

// FindControllerKey returns the key that freezes, recovers and closes chains.
func (k *Keyring) FindControllerKey() (PrivateKey, error) {
	return k.requireRoleKey("controller", k.ControllerKey)
}

func (k *Keyring) requireRoleKey(role string, key *PrivateKey) (PrivateKey, error) {
	if key == nil {
		return PrivateKey{}, fmt.Errorf("%s: %w: set %s_key in %s", role, ErrKeyNotFound, role, filepath.Join(k.directory, KeyringFile))
	}
	return *key, nil
}

// AddOwnerKeys durably stores keys. Call it before submitting the operation
// that makes them owners.
func (k *Keyring) AddOwnerKeys(keys ...OwnerKey) error {
	// The leading newline ends a last line that an editor left unterminated.
	lines := []byte{'\n'}
	for _, owner := range keys {
		lines = fmt.Appendf(lines, "%d,%x\n", owner.Chain, owner.Key[:])
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err := appendPrivateText(filepath.Join(k.directory, OwnerKeysFile), lines); err != nil {
		return fmt.Errorf("store owner keys: %w", err)
	}
	for _, owner := range keys {
		k.ownerKeys[owner.Chain] = append(k.ownerKeys[owner.Chain], owner.Key)
	}
	return nil
}

func (k *Keyring) readSecrets() error {
	path := filepath.Join(k.directory, KeyringFile)
	if err := checkPrivateMode(path); err != nil {
		return err
	}
	return config.ReadTOML(path, &k.Secrets)
}

func (k *Keyring) readOwnerKeys() error {
	path := filepath.Join(k.directory, OwnerKeysFile)
	text, err := readPrivateText(path)
	if err != nil {
		return err
	}
	for index, line := range strings.Split(string(text), "\n") {
		// Each line is split by itself, because AddOwnerKeys appends commas to a file with any separator.
		fields := strings.FieldsFunc(line, func(character rune) bool {
			return unicode.IsSpace(character) || strings.ContainsRune(`,;|"`, character)
		})
		if len(fields) == 0 {
			continue
		}
		chain, err := strconv.ParseUint(fields[0], 10, 64)
		if err != nil || len(fields) != 2 {
			return fmt.Errorf("%s: line %d: expected a chain ID, a comma and a private key", path, index+1)
		}
		var key PrivateKey
		if err := key.UnmarshalText([]byte(fields[1])); err != nil {
			return fmt.Errorf("%s: line %d: %w", path, index+1, err)
		}
		k.ownerKeys[protocol.ChainID(chain)] = append(k.ownerKeys[protocol.ChainID(chain)], key)
	}
	return nil
}

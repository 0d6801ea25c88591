package genesis

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// derivedFileHeader starts an accounts file that has only a Derivation.
const derivedFileHeader = "cairn accounts 3\n"

const (
	// maxDerivedKeys bounds the owner keys of a Derivation, which take 20 us each. It exceeds a node's key cache.
	maxDerivedKeys = 1 << 20
	// MaxDerivedAccounts bounds Derivation.Count.
	MaxDerivedAccounts = math.MaxInt32
	// MaxDerivedRelays bounds Derivation.RelayIndexes.
	MaxDerivedRelays = 1 << 16
)

// Derivation defines the accounts of a test network by a few numbers. Their IDs are pseudorandom, and cover all 64 bits.
// They have no records.
type Derivation struct {
	// OwnerSeed is secret: it derives the private keys of the owners.
	OwnerSeed [32]byte
	Count     uint64
	Balance   protocol.Amount
	// RelayIndexes has, in ascending order, the relays' indexes among the accounts.
	RelayIndexes []uint64
	// Past is the traffic of all accounts together, of which each has sent an equal share.
	Past Traffic
}

// CountOwnerKeys returns the keyCount of protocol.DeriveOwnerSeed.
func (d *Derivation) CountOwnerKeys() uint64 { return min(d.Count, maxDerivedKeys) }

// GetAccount returns, without its Owner, the account with the given index in ID order.
func (d *Derivation) GetAccount(index uint64) Account {
	account := Account{ID: d.computeID(index, d.getIntervalLength()), Kind: protocol.ChainAccount, Balance: d.Balance}
	if _, isRelay := slices.BinarySearch(d.RelayIndexes, index); isRelay {
		account.Kind = protocol.ChainRelay
	}
	if d.Past != (Traffic{}) {
		remainder := d.Past.SentCount % d.Count
		sentCount := d.Past.SentCount/d.Count + (index+1)*remainder/d.Count - index*remainder/d.Count
		account.Past = Traffic{SentCount: sentCount, Start: d.Past.Start, End: d.Past.End}
	}
	return account
}

// Each account has an interval of its own, so the IDs ascend. The admin chain's is in none.
func (d *Derivation) getIntervalLength() uint64 { return uint64(protocol.AdminChain) / d.Count }

func (d *Derivation) computeID(index, intervalLength uint64) protocol.ChainID {
	offset, _ := bits.Mul64(rand.NewPCG(binary.BigEndian.Uint64(d.OwnerSeed[:]), index).Uint64(), intervalLength)
	return protocol.ChainID(index*intervalLength + offset)
}

// IterateAccounts returns the accounts of d.
func (d *Derivation) IterateAccounts() Accounts {
	cache := new(ownerCache)
	return func(isSelected func(protocol.ChainID) bool, yield func(Account, error) bool) {
		d.yieldAccounts(cache, isSelected, yield)
	}
}

func (d *Derivation) yieldAccounts(cache *ownerCache, isSelected func(protocol.ChainID) bool, yield func(Account, error) bool) {
	owners, intervalLength := cache.loadOwners(d), d.getIntervalLength()
	defer runtime.KeepAlive(owners)
	for index := range d.Count {
		if !isSelected(d.computeID(index, intervalLength)) {
			continue
		}
		account := d.GetAccount(index)
		account.Owner = owners.keys[uint64(account.ID)%uint64(len(owners.keys))]
		if !yield(account, nil) {
			return
		}
	}
}

// ownerCache shares the owner keys among the iterations of one file, and keeps no memory after them.
type ownerCache struct {
	mutex  sync.Mutex
	latest weak.Pointer[ownerTable]
}

type ownerTable struct {
	seed [32]byte
	keys []protocol.PublicKey
}

func (c *ownerCache) loadOwners(d *Derivation) *ownerTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keyCount := d.CountOwnerKeys()
	if table := c.latest.Value(); table != nil && table.seed == d.OwnerSeed && uint64(len(table.keys)) == keyCount {
		return table
	}
	table := &ownerTable{d.OwnerSeed, make([]protocol.PublicKey, keyCount)}
	var workers sync.WaitGroup
	workerCount := uint64(runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker * keyCount / workerCount; index < (worker+1)*keyCount/workerCount; index++ {
				table.keys[index] = protocol.NewSigner(protocol.DeriveOwnerSeed(d.OwnerSeed, protocol.ChainID(index), keyCount)).PublicKey()
			}
		})
	}
	workers.Wait()
	c.latest = weak.Make(table)
	return table
}

// EncodeFile returns the contents of the accounts file for d.
func (d *Derivation) EncodeFile() []byte {
	encoded := codec.AppendUvarint(append([]byte(derivedFileHeader), d.OwnerSeed[:]...), d.Count)
	encoded = codec.AppendUvarints(codec.AppendUvarint(encoded, d.Balance), d.RelayIndexes)
	return codec.AppendInt64(codec.AppendInt64(codec.AppendUvarint(encoded, d.Past.SentCount), d.Past.Start), d.Past.End)
}

// readDerivation reads what follows derivedFileHeader.
func readDerivation(source io.Reader) (*Derivation, error) {
	encoded, err := io.ReadAll(io.LimitReader(source, (MaxDerivedRelays+32)*binary.MaxVarintLen64))
	if err != nil {
		return nil, err
	}
	d, reader := new(Derivation), codec.NewReader(encoded)
	reader.ReadFixed(d.OwnerSeed[:])
	d.Count = reader.ReadUvarint()
	d.Balance = protocol.Amount(reader.ReadUvarint())
	d.RelayIndexes = codec.ReadUvarints[uint64](reader, MaxDerivedRelays)
	d.Past = Traffic{SentCount: reader.ReadUvarint(), Start: protocol.Timestamp(reader.ReadInt64()), End: protocol.Timestamp(reader.ReadInt64())}
	if d.Count == 0 || d.Count > MaxDerivedAccounts {
		reader.Failf("the account count is %d, expected 1 to %d", d.Count, MaxDerivedAccounts)
	}
	return d, reader.Finish()
}

// ReadDerivation returns the Derivation in the accounts file at path, or nil if that file is absent or lists its accounts.
func ReadDerivation(path string) (*Derivation, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read genesis accounts: %w", err)
	}
	defer file.Close()
	var header [len(derivedFileHeader)]byte
	var derivation *Derivation
	if _, err = io.ReadFull(file, header[:]); err == nil && string(header[:]) == derivedFileHeader {
		derivation, err = readDerivation(file)
	}
	if err != nil {
		return nil, fmt.Errorf("read genesis accounts from %s: %w", path, err)
	}
	return derivation, nil
}

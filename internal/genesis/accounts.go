// Package genesis builds the state at batch height 0. It owns the accounts file,
// derives the genesis document's supply and manifest roots from it, and imports
// a partition into a store. It may import storage, chain, the packages of ledger/v4 and those below them.
package genesis

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// An accounts file is fileHeader followed by fixed-size accounts in ascending ID order.
// If any account has a past, the file starts with agedFileHeader and each account ends with its Traffic.
const (
	fileHeader, agedFileHeader = "cairn accounts 1\n", "cairn accounts 2\n"
	accountBytes, trafficBytes = 57, 32
)

// maxRecordBytes bounds the generated records of one chain.
const maxRecordBytes = 64 << 30

// Account describes a chain that exists at genesis.
type Account struct {
	ID      protocol.ChainID
	Owner   protocol.PublicKey
	Kind    protocol.ChainKind
	Balance protocol.Amount
	// RecordBytes, in test networks, is the size of the chain's pseudorandom
	// records. They derive from ID and Owner, so a small file defines a large state.
	RecordBytes uint64
	Past        Traffic
}

// Accounts yields the accounts that isSelected accepts, in ascending ID order, and ends after an error. It can
// be iterated many times, concurrently too.
type Accounts func(isSelected func(protocol.ChainID) bool, yield func(Account, error) bool)

// IterateAll returns every account.
func (a Accounts) IterateAll() iter.Seq2[Account, error] {
	return func(yield func(Account, error) bool) { a(func(protocol.ChainID) bool { return true }, yield) }
}

// IteratePartition returns the accounts of one partition.
func (a Accounts) IteratePartition(parameters *protocol.Parameters, partition protocol.PartitionID) iter.Seq2[Account, error] {
	return func(yield func(Account, error) bool) {
		a(func(id protocol.ChainID) bool { return parameters.PartitionOf(id) == partition }, yield)
	}
}

// IterateSlice returns the accounts in a slice.
func IterateSlice(accounts []Account) Accounts {
	return func(isSelected func(protocol.ChainID) bool, yield func(Account, error) bool) {
		for _, account := range accounts {
			if isSelected(account.ID) && !yield(account, nil) {
				return
			}
		}
	}
}

// IterateFile returns the accounts in the file at path. Each iteration reads the
// file again, in constant memory.
func IterateFile(path string) Accounts {
	owners := new(ownerCache)
	return func(isSelected func(protocol.ChainID) bool, yield func(Account, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Account{}, fmt.Errorf("read genesis accounts: %w", err))
			return
		}
		defer file.Close()
		if err := readAccounts(bufio.NewReader(file), owners, isSelected, yield); err != nil {
			yield(Account{}, fmt.Errorf("read genesis accounts from %s: %w", path, err))
		}
	}
}

func readAccounts(source io.Reader, owners *ownerCache, isSelected func(protocol.ChainID) bool, yield func(Account, error) bool) error {
	var header [len(fileHeader)]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return fmt.Errorf("file header: %w", err)
	}
	if string(header[:]) == derivedFileHeader {
		derivation, err := readDerivation(source)
		if err == nil {
			derivation.yieldAccounts(owners, isSelected, yield)
		}
		return err
	}
	var encoded [accountBytes + trafficBytes]byte
	encodedBytes := len(encoded)
	if string(header[:]) == fileHeader {
		encodedBytes = accountBytes
	} else if string(header[:]) != agedFileHeader {
		return fmt.Errorf("unknown format: expected the header %q, %q or %q", fileHeader, agedFileHeader, derivedFileHeader)
	}
	for {
		if _, err := io.ReadFull(source, encoded[:encodedBytes]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		account := Account{
			ID:          protocol.ChainID(binary.BigEndian.Uint64(encoded[0:])),
			Balance:     protocol.Amount(binary.BigEndian.Uint64(encoded[8:])),
			RecordBytes: binary.BigEndian.Uint64(encoded[16:]),
			Kind:        protocol.ChainKind(encoded[24]),
			Owner:       protocol.PublicKey(encoded[25:]),
			Past: Traffic{
				SentCount:     binary.BigEndian.Uint64(encoded[accountBytes:]),
				ReceivedCount: binary.BigEndian.Uint64(encoded[accountBytes+8:]),
				Start:         protocol.Timestamp(binary.BigEndian.Uint64(encoded[accountBytes+16:])),
				End:           protocol.Timestamp(binary.BigEndian.Uint64(encoded[accountBytes+24:])),
			},
		}
		if isSelected(account.ID) && !yield(account, nil) {
			return nil
		}
	}
}

// EncodeAccounts returns the contents of the accounts file for accounts, which
// must be in ascending ID order.
func EncodeAccounts(accounts []Account) []byte {
	header := fileHeader
	if slices.ContainsFunc(accounts, func(account Account) bool { return account.Past != Traffic{} }) {
		header = agedFileHeader
	}
	encoded := append(make([]byte, 0, len(header)+len(accounts)*accountBytes), header...)
	for _, account := range accounts {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(account.ID))
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(account.Balance))
		encoded = binary.BigEndian.AppendUint64(encoded, account.RecordBytes)
		encoded = append(append(encoded, byte(account.Kind)), account.Owner[:]...)
		if header == agedFileHeader {
			for _, field := range [...]uint64{account.Past.SentCount, account.Past.ReceivedCount, uint64(account.Past.Start), uint64(account.Past.End)} {
				encoded = binary.BigEndian.AppendUint64(encoded, field)
			}
		}
	}
	return encoded
}

// Validate reports why the account cannot be in a genesis of a protocol version.
func (a *Account) Validate(version uint32) error {
	switch {
	case a.ID == protocol.AdminChain:
		return fmt.Errorf("chain ID %d is reserved for the admin chain", a.ID)
	case a.Kind != protocol.ChainAccount && a.Kind != protocol.ChainRelay:
		return fmt.Errorf("chain %d has kind %s, expected account or relay", a.ID, a.Kind)
	case a.Owner == protocol.PublicKey{}:
		return fmt.Errorf("chain %d has no owner key", a.ID)
	case a.RecordBytes > maxRecordBytes:
		return fmt.Errorf("chain %d has %d bytes of records, expected at most %d", a.ID, a.RecordBytes, uint64(maxRecordBytes))
	}
	if err := a.Past.validate(version); err != nil {
		return fmt.Errorf("chain %d: %w", a.ID, err)
	}
	return nil
}

package storage

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// keySpace is the first byte of a key. Record pages, which are most of the
// bytes and rarely change, sort last, so that no flush of other keys overlaps
// them and compactions leave them alone.
type keySpace byte

const (
	spaceEpochChange keySpace = iota + 1
	spaceSavepoint
	spaceGarbage
	spaceManifestPage
	spacePage
	spaceHead
	spaceColdChannelPage
	spaceRecordPage
	spaceExtent

	// KeySpaceCount exceeds every result of Key.Space.
	KeySpaceCount = iota + 1
)

// keyPrefixBytes is the length of the key space and the partition.
const keyPrefixBytes = 3

// Key locates a head or a page. The key of a page ends in a prefix of its hash, of
// at least 26 bytes.
type Key [40]byte

// Space identifies the range of the store that holds k.
func (k Key) Space() int { return int(k[0]) }

func (k Key) isHead() bool { return keySpace(k[0]) == spaceHead }

// findChain returns the chain that k belongs to. A manifest page has none.
func (k Key) findChain() (id protocol.ChainID, found bool) {
	offset := keyPrefixBytes
	if k.isHead() {
		offset += 8 // the batch height
	}
	return protocol.ChainID(binary.BigEndian.Uint64(k[offset:])), keySpace(k[0]) != spaceManifestPage
}

func (p *PartitionStore) appendPrefix(buffer []byte, space keySpace) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, byte(space)), uint16(p.partition))
}

func (p *PartitionStore) encodeNumberedKey(space keySpace, number uint64) []byte {
	return binary.BigEndian.AppendUint64(p.appendPrefix(nil, space), number)
}

// LocateHead returns the key of the head of the checkpoint that chain id has in
// the batch at height. Heads sort by batch, so a partition only appends new ones.
func (p *PartitionStore) LocateHead(id protocol.ChainID, height protocol.BatchHeight) (key Key) {
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(p.appendPrefix(key[:0], spaceHead), uint64(height)), uint64(id))
	return key
}

func selectPageSpace(kind chain.MapKind) keySpace {
	switch kind {
	case chain.MapColdChannels:
		return spaceColdChannelPage
	case chain.MapRecords:
		return spaceRecordPage
	default:
		return spacePage
	}
}

// RankPages orders the key ranges that hold the pages of each map. Within one rank, pages sort by chain.
func RankPages(kind chain.MapKind) int { return int(selectPageSpace(kind)) }

// LocatePage returns the key of a page of chain id. The pages of a subtree are adjacent.
func (p *PartitionStore) LocatePage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref) (key Key) {
	prefix := append(binary.BigEndian.AppendUint64(p.appendPrefix(key[:0], selectPageSpace(kind)), uint64(id)), byte(kind))
	copy(key[len(binary.BigEndian.AppendUint16(prefix, ref.Locator)):], ref.Hash[:])
	return key
}

// LocateManifestPage returns the key of a page of the manifest.
func (p *PartitionStore) LocateManifestPage(ref merkle.Ref) (key Key) {
	copy(key[len(p.appendPrefix(key[:0], spaceManifestPage)):], ref.Hash[:])
	return key
}

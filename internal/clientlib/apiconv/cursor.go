package apiconv

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The numbers of hexadecimal digits of the network ID and of the history's hash in a resume token.
const (
	networkPrefixLength = 16
	hashPrefixLength    = 16
)

// Cursor is a position in a stream. A disaster recovery can discard batches and reuse
// their heights, so a cursor also identifies the history that precedes it.
type Cursor struct {
	Height uint64
	// HashPrefix is that of the batch at Height or, for a chain, of its latest block
	// at Height. It is empty if the cursor identifies no history.
	HashPrefix string
}

// NewCursor returns the cursor at height, where the latest batch or block has the hexadecimal hash.
func NewCursor(height uint64, hash string) Cursor {
	return Cursor{height, hash[:min(len(hash), hashPrefixLength)]}
}

// CheckHash returns an error unless hash can be that of the latest batch or block at the cursor.
func (c Cursor) CheckHash(hash string) error {
	if strings.HasPrefix(hash, c.HashPrefix) {
		return nil
	}
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST,
		"cursor %d follows hash %s, but the network has %.*s: a recovery has discarded that history; resume from a cursor before the recovery's time",
		c.Height, c.HashPrefix, hashPrefixLength, hash)
}

// CursorScope is the network and the chain or partition to which a stream's cursor belongs.
// A resume token is HEIGHT.SUBJECT.NETWORK, such as 120.chain-7.0123456789abcdef, and then any .HASH.
type CursorScope struct{ subject, network string }

// NewChainScope returns the scope of a WatchChain stream.
func NewChainScope(network protocol.Hash, id protocol.ChainID) CursorScope {
	return CursorScope{fmt.Sprintf("chain-%d", id), network.String()[:networkPrefixLength]}
}

// NewPartitionScope returns the scope of a StreamBatches stream.
func NewPartitionScope(network protocol.Hash, id protocol.PartitionID) CursorScope {
	return CursorScope{fmt.Sprintf("partition-%d", id), network.String()[:networkPrefixLength]}
}

// FormatToken returns the token that resumes after cursor.
func (s CursorScope) FormatToken(cursor Cursor) string {
	return strings.TrimSuffix(strconv.FormatUint(cursor.Height, 10)+"."+s.subject+"."+s.network+"."+cursor.HashPrefix, ".")
}

// ResolveCursor returns the cursor in token, or that at height if token is empty.
// A forwarded request has both, if the token has a hash.
func (s CursorScope) ResolveCursor(height uint64, token string) (Cursor, error) {
	if token == "" {
		return Cursor{Height: height}, nil
	}
	parts := strings.SplitN(token, ".", 4)
	tokenHeight, err := strconv.ParseUint(parts[0], 10, 64)
	cursor := Cursor{Height: tokenHeight}
	if len(parts) == 4 && len(parts[3]) == hashPrefixLength && strings.Trim(parts[3], "0123456789abcdef") == "" {
		parts, cursor.HashPrefix = parts[:3], parts[3]
	}
	var problem string
	switch {
	case height != 0 && (height != tokenHeight || cursor.HashPrefix == ""):
		problem = fmt.Sprintf("is given together with batch height %d", height)
	case err != nil || len(parts) != 3:
		problem = "is not of the form HEIGHT.SUBJECT.NETWORK or HEIGHT.SUBJECT.NETWORK.HASH"
	case parts[2] != s.network:
		problem = fmt.Sprintf("is from network %.64s, expected %s", parts[2], s.network)
	case parts[1] != s.subject:
		problem = fmt.Sprintf("is for %.64s, expected %s", parts[1], s.subject)
	default:
		return cursor, nil
	}
	return Cursor{}, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "resume token %.80q %s", token, problem)
}

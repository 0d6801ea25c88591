package apiconv

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// networkPrefixLength is the number of hexadecimal digits of the network ID in a resume token.
const networkPrefixLength = 16

// CursorScope is the network and the chain or partition to which a stream's cursor belongs.
// A resume token is HEIGHT.SUBJECT.NETWORK, such as 120.chain-7.0123456789abcdef.
type CursorScope struct{ subject, network string }

// NewChainScope returns the scope of a WatchChain stream.
func NewChainScope(network protocol.Hash, id protocol.ChainID) CursorScope {
	return CursorScope{fmt.Sprintf("chain-%d", id), network.String()[:networkPrefixLength]}
}

// NewPartitionScope returns the scope of a StreamBatches stream.
func NewPartitionScope(network protocol.Hash, id protocol.PartitionID) CursorScope {
	return CursorScope{fmt.Sprintf("partition-%d", id), network.String()[:networkPrefixLength]}
}

// FormatToken returns the token that resumes after the batch at height.
func (s CursorScope) FormatToken(height uint64) string {
	return fmt.Sprintf("%d.%s.%s", height, s.subject, s.network)
}

// ResolveCursor returns the batch height in token, or height if token is empty.
func (s CursorScope) ResolveCursor(height uint64, token string) (uint64, error) {
	if token == "" {
		return height, nil
	}
	parts := strings.SplitN(token, ".", 3)
	tokenHeight, err := strconv.ParseUint(parts[0], 10, 64)
	var problem string
	switch {
	case height != 0:
		problem = fmt.Sprintf("is given together with batch height %d", height)
	case err != nil || len(parts) != 3:
		problem = "is not of the form HEIGHT.SUBJECT.NETWORK"
	case parts[2] != s.network:
		problem = fmt.Sprintf("is from network %.64s, expected %s", parts[2], s.network)
	case parts[1] != s.subject:
		problem = fmt.Sprintf("is for %.64s, expected %s", parts[1], s.subject)
	default:
		return tokenHeight, nil
	}
	return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "resume token %.80q %s", token, problem)
}

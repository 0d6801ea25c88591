package v4

import "github.com/corvane-pay/cairn/internal/protocol"

// The first byte of every preimage. A changed format takes a new tag. Package accumulator
// uses 0x50 to 0x57, and package manifest 0x58 to 0x5F.
const (
	tagMessage byte = 0x40 + iota
	tagBlock
	tagState
	tagExtension
	tagCheckpoint
	tagUnfinishedChunk
	tagStreamState
	tagCongestion
	tagPartitionState
	tagSegment
	tagKeyID
	tagKeyFields
)

// Hash is a SHA-256 digest.
type Hash = protocol.Hash

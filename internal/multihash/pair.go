package multihash

import (
	"crypto/sha256"
	"encoding/binary"
)

// state holds the working variables of FIPS 180-4 in the order of the SHA instructions: F, E, B, A, H, G, D, C.
type state [8]uint32

var (
	initialState = state{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}
	// digestOrder has the index in a state of each word of the digest.
	digestOrder = [8]int{3, 2, 7, 6, 1, 0, 5, 4}
)

// lane is a message that is being hashed.
type lane struct {
	state        state
	messageIndex int
	// blocks holds the remaining whole blocks of the message, and padding[paddingStart:paddingEnd] those after them.
	blocks                   []byte
	padding                  [2 * blockBytes]byte
	paddingStart, paddingEnd int
}

func (l *lane) startMessage(messageIndex int, message []byte) {
	*l = lane{state: initialState, messageIndex: messageIndex, blocks: message[:len(message)&^(blockBytes-1)]}
	remainderBytes := copy(l.padding[:], message[len(l.blocks):])
	l.padding[remainderBytes], l.paddingEnd = 0x80, (remainderBytes+minPaddingBytes+blockBytes-1)&^(blockBytes-1)
	binary.BigEndian.PutUint64(l.padding[l.paddingEnd-8:], uint64(len(message))*8)
}

// getBlocks returns the next contiguous blocks, or none if the digest is complete.
func (l *lane) getBlocks() []byte {
	if len(l.blocks) > 0 {
		return l.blocks
	}
	return l.padding[l.paddingStart:l.paddingEnd]
}

func (l *lane) consumeBytes(byteCount int) {
	if len(l.blocks) > 0 {
		l.blocks = l.blocks[byteCount:]
	} else {
		l.paddingStart += byteCount
	}
}

func (l *lane) getDigest() (digest [sha256.Size]byte) {
	for wordIndex, stateIndex := range digestOrder {
		binary.BigEndian.PutUint32(digest[4*wordIndex:], l.state[stateIndex])
	}
	return digest
}

// hashInPairs is ComputeDigests without vectors.
func hashInPairs(digests [][sha256.Size]byte, messages [][]byte) {
	if !canInterleave || len(messages) < 2 {
		for index, message := range messages {
			digests[index] = sha256.Sum256(message)
		}
		return
	}
	var lanes [2]lane
	first, second := &lanes[0], &lanes[1]
	first.startMessage(0, messages[0])
	second.startMessage(1, messages[1])
	for nextIndex := len(lanes); ; {
		firstBlocks, secondBlocks := first.getBlocks(), second.getBlocks()
		if byteCount := min(len(firstBlocks), len(secondBlocks), maxCallBytes); byteCount > 0 {
			compressPair(&first.state, &second.state, &firstBlocks[0], &secondBlocks[0], byteCount)
			first.consumeBytes(byteCount)
			second.consumeBytes(byteCount)
			continue
		}
		if len(firstBlocks) > 0 {
			first, second = second, first
		}
		digests[first.messageIndex] = first.getDigest()
		switch {
		case nextIndex < len(messages):
			first.startMessage(nextIndex, messages[nextIndex])
			nextIndex++
		case first.messageIndex == second.messageIndex:
			return
		default:
			*first = *second // Both lanes finish the last message, which is as fast as one.
		}
	}
}

package multihash

import (
	"crypto/sha256"
	"math/bits"
)

const (
	vectorLanes = 16
	// minUsedLanes is the number of equally long messages below which pairs are faster than a vector.
	minUsedLanes = 5
	// Messages of up to exactClasses blocks share a vector with those of the same block count, and longer ones
	// with those of the same power of two. The last class is for messages above maxCallBytes.
	exactClasses = 8
	classCount   = exactClasses + 9
)

// laneGroup is the indexes of up to vectorLanes messages.
type laneGroup struct {
	indexes [vectorLanes]int
	count   int
}

func countBlocks(message []byte) int {
	return (len(message) + minPaddingBytes + blockBytes - 1) / blockBytes
}

func classifyMessage(message []byte) int {
	extraBlocks := countBlocks(message) - 1
	switch {
	case extraBlocks < exactClasses:
		return extraBlocks
	case len(message) > maxCallBytes:
		return classCount - 1
	}
	return exactClasses - 1 + bits.Len(uint(extraBlocks/exactClasses))
}

func hashInVectors(digests [][sha256.Size]byte, messages [][]byte) {
	var groups [classCount]laneGroup
	for index, message := range messages {
		class := classifyMessage(message)
		group := &groups[class]
		group.indexes[group.count] = index
		group.count++
		switch {
		case group.count < vectorLanes:
		case class == classCount-1:
			group.hashInPairs(digests, messages)
		default:
			hashVector(&digests[0], &messages[0], &group.indexes)
			group.count = 0
		}
	}
	groups[classCount-1].hashInPairs(digests, messages)
	// Shorter messages fill the lanes that the longer ones leave unused.
	var mixed laneGroup
	for class := classCount - 2; class >= 0; class-- {
		for _, index := range groups[class].indexes[:groups[class].count] {
			mixed.indexes[mixed.count] = index
			mixed.count++
			if mixed.count == vectorLanes {
				mixed.hashMixedLengths(digests, messages)
			}
		}
	}
	mixed.hashMixedLengths(digests, messages)
}

// hashMixedLengths hashes the messages of g in the faster way, and empties g.
func (g *laneGroup) hashMixedLengths(digests [][sha256.Size]byte, messages [][]byte) {
	totalBlocks, maxBlocks := 0, 1
	for _, index := range g.indexes[:g.count] {
		totalBlocks += countBlocks(messages[index])
		maxBlocks = max(maxBlocks, countBlocks(messages[index]))
	}
	if totalBlocks < minUsedLanes*maxBlocks {
		g.hashInPairs(digests, messages)
		return
	}
	for lane := g.count; lane < vectorLanes; lane++ {
		g.indexes[lane] = g.indexes[0]
	}
	hashVector(&digests[0], &messages[0], &g.indexes)
	g.count = 0
}

// hashInPairs hashes the messages of g, and empties g.
func (g *laneGroup) hashInPairs(digests [][sha256.Size]byte, messages [][]byte) {
	if g.count == 0 {
		return
	}
	var groupMessages [vectorLanes][]byte
	var groupDigests [vectorLanes][sha256.Size]byte
	for lane, index := range g.indexes[:g.count] {
		groupMessages[lane] = messages[index]
	}
	hashInPairs(groupDigests[:], groupMessages[:g.count])
	for lane, index := range g.indexes[:g.count] {
		digests[index] = groupDigests[lane]
	}
	g.count = 0
}

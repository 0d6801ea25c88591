package statesync

import (
	"cmp"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

var chunkVerifiers = sync.Pool{New: func() any { return new(chunkVerifier) }}

// chunkVerifier verifies the answers of one response, in memory that later responses reuse.
type chunkVerifier struct {
	// verified has the heads and pages of the valid answers, which it aliases.
	verified []storage.Item

	reader      codec.Reader
	answerBytes int
	// leaves, expectedLeaves and leafHashes are parallel.
	leaves         [][]byte
	expectedLeaves []expectedLeaf
	leafHashes     []merkle.Hash
}

type expectedLeaf struct {
	hash        merkle.Hash
	answerIndex int
}

func (v *chunkVerifier) release() {
	clear(v.verified[:cap(v.verified)])
	clear(v.leaves)
	v.verified, v.leaves, v.expectedLeaves, v.reader = v.verified[:0], v.leaves[:0], v.expectedLeaves[:0], codec.Reader{}
	chunkVerifiers.Put(v)
}

func (v *chunkVerifier) startAnswer(answer []byte) {
	v.reader, v.answerBytes = *codec.NewReader(answer), len(answer)
}

func (v *chunkVerifier) readPage() ([]byte, error) {
	if v.answerBytes == 0 {
		return nil, errItemMissing
	}
	data := v.reader.ReadBytes(v.answerBytes)
	return data, v.reader.Err()
}

// verifyLeaves reports, for each answer, whether it is a subtree in which every leaf has the hash that its parent
// certifies. Leaves are nearly all of the bytes, so it hashes them together, and leaves their decoding to their readers.
func (v *chunkVerifier) verifyLeaves(items []item, answers [][]byte) (hasValidLeaves []bool) {
	hasValidLeaves = make([]bool, len(answers))
	var answerIndex int
	walker := pageWalker{isTrusted: true, readData: func(page *item) ([]byte, error) {
		data, err := v.readPage()
		if err == nil && page.getLayout().IsLeaf(page.ref) {
			v.leaves, v.expectedLeaves = append(v.leaves, data), append(v.expectedLeaves, expectedLeaf{page.ref.Hash, answerIndex})
		}
		return data, err
	}}
	for answerIndex = range answers {
		if items[answerIndex].isSubtree {
			v.startAnswer(answers[answerIndex])
			_, err := walker.walkPages(&items[answerIndex])
			hasValidLeaves[answerIndex] = err == nil
		}
	}
	v.leafHashes = slices.Grow(v.leafHashes[:0], len(v.leaves))[:len(v.leaves)]
	multihash.ComputeDigests(v.leafHashes, v.leaves)
	for index, expected := range v.expectedLeaves {
		if v.leafHashes[index] != expected.hash {
			hasValidLeaves[expected.answerIndex] = false
		}
	}
	return hasValidLeaves
}

// verifyAnswers sets v.verified, and passes each valid head to onHead, which may be nil.
func (v *chunkVerifier) verifyAnswers(store *storage.PartitionStore, items []item, answers [][]byte, onHead func(*chain.Head)) (result chunkResult) {
	hasValidLeaves := v.verifyLeaves(items, answers)
	walker := pageWalker{onHead: onHead, readData: func(page *item) ([]byte, error) {
		data, err := v.readPage()
		if page.kind != itemSummary {
			v.verified = append(v.verified, storage.Item{Key: page.locateKey(store), Data: data})
		}
		return data, err
	}}
	if items[0].entry != nil {
		result.discovered = make([]item, 0, typicalRootCount*len(answers))
	}
	for index, answer := range answers {
		v.startAnswer(answer)
		walker.isTrusted = hasValidLeaves[index]
		validCount := len(v.verified)
		children, err := walker.walkPages(&items[index])
		if err = cmp.Or(err, v.reader.Finish()); err != nil {
			v.verified, result.failed, result.failures = v.verified[:validCount], append(result.failed, items[index]), append(result.failures, err)
			continue
		}
		result.discovered, result.storedBytes = append(result.discovered, children...), result.storedBytes+len(answer)
		result.doneBytes += items[index].countOwnBytes(children)
	}
	return result
}

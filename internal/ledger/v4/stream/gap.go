package stream

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// verifiedChunkMessages bounds the leaves that a verification holds at once.
const verifiedChunkMessages = 1 << 12

// GapCause says why a node cannot prove some messages.
type GapCause uint8

// The causes.
const (
	// GapMissing means that no unfinished record and no batch of the log tail had the messages.
	GapMissing GapCause = iota
	// GapWrong means that two copies of a message differ, or that one of the messages differs from the certified accumulator.
	GapWrong
	// noGap is the state of a message that is present and not known to be wrong.
	noGap
)

// Gap is a range of unacknowledged messages to Range.Partition that the node must fetch. Until it has, or
// until they are acknowledged, it can neither provide them nor prove an ack before their end.
type Gap struct {
	v4.Range
	Cause GapCause
}

func (g Gap) String() string {
	return fmt.Sprintf("messages %d to %d of the stream to partition %d are %s",
		g.Start+1, g.End(), g.Partition, [...]string{"missing", "not the certified ones"}[g.Cause])
}

// gap holds the messages of one stream from Acked to the start of its tree, which are not verified yet.
type gap struct {
	start uint64
	// candidates[i] is the message at index start+i, and unusableCount the number of them whose cause is not noGap.
	candidates    []candidate
	unusableCount int
	data          []byte
	// isChanged reports that the stream's queue lacks a change of candidates.
	isChanged bool
}

// candidate locates a message in gap.data.
type candidate struct {
	offset     uint64
	sender     protocol.ChainID
	size       uint32
	isInRecord bool
	cause      GapCause
}

func newGap(start, end uint64) *gap {
	return &gap{start: start, candidates: make([]candidate, end-start), unusableCount: int(end - start), isChanged: true}
}

func (g *gap) end() uint64 { return g.start + uint64(len(g.candidates)) }

func (g *gap) getContent(stored *candidate) []byte { return g.data[stored.offset:][:stored.size] }

func (g *gap) setCause(stored *candidate, cause GapCause) {
	if stored.cause != noGap {
		g.unusableCount--
	}
	if cause != noGap {
		g.unusableCount++
	}
	stored.cause = cause
}

// addMessage ignores a message outside g. Only a proven message replaces another.
func (g *gap) addMessage(message *v4.Message, isProven bool) {
	index := uint64(message.Sequence) - 1
	if index < g.start || index >= g.end() {
		return
	}
	stored, offset := &g.candidates[index-g.start], len(g.data)
	g.data = message.AppendContent(g.data)
	isEqual := bytes.Equal(g.data[offset:], g.getContent(stored))
	switch {
	case isProven || stored.cause == GapMissing:
		g.setCause(stored, noGap)
		if !isEqual {
			stored.offset, stored.size = uint64(offset), uint32(len(g.data)-offset)
			stored.sender, stored.isInRecord = message.Sender, newEntry(message).isInRecord
			g.isChanged = true
			return
		}
	case !isEqual:
		g.setCause(stored, GapWrong)
	}
	g.data = g.data[:offset]
}

func (g *gap) dropBefore(start uint64) {
	dropped := g.candidates[:min(start, g.end())-g.start]
	for index := range dropped {
		g.setCause(&dropped[index], noGap)
	}
	g.start, g.candidates = start, g.candidates[len(dropped):]
}

// buildTree returns the tree from base to the end of g, or nil if a message after base is unusable.
func (g *gap) buildTree(base *accumulator.Frontier) *accumulator.Tree {
	suffix := g.candidates[base.Length()-g.start:]
	if len(suffix) == len(g.candidates) && g.unusableCount > 0 ||
		slices.ContainsFunc(suffix, func(stored candidate) bool { return stored.cause != noGap }) {
		return nil
	}
	tree := new(accumulator.Tree)
	tree.Reset(base)
	var leaves []v4.Hash
	for chunk := range slices.Chunk(suffix, verifiedChunkMessages) {
		hashes := multihash.NewQueue(leaves[:0])
		for index := range chunk {
			queueLeaf(&hashes, g.getContent(&chunk[index]))
		}
		leaves = hashes.Finish()
		tree.AppendLeaves(leaves)
	}
	return tree
}

// HasGap reports whether any stream has messages that are not verified against its accumulator.
func (s *Set) HasGap() bool {
	for index := range s.peers {
		if s.peers[index].gap != nil {
			return true
		}
	}
	return false
}

// ListGaps returns the ranges to fetch, by destination and then position. A stream's
// wrong messages may be found only once it has no missing ones.
func (s *Set) ListGaps() (gaps []Gap) {
	for partition := range protocol.PartitionID(len(s.peers)) {
		source := s.peers[partition].gap
		if source == nil {
			continue
		}
		for index := range source.candidates {
			switch cause := source.candidates[index].cause; {
			case cause == noGap:
			case index > 0 && source.candidates[index-1].cause == cause:
				gaps[len(gaps)-1].Count++
			default:
				gaps = append(gaps, Gap{v4.Range{Start: source.start + uint64(index), Count: 1, Partition: partition}, cause})
			}
		}
	}
	return gaps
}

// RestoreMessages is Rebuilder.AddMessages for the messages of a chain that was repaired after the rebuild.
// It takes time in proportion to the backlog of the streams whose gaps get a message.
func (s *Set) RestoreMessages(messages []v4.Message) {
	for index := range messages {
		s.addToGap(&messages[index])
	}
	for partition := range protocol.PartitionID(len(s.peers)) {
		if target := &s.peers[partition]; target.gap != nil {
			s.reloadQueue(partition)
			s.shortenGap(partition, &target.acked)
		}
	}
}

func (s *Set) addToGap(message *v4.Message) {
	if target := s.peers[s.parameters.PartitionOf(message.Recipient)].gap; target != nil {
		target.addMessage(message, false)
	}
}

// reloadQueue makes the messages of a gap those of its queue.
func (s *Set) reloadQueue(destination protocol.PartitionID) {
	source, target := s.peers[destination].gap, &s.unacked.queues[destination]
	if !source.isChanged {
		return
	}
	source.isChanged = false
	previous := *target
	*target = queue{data: make([]byte, 0, len(source.data))}
	target.reset(source.start)
	s.unacked.rehash(func(used *slot) bool { return used.destination != destination })
	for index := range source.candidates {
		stored := &source.candidates[index]
		linked := s.unacked.linkEntry(destination, entry{sender: stored.sender, isInRecord: stored.isInRecord})
		target.appendContent(source.getContent(stored), linked)
	}
	s.unacked.appendQueue(destination, &previous)
}

// shortenGap ends the gap of a stream at base, a certified frontier of it, if the messages from there on lead to
// the start of the tree. If they lead elsewhere, it marks those under the differing peaks as wrong.
func (s *Set) shortenGap(destination protocol.PartitionID, base *accumulator.Frontier) {
	target := &s.peers[destination]
	source := target.gap
	if base.Length() < source.start {
		return
	}
	if base.Length() < source.end() {
		tree := source.buildTree(base)
		if tree == nil {
			return
		}
		rebuilt, certified := tree.GetFrontier(source.end()), target.sent.GetFrontier(source.end())
		if start, end := rebuilt.FindDifference(&certified); start < end {
			for index := max(start, base.Length()); index < end; index++ {
				source.setCause(&source.candidates[index-source.start], GapWrong)
			}
			return
		}
		s.reloadQueue(destination)
		tree.AppendTree(&target.sent)
		target.sent = *tree
		source.candidates = source.candidates[:base.Length()-source.start]
	}
	if len(source.candidates) == 0 {
		target.gap = nil
	}
}

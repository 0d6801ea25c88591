package pieces

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	partChunks = 4
	// partMessages is the number of messages in every part of an unfinished record but the last.
	partMessages = partChunks * v4.UnfinishedChunkMessages
)

func countParts(messageCount uint64) int {
	return int((messageCount + partMessages - 1) / partMessages)
}

func hashChunks(messages []v4.Message) []merkle.Hash {
	var queue multihash.Queue[merkle.Hash]
	for chunk := range slices.Chunk(messages, v4.UnfinishedChunkMessages) {
		queue.AddMessage(v4.AppendChunkPreimage(queue.StartMessage(), chunk))
	}
	return queue.Finish()
}

// encodeParts splits a record of several chunks into parts, each of which is its range proof and its messages.
func encodeParts(messages []v4.Message) (record v4.UnfinishedRef, parts [][]byte) {
	chunkHashes := hashChunks(messages)
	tree := merkle.NewListTree(chunkHashes)
	var buffer []byte
	for part := range slices.Chunk(messages, partMessages) {
		firstChunk := len(parts) * partChunks
		buffer = tree.ProveRange(firstChunk, min(firstChunk+partChunks, len(chunkHashes))).AppendTo(buffer[:0])
		for index := range part {
			buffer = part[index].AppendTo(buffer)
		}
		parts = append(parts, slices.Clone(buffer))
	}
	return v4.UnfinishedRef{Count: uint64(len(messages)), Root: merkle.ComputeListRoot(chunkHashes)}, parts
}

// verifyPart returns the messages of the part of record that has the given index. They alias data.
func verifyPart(record v4.UnfinishedRef, index int, data []byte) ([]v4.Message, error) {
	if index < 0 || index >= countParts(record.Count) {
		return nil, fmt.Errorf("%w: a record of %d messages has no part %d", ErrInvalid, record.Count, index)
	}
	reader := codec.NewReader(data)
	var proof merkle.RangeProof
	proof.Decode(reader)
	if proof.Start != uint64(index*partChunks) {
		reader.Failf("it starts at chunk %d", proof.Start)
	}
	messages := make([]v4.Message, min(partMessages, record.Count-uint64(index*partMessages)))
	for messageIndex := range messages {
		messages[messageIndex].Decode(reader)
	}
	err := reader.Finish()
	if err == nil {
		err = proof.Verify(record.Root, hashChunks(messages))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: part %d of an unfinished record: %w", ErrInvalid, index, err)
	}
	return messages, nil
}

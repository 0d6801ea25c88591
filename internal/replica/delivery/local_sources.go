package delivery

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// localSources proves messages by the body that consumes them, and records which blocks depend on which.
type localSources struct {
	messages map[protocol.Ack]protocol.LocalMessage
	// blocks is parallel to Body.Blocks.
	blocks []blockDependencies
	// senderIndexes holds the sender's block index for each consumed local message, in body order.
	senderIndexes []int
}

type blockDependencies struct {
	// start and count give the block's range of senderIndexes.
	start, count int
	// dependentCount is the number of the block's messages that the body consumes.
	dependentCount int
}

func newLocalSources(network *protocol.Network, body *protocol.Body) localSources {
	messages := body.ListLocalMessages(network)
	sources := localSources{
		messages: make(map[protocol.Ack]protocol.LocalMessage, len(messages)),
		blocks:   make([]blockDependencies, len(body.Blocks)), senderIndexes: make([]int, 0, len(messages)),
	}
	for _, message := range messages {
		sources.messages[identifyMessage(message.Message)] = message
	}
	return sources
}

// addDependency returns the local message with identity, or nil. blockIndex, that of its consumer, must not decrease between calls.
func (s *localSources) addDependency(blockIndex int, identity protocol.Ack) *protocol.Message {
	message, found := s.messages[identity]
	if !found {
		return nil
	}
	block := &s.blocks[blockIndex]
	block.start, block.count = len(s.senderIndexes)-block.count, block.count+1
	s.senderIndexes = append(s.senderIndexes, message.BlockIndex)
	s.blocks[message.BlockIndex].dependentCount++
	return message.Message
}

// checkAcyclic requires an order of the blocks in which each message is sent before it is
// consumed. Otherwise two chains without funds could pay each other with each other's credit.
func (s *localSources) checkAcyclic(body *protocol.Body) error {
	removable := make([]int, 0, len(s.blocks))
	for index := range s.blocks {
		if s.blocks[index].dependentCount == 0 {
			removable = append(removable, index)
		}
	}
	for position := 0; position < len(removable); position++ {
		block := s.blocks[removable[position]]
		for _, senderIndex := range s.senderIndexes[block.start:][:block.count] {
			s.blocks[senderIndex].dependentCount--
			if s.blocks[senderIndex].dependentCount == 0 {
				removable = append(removable, senderIndex)
			}
		}
	}
	if index := slices.IndexFunc(s.blocks, func(block blockDependencies) bool { return block.dependentCount > 0 }); index >= 0 {
		return fmt.Errorf("%w: the local messages of chain %d lead to a cycle of blocks", ErrInvalidDelivery, body.Blocks[index].Chain)
	}
	return nil
}

package protocol

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ErrInvalidBody reports a body that is not well formed or does not match its header.
var ErrInvalidBody = errors.New("invalid batch body")

// Body is the content of a batch, in the order in which it applies.
type Body struct {
	IncomingAcks []Ack
	// Blocks and Checkpoints each hold at most one block per chain, in chain order.
	Blocks      []Block
	Checkpoints []Block
	// EmittedAcks holds at most one ack per channel, in CompareEmittedAcks order.
	EmittedAcks []Ack
	// EpochChange switches the partition to the next epoch after this batch.
	EpochChange *EpochChange
	// Original, unless it is nil, is the certified body from which the other fields are derived. Such a Body is only for reading.
	Original OriginalBody
}

// CompareEmittedAcks orders acks by recipient, then by sender.
func CompareEmittedAcks(a, b Ack) int {
	return cmp.Or(cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(a.Sender, b.Sender))
}

// BlockCount returns the number of ordinary and checkpoint blocks.
func (b *Body) BlockCount() int { return len(b.Blocks) + len(b.Checkpoints) }

// GetBlock returns the block at index in Blocks followed by Checkpoints.
func (b *Body) GetBlock(index int) *Block {
	if index < len(b.Blocks) {
		return &b.Blocks[index]
	}
	return &b.Checkpoints[index-len(b.Blocks)]
}

// Summary holds everything that follows from a Body without any chain's state.
type Summary struct {
	Encoded  []byte
	BodyHash Hash
	// BlockHashes is in the order of Body.GetBlock.
	BlockHashes   []Hash
	BlocksRoot    Hash
	Bundles       []Bundle
	BundleHashes  []Hash
	MessagesRoot  Hash
	SwitchesEpoch bool
}

// Encoded sizes that only choose buffer capacities.
const minBlockBytes, typicalBlockBytes, typicalAckBytes = 64, 200, 16

// Summarize encodes b and computes its roots.
func (b *Body) Summarize(network *Network) *Summary {
	encoded := make([]byte, 0, b.BlockCount()*typicalBlockBytes+(len(b.IncomingAcks)+len(b.EmittedAcks)+1)*typicalAckBytes)
	blockHashes := newHashQueue(b.BlockCount())
	encoded = codec.AppendList(encoded, b.IncomingAcks)
	for _, blocks := range [][]Block{b.Blocks, b.Checkpoints} {
		encoded = codec.AppendCount(encoded, len(blocks))
		for index := range blocks {
			start := len(encoded)
			encoded = blocks[index].AppendTo(encoded)
			blockHashes.AddMessage(append(blockHashes.startEncoding(domainBlock), encoded[start:]...))
		}
	}
	encoded = codec.AppendOptional(codec.AppendList(encoded, b.EmittedAcks), b.EpochChange)
	return b.computeRoots(network, encoded, blockHashes.Finish())
}

// DecodeCertifiedBatch decodes a body of partition and checks it against the header of
// certificate, whose votes it does not verify. The result aliases encodedBody.
func DecodeCertifiedBatch(network *Network, partition PartitionID, certificate *Certificate, encodedBody []byte) (*CertifiedBatch, error) {
	body, summary, err := DecodeBody(network, partition, encodedBody)
	if err == nil {
		err = summary.Check(&certificate.Header)
	}
	if err != nil {
		return nil, err
	}
	return &CertifiedBatch{Certificate: certificate, Body: body, Summary: summary}, nil
}

// DecodeBody decodes a body of partition, checks its structure and computes its
// roots. The results alias encoded.
func DecodeBody(network *Network, partition PartitionID, encoded []byte) (*Body, *Summary, error) {
	if err := checkLength("body", len(encoded), 1, MaxBodyBytes); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidBody, err)
	}
	var decoder BlockDecoder
	reader := codec.NewReader(encoded)
	blockHashes := newHashQueue(2 * len(encoded) / typicalBlockBytes)
	readBlocks := func(areCheckpoints bool) (blocks []Block) {
		for count := reader.ReadCount(MaxListItems); count > 0 && reader.Err() == nil; count-- {
			if blocks == nil {
				blocks = make([]Block, 0, min(count, reader.Remaining()/minBlockBytes))
			}
			blocks = append(blocks, Block{})
			start, block := reader.Offset(), &blocks[len(blocks)-1]
			decoder.decodeInto(reader, block)
			switch {
			case reader.Err() != nil:
				return nil
			case (block.Checkpoint != nil) != areCheckpoints:
				reader.Failf("block %d of chain %d is in the wrong list", block.Height, block.Chain)
			case len(blocks) > 1 && blocks[len(blocks)-2].Chain >= block.Chain:
				reader.Failf("chain %d follows chain %d", block.Chain, blocks[len(blocks)-2].Chain)
			case network.PartitionOf(block.Chain) != partition:
				reader.Failf("chain %d is not in partition %d", block.Chain, partition)
			}
			blockHashes.AddMessage(append(blockHashes.startEncoding(domainBlock), reader.SliceFrom(start)...))
		}
		return blocks
	}
	body := &Body{
		IncomingAcks: codec.ReadList[Ack](reader, MaxListItems),
		Blocks:       readBlocks(false),
		Checkpoints:  readBlocks(true),
		EmittedAcks:  codec.ReadList[Ack](reader, MaxListItems),
		EpochChange:  codec.ReadOptional[EpochChange](reader),
	}
	if err := cmp.Or(reader.Finish(), body.checkAcks(network, partition)); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidBody, err)
	}
	return body, body.computeRoots(network, encoded, blockHashes.Finish()), nil
}

func (b *Body) checkAcks(network *Network, partition PartitionID) error {
	for _, ack := range b.IncomingAcks {
		if network.PartitionOf(ack.Sender) != partition {
			return fmt.Errorf("incoming ack is for chain %d, which is not in partition %d", ack.Sender, partition)
		}
	}
	for index, ack := range b.EmittedAcks {
		if network.PartitionOf(ack.Recipient) != partition {
			return fmt.Errorf("emitted ack is from chain %d, which is not in partition %d", ack.Recipient, partition)
		}
		if index > 0 && CompareEmittedAcks(b.EmittedAcks[index-1], ack) >= 0 {
			return fmt.Errorf("emitted ack %d is out of order", index)
		}
	}
	return nil
}

func (b *Body) computeRoots(network *Network, encoded []byte, blockHashes []Hash) *Summary {
	bundles := b.collectBundles(network)
	bundleHashes := ComputeBundleHashes(bundles)
	return &Summary{
		Encoded: encoded, BodyHash: ComputeBodyHash(encoded),
		BlockHashes: blockHashes, BlocksRoot: merkle.ComputeListRoot(blockHashes),
		Bundles: bundles, BundleHashes: bundleHashes, MessagesRoot: merkle.ComputeListRoot(bundleHashes),
		SwitchesEpoch: b.EpochChange != nil,
	}
}

// ComputeBodyHash returns Header.BodyHash for an encoded body.
func ComputeBodyHash(encoded []byte) Hash { return computeHash(domainBody, encoded) }

// Check reports whether header commits to the summarized body.
func (s *Summary) Check(header *Header) error {
	var field string
	switch {
	case s.BodyHash != header.BodyHash:
		field = "body hash"
	case s.BlocksRoot != header.BlocksRoot:
		field = "blocks root"
	case s.MessagesRoot != header.MessagesRoot:
		field = "messages root"
	case s.SwitchesEpoch != header.SwitchesEpoch:
		field = "epoch switch"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s differs from header %d of partition %d", ErrInvalidBody, field, header.Height, header.Partition)
}

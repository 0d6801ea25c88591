// Package formats decodes the certified batches and blocks of every protocol version into one form, that of package
// protocol, for the readers of history: the API, clients and receipts. The header's version selects the format.
//
// From version 4 on, a checkpoint can have inputs, a block of height 0 is the partition's refund for a chain that is
// not open, and a block's hash does not cover the Sequence of its outgoing messages.
//
// The package holds no state and does no I/O. It may import protocol and the packages below it.
package formats

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// DecodeBatch is protocol.DecodeCertifiedBatch for any version.
func DecodeBatch(network *protocol.Network, partition protocol.PartitionID, certificate *protocol.Certificate, encoded []byte,
) (*protocol.CertifiedBatch, error) {
	if !certificate.Header.HasVersion(protocol.Version4) {
		return protocol.DecodeCertifiedBatch(network, partition, certificate, encoded)
	}
	original, err := decodeOriginal(network, partition, certificate, encoded)
	if err != nil {
		return nil, err
	}
	body, summary := original.Expand(&network.Parameters)
	return &protocol.CertifiedBatch{Certificate: certificate, Body: body, Summary: summary}, nil
}

func decodeOriginal(network *protocol.Network, partition protocol.PartitionID, certificate *protocol.Certificate, encoded []byte,
) (*v4.Batch, error) {
	original := new(v4.Batch)
	if err := original.Decode(&network.Parameters, partition, encoded); err != nil {
		return nil, err
	}
	return original, original.CheckHeader(&certificate.Header)
}

// DecodeBlockProof decodes the proof of a block of any version, and does not verify it. The result aliases encoded.
// From version 4 on, its outgoing messages have no Sequence.
func DecodeBlockProof(encoded []byte) (*protocol.BlockProof, error) {
	reader := codec.NewReader(encoded)
	proof := &protocol.BlockProof{Certificate: &protocol.Certificate{}}
	proof.Certificate.Decode(reader)
	chain := protocol.ChainID(codec.NewReader(encoded[reader.Offset():]).ReadUvarint())
	if proof.Certificate.Header.HasVersion(protocol.Version4) && chain != protocol.AdminChain {
		proof.Block = decodeOriginalBlock(reader)
	} else {
		proof.Block = &protocol.Block{}
		proof.Block.Decode(reader)
	}
	proof.Path.Decode(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return proof, nil
}

// decodeOriginalBlock returns nil if it fails reader. It bounds the memory of a block that is not verified yet.
func decodeOriginalBlock(reader *codec.Reader) *protocol.Block {
	original := &v4.Block{}
	original.Decode(reader)
	if count := original.CountOutgoing(); count > v4.MaxBatchMessages {
		reader.Failf("block sends %d messages, expected at most %d", count, v4.MaxBatchMessages)
	}
	if reader.Err() != nil {
		return nil
	}
	return original.Expand()
}

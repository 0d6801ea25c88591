package delivery

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ErrInvalidDelivery reports a delivery or evidence that does not prove its content.
var ErrInvalidDelivery = errors.New("invalid delivery")

// Delivery proves messages and acks to their destination partition: either as a
// range of the source batch's bundles, or through the sender's checkpoint.
type Delivery struct {
	Certificate protocol.Certificate
	Checkpoint  *CheckpointProof
	// Bundles and Path are used if Checkpoint is nil.
	Bundles []protocol.Bundle
	Path    merkle.RangeProof
}

// CheckpointProof leads from a header's manifest root to the entries with keys
// from First to Last in one chain's unfinished record.
type CheckpointProof struct {
	Manifest    merkle.MapProof
	Block       protocol.Block
	First, Last [16]byte
	Unfinished  merkle.MapProof
}

// AppendTo implements codec.Encoder.
func (d *Delivery) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendOptional(d.Certificate.AppendTo(buffer), d.Checkpoint)
	if d.Checkpoint != nil {
		return buffer
	}
	return d.Path.AppendTo(codec.AppendList(buffer, d.Bundles))
}

// Decode reads a value written by AppendTo.
func (d *Delivery) Decode(reader *codec.Reader) {
	d.Certificate.Decode(reader)
	if d.Checkpoint = codec.ReadOptional[CheckpointProof](reader); d.Checkpoint == nil {
		d.Bundles = codec.ReadList[protocol.Bundle](reader, maxDeliveryBundles)
		d.Path.Decode(reader)
	}
}

// AppendTo implements codec.Encoder.
func (p *CheckpointProof) AppendTo(buffer []byte) []byte {
	buffer = p.Block.AppendTo(p.Manifest.AppendTo(buffer))
	return p.Unfinished.AppendTo(append(append(buffer, p.First[:]...), p.Last[:]...))
}

// Decode reads a value written by AppendTo.
func (p *CheckpointProof) Decode(reader *codec.Reader) {
	p.Manifest.Decode(reader)
	p.Block.Decode(reader)
	reader.ReadFixed(p.First[:])
	reader.ReadFixed(p.Last[:])
	p.Unfinished.Decode(reader)
}

// Open checks d against the header of its certificate, which the caller must
// verify, and returns what it proves for destination.
func (d *Delivery) Open(network *protocol.Network, destination protocol.PartitionID) (protocol.Bundle, error) {
	open := d.openBundles
	if d.Checkpoint != nil {
		open = d.openCheckpoint
	}
	content := protocol.Bundle{Destination: destination}
	if err := open(network, &content); err != nil {
		header := &d.Certificate.Header
		return content, fmt.Errorf("%w from batch %d of partition %d: %w", ErrInvalidDelivery, header.Height, header.Partition, err)
	}
	return content, nil
}

func (d *Delivery) openBundles(_ *protocol.Network, content *protocol.Bundle) error {
	for index, bundle := range d.Bundles {
		switch {
		case bundle.Destination != content.Destination:
			return fmt.Errorf("bundle is for partition %d, expected %d", bundle.Destination, content.Destination)
		case index == 0:
			*content = bundle
		default:
			content.Messages, content.Acks = append(content.Messages, bundle.Messages...), append(content.Acks, bundle.Acks...)
		}
	}
	return d.Path.Verify(d.Certificate.Header.MessagesRoot, protocol.ComputeBundleHashes(d.Bundles))
}

func (d *Delivery) openCheckpoint(network *protocol.Network, content *protocol.Bundle) error {
	proof := d.Checkpoint
	listed, err := protocol.VerifyManifestProof(proof.Manifest, d.Certificate.Header.ManifestRoot, proof.Block.Chain)
	if err != nil {
		return err
	}
	if proof.Block.Checkpoint == nil || listed.BlockHash != proof.Block.ComputeHash() {
		return fmt.Errorf("block %d is not the latest checkpoint of chain %d", proof.Block.Height, proof.Block.Chain)
	}
	entries, err := proof.Unfinished.Verify(protocol.OutboxLayout, proof.Block.Checkpoint.Unfinished, proof.First[:], proof.Last[:])
	if err != nil {
		return fmt.Errorf("unfinished record of chain %d: %w", proof.Block.Chain, err)
	}
	for _, encoded := range entries {
		entry, err := codec.Decode[protocol.OutboxEntry](encoded.Value)
		if err != nil {
			return fmt.Errorf("unfinished record of chain %d: %w", proof.Block.Chain, err)
		}
		if network.PartitionOf(entry.Message.Recipient) == content.Destination {
			content.Messages = append(content.Messages, entry.Message)
		}
	}
	return nil
}

package delivery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ErrInvalidDelivery reports a delivery or evidence that does not prove its content.
var ErrInvalidDelivery = errors.New("invalid delivery")

// Delivery proves messages and acks to their destination partition: either as a
// range of the source batch's bundles, or through the senders' checkpoints.
type Delivery struct {
	Certificate protocol.Certificate
	Checkpoint  *CheckpointProof
	// Bundles and Path are used if Checkpoint is nil.
	Bundles []protocol.Bundle
	Path    merkle.RangeProof
}

// CheckpointProof leads from a header's manifest root to entries in the unfinished records of some chains.
type CheckpointProof struct {
	// Manifest covers the chains from the first sender to the last.
	Manifest merkle.MapProof
	// Senders is in chain order.
	Senders []SenderProof
}

// SenderProof leads from a checkpoint block to the entries with keys from First to Last in its unfinished record.
type SenderProof struct {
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
	return codec.AppendList(p.Manifest.AppendTo(buffer), p.Senders)
}

// Decode reads a value written by AppendTo.
func (p *CheckpointProof) Decode(reader *codec.Reader) {
	p.Manifest.Decode(reader)
	p.Senders = codec.ReadList[SenderProof](reader, maxProvenSenders)
}

// getManifestRange returns the manifest keys of the first and the last sender.
func (p *CheckpointProof) getManifestRange() (first, last []byte) {
	return protocol.EncodeManifestKey(p.Senders[0].Block.Chain), protocol.EncodeManifestKey(p.Senders[len(p.Senders)-1].Block.Chain)
}

// AppendTo implements codec.Encoder.
func (p *SenderProof) AppendTo(buffer []byte) []byte {
	return p.Unfinished.AppendTo(append(append(p.Block.AppendTo(buffer), p.First[:]...), p.Last[:]...))
}

// Decode reads a value written by AppendTo.
func (p *SenderProof) Decode(reader *codec.Reader) {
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
	if len(d.Checkpoint.Senders) == 0 {
		return errors.New("checkpoint proof has no senders")
	}
	first, last := d.Checkpoint.getManifestRange()
	listed, err := d.Checkpoint.Manifest.Verify(protocol.ManifestLayout, d.Certificate.Header.ManifestRoot, first, last)
	if err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	for index := range d.Checkpoint.Senders {
		sender := &d.Checkpoint.Senders[index]
		position := slices.IndexFunc(listed, func(entry merkle.Entry) bool { return protocol.DecodeManifestKey(entry.Key) == sender.Block.Chain })
		if position < 0 {
			return fmt.Errorf("chain %d is out of order or not in the manifest", sender.Block.Chain)
		}
		if err := sender.appendMessages(network, listed[position].Value, content); err != nil {
			return fmt.Errorf("unfinished record of chain %d: %w", sender.Block.Chain, err)
		}
		listed = listed[position+1:]
	}
	return nil
}

// appendMessages checks p against the sender's encoded manifest entry, and appends the messages for content's destination.
func (p *SenderProof) appendMessages(network *protocol.Network, manifestEntry []byte, content *protocol.Bundle) error {
	listed, err := codec.Decode[protocol.ManifestEntry](manifestEntry)
	if err != nil {
		return err
	}
	if p.Block.Checkpoint == nil || listed.BlockHash != p.Block.ComputeHash() {
		return fmt.Errorf("block %d is not the latest checkpoint", p.Block.Height)
	}
	entries, err := p.Unfinished.Verify(protocol.OutboxLayout, p.Block.Checkpoint.Unfinished, p.First[:], p.Last[:])
	if err != nil {
		return err
	}
	for _, encoded := range entries {
		entry, err := codec.Decode[protocol.OutboxEntry](encoded.Value)
		if err != nil {
			return err
		}
		if network.PartitionOf(entry.Message.Recipient) == content.Destination {
			content.Messages = append(content.Messages, entry.Message)
		}
	}
	return nil
}

package delivery

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// VerifyEvidence checks that evidence, an encoded list of deliveries, proves
// every message that body consumes and every ack that it includes.
func VerifyEvidence(verifier *protocol.Verifier, header *protocol.Header, body *protocol.Body, evidence []byte) error {
	reader := codec.NewReader(evidence)
	deliveries := codec.ReadList[Delivery](reader, protocol.MaxEvidenceDeliveries)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidDelivery, err)
	}
	// A message is identified by the ack that would cover exactly it.
	messages := make(map[protocol.Ack]*protocol.Message, len(body.EmittedAcks))
	acks := make(map[protocol.Ack]bool, len(body.IncomingAcks))
	for index := range deliveries {
		content, err := deliveries[index].Open(verifier.Network(), header.Partition)
		if err != nil {
			return err
		}
		if err := verifySource(verifier, &deliveries[index].Certificate, header); err != nil {
			return err
		}
		for messageIndex := range content.Messages {
			messages[identifyMessage(&content.Messages[messageIndex])] = &content.Messages[messageIndex]
		}
		for _, ack := range content.Acks {
			acks[ack] = true
		}
	}
	for _, ack := range body.IncomingAcks {
		if !acks[ack] {
			return fmt.Errorf("%w: no proof of ack %+v", ErrInvalidDelivery, ack)
		}
	}
	for blockIndex := range body.Blocks {
		consumed := body.Blocks[blockIndex].Consumed
		for index := range consumed {
			identity := identifyMessage(&consumed[index])
			if proven := messages[identity]; proven == nil || !proven.Equal(&consumed[index]) {
				return fmt.Errorf("%w: no proof of message %+v", ErrInvalidDelivery, identity)
			}
		}
	}
	return nil
}

func verifySource(verifier *protocol.Verifier, certificate *protocol.Certificate, target *protocol.Header) error {
	source := &certificate.Header
	if source.Timestamp > target.Timestamp || !verifier.Network().IsEpochAccepted(source.Epoch, target) {
		return fmt.Errorf("%w: batch %d of partition %d (epoch %d, %s) is not a valid source for epoch %d at %s", ErrInvalidDelivery,
			source.Height, source.Partition, source.Epoch, source.Timestamp.Time(), target.Epoch, target.Timestamp.Time())
	}
	if verifier.IsCertified(source.ComputeHash()) {
		return nil
	}
	return verifier.VerifyCertificate(certificate)
}

func identifyMessage(message *protocol.Message) protocol.Ack {
	return protocol.Ack{Sender: message.Sender, Recipient: message.Recipient, Sequence: message.Sequence}
}

package delivery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// VerifyEvidence checks that evidence, an encoded list of deliveries, proves
// every message that body consumes and every ack that it includes. missing lists
// the hashes of the source headers that have no votes and are not known to be
// certified. The proof holds only once those are certified: see FetchCertificates.
func VerifyEvidence(
	verifier *protocol.Verifier, header *protocol.Header, body *protocol.Body, evidence []byte,
) (missing []protocol.Hash, err error) {
	reader := codec.NewReader(evidence)
	deliveries := codec.ReadList[Delivery](reader, protocol.MaxEvidenceDeliveries)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidDelivery, err)
	}
	if err := checkInputsProven(verifier.Network(), header.Partition, body, deliveries); err != nil {
		return nil, err
	}
	for index := range deliveries {
		certificate := &deliveries[index].Certificate
		if err := cmp.Or(checkSource(verifier.Network(), &certificate.Header, header), verifier.CheckBatchRetained(&certificate.Header)); err != nil {
			return nil, err
		}
		switch hash := certificate.Header.ComputeHash(); {
		case verifier.IsCertified(hash) || slices.Contains(missing, hash):
		case len(certificate.Votes) == 0:
			missing = append(missing, hash)
		default:
			if err := verifier.VerifyCertificate(certificate); err != nil {
				return nil, err
			}
		}
	}
	return missing, nil
}

func checkInputsProven(network *protocol.Network, partition protocol.PartitionID, body *protocol.Body, deliveries []Delivery) error {
	// A message is identified by the ack that would cover exactly it.
	messages := make(map[protocol.Ack]*protocol.Message, len(body.EmittedAcks))
	acks := make(map[protocol.Ack]bool, len(body.IncomingAcks))
	for index := range deliveries {
		content, err := deliveries[index].Open(network, partition)
		if err != nil {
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

func checkSource(network *protocol.Network, source, target *protocol.Header) error {
	if source.Timestamp > target.Timestamp || !network.IsEpochAccepted(source.Epoch, target) {
		return fmt.Errorf("%w: batch %d of partition %d (epoch %d, %s) is not a valid source for epoch %d at %s", ErrInvalidDelivery,
			source.Height, source.Partition, source.Epoch, source.Timestamp.Time(), target.Epoch, target.Timestamp.Time())
	}
	return nil
}

func identifyMessage(message *protocol.Message) protocol.Ack {
	return protocol.Ack{Sender: message.Sender, Recipient: message.Recipient, Sequence: message.Sequence}
}

package delivery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// newLocalProposal returns blocks of chains 0 to 2, with a local credit for each of acks, which are in the order of EmittedAcks.
func newLocalProposal(acks ...protocol.Ack) *proposal {
	body := &protocol.Body{Blocks: []protocol.Block{{Chain: 0}, {Chain: 1}, {Chain: 2}}}
	for _, ack := range acks {
		ack.Sequence = 1
		message := protocol.Message{Sender: ack.Sender, Recipient: ack.Recipient, Sequence: 1, Kind: protocol.MessageCredit, Amount: 5}
		sender, recipient := &body.Blocks[ack.Sender], &body.Blocks[ack.Recipient]
		sender.Outgoing, recipient.Consumed = append(sender.Outgoing, message), append(recipient.Consumed, message)
		body.IncomingAcks, body.EmittedAcks = append(body.IncomingAcks, ack), append(body.EmittedAcks, ack)
	}
	return &proposal{header: protocol.Header{ProtocolVersion: protocol.Version2}, body: body}
}

func TestBodyProvesOnlyItsLocalMessages(t *testing.T) {
	verifier := protocoltest.NewCommittee(memberCount, 1).NewVerifier(t)
	path := []protocol.Ack{{Sender: 1, Recipient: 0}, {Sender: 2, Recipient: 0}, {Sender: 2, Recipient: 1}}
	require.NoError(t, newLocalProposal(path...).verifyEvidence(verifier))
	for name, alter := range map[string]func(*proposal){
		"version 1":        func(p *proposal) { p.header.ProtocolVersion = 0 },
		"other amount":     func(p *proposal) { p.body.Blocks[0].Consumed[0].Amount++ },
		"not sent":         func(p *proposal) { p.body.Blocks[1].Outgoing = nil },
		"no incoming ack":  func(p *proposal) { p.body.IncomingAcks = p.body.IncomingAcks[1:] },
		"ack not emitted":  func(p *proposal) { p.body.EmittedAcks, p.body.Blocks[1].Consumed = p.body.EmittedAcks[:2], nil },
		"higher ack":       func(p *proposal) { p.body.IncomingAcks[0].Sequence++ },
		"cycle of three":   func(p *proposal) { *p = *newLocalProposal(path[0], path[2], protocol.Ack{Sender: 0, Recipient: 2}) },
		"credit to itself": func(p *proposal) { *p = *newLocalProposal(protocol.Ack{Sender: 1, Recipient: 1}) },
	} {
		altered := newLocalProposal(path...)
		alter(altered)
		require.ErrorIs(t, altered.verifyEvidence(verifier), delivery.ErrInvalidDelivery, name)
	}
}

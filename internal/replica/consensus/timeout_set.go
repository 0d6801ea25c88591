package consensus

import (
	"crypto/sha256"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const timeoutDomain = "cairn/timeout/v1\x00"

// timeoutSet holds the timeouts of the current height.
type timeoutSet struct {
	*view
	// received holds the latest timeout of each member, by member index.
	received []*timeoutMessage
	// certificate ended the previous round. It is nil in round 0.
	certificate *timeoutCertificate
	// own caches the signature of this node's latest timeout.
	own timeoutMessage
	// timedOut reports that this node votes no more in the current round.
	timedOut bool
}

func (t *timeoutSet) startHeight() {
	t.received = make([]*timeoutMessage, len(t.committee.keys))
	t.own = timeoutMessage{}
}

func (t *timeoutSet) startRound(certificate *timeoutCertificate) {
	t.certificate = certificate
	t.timedOut = false
}

func (t *timeoutSet) recordTimeout(member protocol.MemberIndex, message *timeoutMessage) {
	if t.received[member] != nil && !t.coversPreviousRound(message) {
		return
	}
	retained := *message
	if message.lock != nil {
		// Adoption needs only the round, and these votes may be large and unverified.
		retained.lock = &protocol.Certificate{Round: message.lock.Round}
	}
	t.received[member] = &retained
}

// signTimeout returns the node's timeout for the current round if it has timed out, and otherwise
// for the previous round, in which it votes no longer either. It returns nil if there is none.
func (t *timeoutSet) signTimeout() *timeoutMessage {
	position := t.position
	if !t.timedOut {
		if position.Round == 0 {
			return nil
		}
		position.Round--
	}
	if t.own.position != position {
		t.own.position = position
		t.own.signature = t.config.Signer.Sign(t.computeTimeoutDigest(t.committee.epoch, position))
	}
	return &t.own
}

// coversPreviousRound reports whether the sender of message votes in no round
// below the current one.
func (t *timeoutSet) coversPreviousRound(message *timeoutMessage) bool {
	return t.position.Round == 0 || message.position.Round >= t.position.Round-1
}

// computeTimeoutDigest returns what a timeout signs. The sender's lock and intact
// flag are not signed: they are used only when the sender itself delivers them.
func (v *view) computeTimeoutDigest(epoch protocol.Epoch, position Position) protocol.Hash {
	buffer := append([]byte(timeoutDomain), v.network.ID[:]...)
	buffer = codec.AppendUvarint(buffer, epoch)
	buffer = codec.AppendUvarint(buffer, v.config.Partition)
	return sha256.Sum256(appendPosition(buffer, position))
}

func (v *view) verifyTimeoutCertificate(record *protocol.EpochRecord, certificate *timeoutCertificate) error {
	round := certificate.position.Round
	if len(certificate.votes) < record.Quorum() {
		return fmt.Errorf("timeout certificate of round %d has %d signatures, expected %d",
			round, len(certificate.votes), record.Quorum())
	}
	digest := v.computeTimeoutDigest(record.Epoch, certificate.position)
	checks := make([]protocol.SignatureCheck, len(certificate.votes))
	for index, vote := range certificate.votes {
		if int(vote.Member) >= len(record.Members) || index > 0 && vote.Member <= certificate.votes[index-1].Member {
			return fmt.Errorf("timeout certificate of round %d has unknown or unordered member %d", round, vote.Member)
		}
		checks[index] = protocol.SignatureCheck{Key: record.Members[vote.Member].Key, Digest: digest, Signature: vote.Signature}
	}
	if allValid, _ := v.config.Verifier.Scheme().VerifyBatch(checks); !allValid {
		return fmt.Errorf("timeout certificate of round %d has an invalid signature", round)
	}
	return nil
}

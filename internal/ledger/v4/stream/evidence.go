package stream

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// sourceEvidence proves the range and the ack that a batch has of one partition. Evidence is the list
// of these, in partition order. It repeats no message, so its size does not depend on their number.
type sourceEvidence struct {
	StateProof
	// rangeCover extends the new consumed prefix to State.Sent, and ackCover the new acknowledged one to the own committed Sent.
	rangeCover, ackCover []v4.Hash
}

func (e *sourceEvidence) AppendTo(buffer []byte) []byte {
	return codec.AppendArrays(codec.AppendArrays(e.StateProof.AppendTo(buffer), e.rangeCover), e.ackCover)
}

func (e *sourceEvidence) Decode(reader *codec.Reader) {
	e.StateProof.Decode(reader)
	e.rangeCover = readCover(reader)
	e.ackCover = readCover(reader)
}

// VerifyEvidence checks that evidence proves every range and ack of u, which executes the proposal with header on
// the certified parent. missing lists the hashes of the source headers that have no votes and are not known to be
// certified, and the absent retention notices: the proof holds only once the node has those.
// The error is a *MismatchError, or wraps ErrInvalidProof.
func (u *Update) VerifyEvidence(verifier *protocol.Verifier, parent, header *protocol.Header, evidence []byte) (missing []protocol.Hash, err error) {
	u.checkCurrent()
	reader := codec.NewReader(evidence)
	sources := codec.ReadList[sourceEvidence](reader, len(u.changes))
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	for partition := range protocol.PartitionID(len(u.changes)) {
		if change := &u.changes[partition]; !change.hasAck && !change.hasRange {
			continue
		}
		if len(sources) == 0 || sources[0].Certificate.Header.Partition != partition {
			return nil, fmt.Errorf("%w: evidence lacks partition %d", ErrInvalidProof, partition)
		}
		if missing, err = u.verifySource(missing, verifier, parent, header, &sources[0]); err != nil {
			return nil, err
		}
		sources = sources[1:]
	}
	if len(sources) > 0 {
		return nil, sources[0].newError("the batch has no input from there")
	}
	return missing, nil
}

// verifySource appends the hash of the source's header to missing if that is not known to be certified, and likewise its retention notice.
func (u *Update) verifySource(
	missing []protocol.Hash, verifier *protocol.Verifier, parent, header *protocol.Header, source *sourceEvidence,
) ([]protocol.Hash, error) {
	if err := source.verifyPath(u.set); err != nil {
		return nil, err
	}
	if err := source.checkSource(verifier, header); err != nil {
		return nil, err
	}
	hash := source.Certificate.Header.ComputeHash()
	isCertified := verifier.IsCertified(hash)
	if !isCertified && len(source.Certificate.Votes) > 0 {
		if err := verifier.VerifyCertificate(&source.Certificate); err != nil {
			return nil, source.newError("%w", err)
		}
		isCertified = true
	}
	missingCount := len(missing)
	if !isCertified {
		missing = append(missing, hash)
	}
	if filter := &u.set.peers[source.Certificate.Header.Partition].filter; filter.IsInDoubt(&source.Certificate.Header) {
		if notice := recovery.ComputeRetentionNotice(hash, filter.ColdStart); !verifier.IsCertified(notice) {
			missing = append(missing, notice)
		}
	}
	if mismatch := u.set.findMismatch(&source.StateProof, parent); mismatch != nil {
		if len(missing) == missingCount {
			return nil, mismatch
		}
		// The leader may have made the header up, or kept a lost one, so the error must not wrap mismatch.
		return nil, source.newError("%s", mismatch.Error())
	}
	return missing, u.checkInputs(source)
}

func (u *Update) checkInputs(source *sourceEvidence) error {
	header := &source.Certificate.Header
	change := &u.changes[header.Partition]
	if !change.hasRange && len(source.rangeCover) > 0 || !change.hasAck && len(source.ackCover) > 0 {
		return source.newError("it has a cover for an input that the batch lacks")
	}
	if change.hasRange {
		if err := checkCover(change.consumed, source.rangeCover, source.State.Sent.Length, source.State.Sent.Root); err != nil {
			return source.newError("range: %w", err)
		}
	}
	if !change.hasAck {
		return nil
	}
	if acked := &u.states[header.Partition].Acked; *acked != source.State.Consumed ||
		change.ackHeight != header.Height || change.congestionHash != header.CongestionHash {
		return source.newError("the ack of %s at height %d, or its congested chains, differ from the header", formatPrefix(acked), change.ackHeight)
	}
	sent := &u.set.states[header.Partition].Sent
	if err := checkCover(change.acked, source.ackCover, sent.Length, sent.Root); err != nil {
		return source.newError("ack: %w", err)
	}
	return nil
}

package stream

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// MaxRangeBytes bounds the contents of a ProvenRange. It exceeds the largest message.
const MaxRangeBytes = 512 << 10

// ErrInvalidProof reports a delivery, a repair or evidence that does not prove its content. It
// shows a fault of whoever sent it, and says nothing about the partitions. Compare MismatchError.
var ErrInvalidProof = errors.New("invalid stream proof")

// StateProof shows what a header of one partition certifies about its streams to and from another.
type StateProof struct {
	Certificate protocol.Certificate
	State       v4.StreamState
	Path        merkle.RangeProof
}

// AppendTo implements codec.Encoder.
func (p *StateProof) AppendTo(buffer []byte) []byte {
	return p.Path.AppendTo(p.State.AppendTo(p.Certificate.AppendTo(buffer)))
}

// Decode reads a value written by AppendTo.
func (p *StateProof) Decode(reader *codec.Reader) {
	p.Certificate.Decode(reader)
	p.State.Decode(reader)
	p.Path.Decode(reader)
}

// verifyPath checks that the header, which may not be certified, has p.State for the partition of set, and is not old.
func (p *StateProof) verifyPath(set *Set) error {
	header := &p.Certificate.Header
	if int(header.Partition) >= len(set.peers) || header.ProtocolVersion != protocol.Version4 || p.Path.Start != uint64(set.partition) {
		return p.newError("it has protocol version %d, and the path is that of partition %d", header.ProtocolVersion, p.Path.Start)
	}
	if err := p.Path.Verify(header.MessagesRoot, v4.ComputeStreamLeaves([]v4.StreamState{p.State})); err != nil {
		return p.newError("%w", err)
	}
	if filter := &set.peers[header.Partition].filter; filter.IsRejected(header) {
		return p.newError("it precedes %s, so its partition may have lost it", filter.NotBefore.Time())
	}
	return nil
}

// checkAuthority checks that the header, if it is certified, may prove an input of the batch with header target.
// Retired keys prove nothing, and neither does a batch that a recovery has discarded.
func (p *StateProof) checkAuthority(verifier *protocol.Verifier, target *protocol.Header) error {
	header := &p.Certificate.Header
	if !verifier.Network().IsEpochAccepted(header.Epoch, target) {
		return p.newError("epoch %d has no authority in epoch %d at %s", header.Epoch, target.Epoch, target.Timestamp.Time())
	}
	if err := verifier.CheckBatchRetained(header); err != nil {
		return p.newError("%w", err)
	}
	return nil
}

// checkSource is checkAuthority, and checks that target is no earlier than the header.
func (p *StateProof) checkSource(verifier *protocol.Verifier, target *protocol.Header) error {
	if timestamp := p.Certificate.Header.Timestamp; timestamp > target.Timestamp {
		return p.newError("its timestamp %s is later than %s", timestamp.Time(), target.Timestamp.Time())
	}
	return p.checkAuthority(verifier, target)
}

func (p *StateProof) newError(format string, arguments ...any) error {
	header := &p.Certificate.Header
	return fmt.Errorf("%w from batch %d of partition %d: %w", ErrInvalidProof, header.Height, header.Partition, fmt.Errorf(format, arguments...))
}

// ProvenRange is consecutive messages of a stream, possibly none, with what extends them to a longer prefix.
type ProvenRange struct {
	// Start is the frontier before the messages. It tells a conflict between certified prefixes from a bad proof.
	Start accumulator.Frontier
	// Contents holds the messages in the form of v4.Message.AppendContent.
	Contents []byte
	Cover    []v4.Hash
}

// AppendTo implements codec.Encoder.
func (r *ProvenRange) AppendTo(buffer []byte) []byte {
	return codec.AppendArrays(codec.AppendBytes(r.Start.AppendTo(buffer), r.Contents), r.Cover)
}

// Decode reads a value written by AppendTo. r.Contents aliases the input.
func (r *ProvenRange) Decode(reader *codec.Reader) {
	r.Start.Decode(reader)
	r.Contents = reader.ReadBytes(MaxRangeBytes)
	r.Cover = readCover(reader)
}

func readCover(reader *codec.Reader) []v4.Hash {
	return codec.ReadArrays[v4.Hash](reader, accumulator.MaxCoverHashes)
}

// proveRange returns the messages to destination from the index start up to maxEnd, as far as they have at most
// maxBytes, with the cover to length. The tree must contain start and length, and maxEnd must lie between them.
func (s *Set) proveRange(destination protocol.PartitionID, start, maxEnd, length, maxBytes uint64) ProvenRange {
	tree, source := &s.peers[destination].sent, &s.unacked.queues[destination]
	end := source.findEnd(start, maxEnd, min(maxBytes, MaxRangeBytes))
	return ProvenRange{tree.GetFrontier(start), source.getContents(start, end), tree.AppendCover(nil, end, length)}
}

// openedRange holds the messages and the tree of a ProvenRange. Its memory can be reused.
type openedRange struct {
	messages queue
	tree     accumulator.Tree
	leaves   []v4.Hash
}

// open checks that proven leads to the prefix with length and root.
func (o *openedRange) open(proven *ProvenRange, length uint64, root v4.Hash) error {
	start := proven.Start.Length()
	if start > length {
		return fmt.Errorf("range starts at %d, expected at most %d", start, length)
	}
	o.messages.reset(start)
	var message v4.Message
	for reader := codec.NewReader(proven.Contents); reader.Remaining() > 0; {
		offset := reader.Offset()
		if message.DecodeContent(reader); o.messages.end() == length {
			reader.Failf("range exceeds the length %d", length)
		}
		if err := reader.Err(); err != nil {
			return err
		}
		o.messages.appendContent(reader.SliceFrom(offset), entry{})
	}
	o.leaves = o.messages.computeLeaves(o.leaves[:0], start, o.messages.end())
	o.tree.Reset(&proven.Start)
	o.tree.AppendLeaves(o.leaves)
	return checkCover(o.tree.GetFrontier(o.tree.Length()), proven.Cover, length, root)
}

// checkCover checks that cover extends frontier to the prefix with length and root.
func checkCover(frontier accumulator.Frontier, cover []v4.Hash, length uint64, root v4.Hash) error {
	start := frontier.Length()
	if err := frontier.Extend(length, cover); err != nil {
		return err
	}
	if frontier.ComputeRoot() != root {
		return fmt.Errorf("the first %d messages and their cover differ from the certified prefix of %d", start, length)
	}
	return nil
}

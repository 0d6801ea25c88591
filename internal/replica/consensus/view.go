package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// environment is what every part of a Machine uses: the configuration, the time of
// the current input, and the output.
type environment struct {
	config  Config
	network *protocol.Network
	key     protocol.PublicKey

	now      time.Time
	deadline time.Time
	output   Output
	counters Counters
	// stateChanged makes the next Output carry the voting state.
	stateChanged bool
}

// view is the node's position in the protocol. Every part reads it, and only the Machine changes it.
type view struct {
	environment
	// tip is the last applied batch, and highest the last known to be certified.
	// The node signs only at the height above tip, and only while the two are equal.
	tip, highest *hashedCertificate
	// refutation is a certified header of a later epoch whose history does not contain tip, or nil.
	refutation *protocol.Header
	position   Position
	committee  *committee
	// leader leads the round, and proposalHash is the header hash that it proposed, or zero.
	leader       protocol.MemberIndex
	proposalHash protocol.Hash
	// marginRoundTrip is the round trip time to enough members for the durability margin.
	marginRoundTrip  time.Duration
	marginUpdateTime time.Time
}

// isDue reports whether deadline has passed, and otherwise schedules a Tick for it.
func (e *environment) isDue(deadline time.Time) bool {
	if !e.now.Before(deadline) {
		return true
	}
	if deadline.Before(e.deadline) {
		e.deadline = deadline
	}
	return false
}

// startInterval reports whether interval has passed since *start, and if so sets
// *start to the current time. It schedules a Tick for the end of the interval.
func (e *environment) startInterval(start *time.Time, interval time.Duration) bool {
	if !e.isDue(start.Add(interval)) {
		return false
	}
	*start = e.now
	e.isDue(e.now.Add(interval))
	return true
}

func (e *environment) getLatestEpoch() protocol.Epoch { return e.config.Verifier.LatestEpoch().Epoch }

func (e *environment) requestEpochs(peer protocol.PublicKey) {
	if !slices.Contains(e.output.UnknownEpochFrom, peer) {
		e.output.UnknownEpochFrom = append(e.output.UnknownEpochFrom, peer)
	}
}

func (v *view) isCurrent() bool { return v.highest.Header.Height == v.tip.Header.Height }

// getKnownPosition returns the highest position that the node can prove.
func (v *view) getKnownPosition() Position {
	if v.isCurrent() {
		return v.position
	}
	return Position{Height: v.highest.Header.Height + 1}
}

func (v *view) isLeader() bool { return v.committee.isMember && v.leader == v.committee.self }

// getLeaderKey returns the leader at the highest known position, or the zero key if
// its epoch is unknown.
func (v *view) getLeaderKey() protocol.PublicKey {
	leader := v.highest.Header.Leadership.Leader
	if v.isCurrent() {
		leader = v.leader
	}
	record, known := v.config.Verifier.FindEpoch(v.highest.Header.NextEpoch())
	if !known || int(leader) >= len(record.Members) {
		return protocol.PublicKey{}
	}
	return record.Members[leader].Key
}

// isRetired reports whether this partition is known to have left epoch. The
// signatures of a retired committee can neither advance nor halt it.
func (v *view) isRetired(epoch protocol.Epoch) bool {
	return epoch < v.highest.Header.NextEpoch() || epoch+1 < v.getLatestEpoch()
}

func (v *view) supersedesHighest(header *protocol.Header) bool {
	highest := &v.highest.Header
	return !v.isRetired(header.Epoch) && header.Height > v.tip.Header.Height &&
		(header.Height > highest.Height || header.Epoch > highest.Epoch)
}

// hasConflict reports whether received cannot be in one history with the tip or
// with the highest certificate.
func (v *view) hasConflict(received *hashedCertificate) bool {
	header := &received.Header
	for _, known := range [...]*hashedCertificate{v.tip, v.highest} {
		if header.Height == known.Header.Height && received.hash != known.hash ||
			header.Height == known.Header.Height+1 && header.Parent != known.hash ||
			header.Height+1 == known.Header.Height && received.hash != known.Header.Parent {
			if !v.isRetired(header.Epoch) && (known == v.tip || header.Epoch == known.Header.Epoch) {
				return true
			}
		}
	}
	return false
}

// checkSuccessor checks that header can follow the tip.
func (v *view) checkSuccessor(header *protocol.Header) error {
	switch {
	case header.Network != v.network.ID || header.Partition != v.config.Partition:
		return fmt.Errorf("header is for network %s partition %d", header.Network, header.Partition)
	case header.Epoch != v.committee.epoch || header.Height != v.position.Height:
		return fmt.Errorf("header is for epoch %d height %d, expected epoch %d height %d",
			header.Epoch, header.Height, v.committee.epoch, v.position.Height)
	case header.Parent != v.tip.hash:
		return fmt.Errorf("header has parent %s, expected %s", header.Parent, v.tip.hash)
	case header.Timestamp < v.tip.Header.Timestamp:
		return fmt.Errorf("header timestamp %d is below its parent's %d", header.Timestamp, v.tip.Header.Timestamp)
	case header.EpochStart != v.computeEpochStart(header):
		return fmt.Errorf("header has epoch start %d, expected %d", header.EpochStart, v.computeEpochStart(header))
	case v.config.Verifier.IsBatchExcluded(protocol.NewKnownBatch(header)):
		return fmt.Errorf("%w: batch %s %w", protocol.ErrInvalidCertificate, protocol.NewKnownBatch(header), protocol.ErrDiscardedBatch)
	}
	return nil
}

func (v *view) computeEpochStart(header *protocol.Header) protocol.Timestamp {
	if header.SwitchesEpoch {
		return header.Timestamp
	}
	return v.tip.Header.EpochStart
}

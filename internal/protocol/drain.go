package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A network changes from Version3 to Version4 in two steps, so that no message crosses the change. Governance signs
// the record of a draining epoch, and so authorizes both of its derived successors: the upgrade, once every partition
// is drained, and the cancellation, once the timeout has passed. See docs/internals/upgrade.md.

// MaxDrainTimeout bounds EpochRecord.DrainSeconds.
const MaxDrainTimeout = 10 * time.Minute

// drainSecondWeight is added to the encoded protocol version of a record for each of its DrainSeconds. A build
// without Version4 can then decode the change, and stops before the epoch with the advice to upgrade. A
// field that it cannot decode would make it take its log for forged, and restore again and again.
const drainSecondWeight = 256

func (r *EpochRecord) encodeVersion() uint32 {
	return r.ProtocolVersion + drainSecondWeight*r.DrainSeconds
}

func (r *EpochRecord) decodeVersion(encoded uint32) {
	r.ProtocolVersion, r.DrainSeconds = encoded%drainSecondWeight, encoded/drainSecondWeight
}

// IsDraining reports whether the batches of r's epoch may have no operation but committee changes.
func (r *EpochRecord) IsDraining() bool { return r.DrainSeconds != 0 }

// GetDrainTimeout returns DrainSeconds as a duration.
func (r *EpochRecord) GetDrainTimeout() time.Duration {
	return time.Duration(r.DrainSeconds) * time.Second
}

// DeriveUpgrade returns the successor of the draining record r that activates Version4.
func (r *EpochRecord) DeriveUpgrade() *EpochRecord {
	next := r.DeriveCancellation()
	next.ProtocolVersion = Version4
	return next
}

// DeriveCancellation returns the successor of the draining record r that admits operations under Version3 again.
func (r *EpochRecord) DeriveCancellation() *EpochRecord {
	next := *r
	next.Epoch, next.DrainSeconds, next.NotAfter = r.Epoch+1, 0, 0
	return &next
}

// isDerivedSuccessor reports whether the signatures of r also authorize next.
func (r *EpochRecord) isDerivedSuccessor(next *EpochRecord) bool {
	return r.IsDraining() && (next.isEqual(r.DeriveUpgrade()) || next.isEqual(r.DeriveCancellation()))
}

func (r *EpochRecord) isEqual(other *EpochRecord) bool {
	return slices.Equal(r.AppendTo(nil), other.AppendTo(nil))
}

// IsConvertedBy reports whether the change from r to next converts the state to Version4.
func (r *EpochRecord) IsConvertedBy(next *EpochRecord) bool {
	return !r.HasVersion(Version4) && next.ProtocolVersion == Version4
}

func (r *EpochRecord) validateDrain() error {
	switch {
	case !r.IsDraining():
		return nil
	case r.ProtocolVersion != Version3:
		return fmt.Errorf("a drain needs protocol version %d, but the version is %d", Version3, r.ProtocolVersion)
	case r.GetDrainTimeout() > MaxDrainTimeout:
		return fmt.Errorf("drain timeout is %s, expected at most %s", r.GetDrainTimeout(), MaxDrainTimeout)
	}
	return nil
}

func (r *EpochRecord) checkDrainSuccessor(next *EpochRecord) error {
	if next.IsDraining() && r.ProtocolVersion != Version3 {
		return fmt.Errorf("a drain needs protocol version %d, but the current version is %d", Version3, r.ProtocolVersion)
	}
	if r.IsConvertedBy(next) && !r.IsDraining() {
		return fmt.Errorf("protocol version %d can start only after a drain, and epoch %d has none", Version4, r.Epoch)
	}
	return nil
}

// EndDrain returns the derived change that readiness allows after the draining record r, or nil. readiness
// holds a certificate of r's epoch from each partition, in partition order. The change aliases it.
// Without canConvert, it is never the upgrade.
func (r *EpochRecord) EndDrain(parameters *Parameters, readiness []Certificate, canConvert bool) *CommitteeChange {
	switch {
	case canConvert && checkDrained(readiness) == nil:
		return &CommitteeChange{Record: *r.DeriveUpgrade(), Readiness: readiness}
	case r.checkTimedOut(parameters, readiness) == nil:
		return &CommitteeChange{Record: *r.DeriveCancellation(), Readiness: readiness}
	}
	return nil
}

// checkDrainEnd checks what the readiness of change, which follows r, must show beyond each partition's epoch.
func (r *EpochRecord) checkDrainEnd(parameters *Parameters, change *CommitteeChange) error {
	switch {
	case r.IsConvertedBy(&change.Record):
		return checkDrained(change.Readiness)
	case len(change.GovernanceSignatures) == 0:
		return r.checkTimedOut(parameters, change.Readiness)
	}
	return nil
}

// checkDrained requires a period in which every partition was drained. A relay could otherwise send after its
// partition looked empty. The period must not be an instant, because a batch can have the timestamp of its parent.
func checkDrained(readiness []Certificate) error {
	start, end := readiness[0].Header.DrainedSince, readiness[0].Header.Timestamp
	for index := range readiness {
		header := &readiness[index].Header
		if header.DrainedSince == 0 {
			return fmt.Errorf("batch %d of partition %d is not drained", header.Height, header.Partition)
		}
		start, end = max(start, header.DrainedSince), min(end, header.Timestamp)
	}
	if start >= end {
		return errors.New("the drained intervals of the partitions do not overlap")
	}
	return nil
}

func (r *EpochRecord) checkTimedOut(parameters *Parameters, readiness []Certificate) error {
	header := &readiness[parameters.PartitionOf(AdminChain)].Header
	if elapsed := header.Timestamp.Sub(header.EpochStart); elapsed < r.GetDrainTimeout() {
		return fmt.Errorf("%w: the drain has lasted %s, and its timeout is %s", ErrUnauthorized, elapsed, r.GetDrainTimeout())
	}
	return nil
}

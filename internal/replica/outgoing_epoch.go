package replica

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// outgoingEpochIntervals is the number of maintenance intervals in which a slower member can still show that the partition has switched.
const outgoingEpochIntervals = 4

// unprovenRootIntervals is the number of maintenance intervals for which the node asks for the change to its trust root before it reports a failure.
const unprovenRootIntervals = 40

// outgoingEpoch detects a trust root that is ahead of its partition. The previous committee is then still
// in office, and a node that ignored it could neither verify the tip nor vote for the switch.
type outgoingEpoch struct {
	// answers has the members of the trust root whose fence answer precedes it. The value reports a batch of the previous epoch.
	answers       map[protocol.PublicKey]bool
	intervalCount int
}

// isTrustRootAhead reports whether the node knows of no batch from its trust root on, and cannot verify earlier ones.
func (r *Replica) isTrustRootAhead() bool {
	verifier := r.config.Verifier
	if !verifier.IsBeforeTrustRoot(r.machine.HighestCertificate().Header.Epoch) {
		return false
	}
	_, isKnown := verifier.FindEpoch(verifier.LatestEpoch().Epoch - 1)
	return !isKnown
}

func (r *Replica) isOutgoingBatch(header *protocol.Header) bool {
	return header.Height > 0 && header.Epoch+1 == r.config.Verifier.GetTrustRoot().Epoch
}

// recordEarlierAnswer takes each payload of the consensus lane. It uses only the voting state and outgoingEpoch.
func (r *Replica) recordEarlierAnswer(from protocol.PublicKey, payload []byte) {
	header := r.machine.PeekFenceAnswer(payload)
	if header == nil || !r.isTrustRootAhead() || !r.config.Verifier.IsBeforeTrustRoot(header.Epoch) {
		return
	}
	if _, isMember := r.config.Verifier.GetTrustRoot().FindMember(from); isMember {
		if r.outgoingEpoch.answers == nil {
			r.outgoingEpoch.answers = map[protocol.PublicKey]bool{}
		}
		r.outgoingEpoch.answers[from] = r.isOutgoingBatch(header)
	}
}

// isSwitchUnfinished reports whether a quorum of the trust root's committee has no batch of its own epoch.
// Retired keys cannot bring that about.
func (r *Replica) isSwitchUnfinished() bool {
	root, answerCount := r.config.Verifier.GetTrustRoot(), 0
	hasBatch := r.isOutgoingBatch(&r.machine.HighestCertificate().Header)
	for _, member := range root.Members {
		if isOutgoing, hasAnswered := r.outgoingEpoch.answers[member.Key]; hasAnswered || member.Key == r.self {
			answerCount, hasBatch = answerCount+1, hasBatch || isOutgoing
		}
	}
	return hasBatch && answerCount >= root.Quorum()
}

// acceptOutgoingEpoch runs once per maintenance interval.
func (r *Replica) acceptOutgoingEpoch() {
	if !r.isTrustRootAhead() || !r.isSwitchUnfinished() {
		return
	}
	r.outgoingEpoch.intervalCount++
	changes := r.config.Verifier.ListEarlierChanges()
	hasOutgoingRecord := len(changes) > 1 || len(changes) == 1 && changes[0].Certificate.Header.Epoch == 0
	if !hasOutgoingRecord && r.earlierEpochs.verifier == nil {
		r.restartEarlierEpochs()
	}
	if !hasOutgoingRecord || r.outgoingEpoch.intervalCount <= outgoingEpochIntervals {
		return
	}
	record := &r.config.Genesis.Committee
	if len(changes) > 1 {
		record = &changes[len(changes)-2].Block.FindCommitteeChange().Record
	}
	r.config.Logger.Info("the partition has not reached the trust root; accepting the previous committee", "epoch", record.Epoch)
	r.config.Verifier.AcceptOutgoingEpoch(record, changes[len(changes)-1])
}

// checkTrustRootProven returns an error if the partition is before the trust root, and no peer has supplied the change to it.
func (r *Replica) checkTrustRootProven() error {
	if r.outgoingEpoch.intervalCount <= unprovenRootIntervals || !r.isTrustRootAhead() {
		return nil
	}
	return fmt.Errorf("partition %d has not reached the trusted epoch %d, and no peer has the committee change to it: "+
		"if a resume statement has undone that change, remove trusted_epoch_file and restart", r.config.Partition, r.config.Verifier.GetTrustRoot().Epoch)
}

package replica

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// committeeCheck detects committee changes that retired governance keys have forged. Their signatures are as valid as those of the
// real ones, so only the nodes file can choose: the check runs while that lists at most f members of the latest committee.
type committeeCheck struct {
	// verifier follows the changes of source from the trust root. It is nil while no check runs.
	verifier      *protocol.Verifier
	source        protocol.PublicKey
	intervalCount int
	// err reports that the configured validators have another sequence of committees.
	err error
}

func (r *Replica) countConfiguredMembers(record *protocol.EpochRecord) (count int) {
	configured := r.config.ListValidators()
	for _, member := range record.Members {
		if slices.Contains(configured, member.Key) {
			count++
		}
	}
	return count
}

// isCommitteeSuspect reports that the latest committee follows from a change, and that the nodes file may list only faulty members of it.
func (r *Replica) isCommitteeSuspect() bool {
	latest := r.config.Verifier.LatestEpoch()
	return r.config.ListValidators != nil && latest != r.config.Verifier.GetTrustRoot() && r.countConfiguredMembers(latest) <= latest.FaultLimit()
}

// pollCommitteeCheck runs once per maintenance interval. Each source starts at the trust root, so that none can mislead the check of the next.
func (r *Replica) pollCommitteeCheck(peers []protocol.PublicKey) {
	check, own := &r.committeeCheck, r.config.Verifier
	if check.err != nil || !r.isCommitteeSuspect() {
		check.verifier, check.intervalCount = nil, 0
		return
	}
	if check.intervalCount++; check.intervalCount%earlierEpochPollIntervals != 1 {
		return
	}
	check.verifier, _ = protocol.NewVerifier(r.config.Genesis, own.Scheme(), own.GetTrustRoot()) // That root has been validated.
	check.source = peers[r.config.Rand.IntN(len(peers))]
	r.requestCheckedEpochs()
}

func (r *Replica) requestCheckedEpochs() {
	request := &epochRequest{after: r.committeeCheck.verifier.LatestEpoch().Epoch, replyPartition: r.config.Partition}
	r.config.Sender.Send(r.committeeCheck.source, r.config.Partition, peer.LaneReplica, encodeMessage(kindEpochRequest, request))
}

// compareEpochChanges stops the reads if the changes of from contradict the node's, and lead to a committee of which a quorum is configured.
// The node keeps its disk, because retired keys and an outdated nodes file could otherwise make it give up the real history.
func (r *Replica) compareEpochChanges(from protocol.PublicKey, changes []protocol.EpochChange) {
	check, own := &r.committeeCheck, r.config.Verifier
	if check.verifier == nil || from != check.source {
		return
	}
	previous := check.verifier.LatestEpoch()
	for index := range changes {
		header := &changes[index].Certificate.Header
		if header.Epoch != check.verifier.LatestEpoch().Epoch || own.CheckBatchRetained(header) != nil || check.verifier.AddEpochChange(&changes[index]) != nil {
			break
		}
	}
	other := check.verifier.LatestEpoch()
	if other == previous {
		return
	}
	for epoch := own.GetTrustRoot().Epoch + 1; epoch <= min(other.Epoch, own.LatestEpoch().Epoch); epoch++ {
		ownRecord, _ := own.FindEpoch(epoch)
		otherRecord, _ := check.verifier.FindEpoch(epoch)
		if ownRecord.ComputeFingerprint() != otherRecord.ComputeFingerprint() && r.countConfiguredMembers(other) >= other.Quorum() && r.isCommitteeSuspect() {
			check.verifier, check.err = nil, fmt.Errorf("the validators of nodes_file have another committee for epoch %d than this node, so retired keys have forged one: "+
				"if nodes_file is current, replace this node's data directory and progress records, and set trusted_epoch_file", epoch)
			r.config.Logger.Error("refusing reads", "error", check.err)
			r.fork.isRefuted = true
			r.publishStatus()
			return
		}
	}
	r.requestCheckedEpochs()
}

package replica

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// learnEpochs gives the verifier the committee changes that a certified batch
// switches to or decides. A decided one also goes to the validator's other partitions.
func (r *Replica) learnEpochs(batch *engine.Batch) {
	if change := batch.Body.FindEpochChange(); change != nil {
		r.addEpochChange(change)
	}
	change := batch.Body.ProveCommitteeChange(batch.Certificate)
	if change != nil && r.addEpochChange(change) && r.isParticipating() {
		payload := encodeMessage(kindEpochResponse, &epochResponse{[]protocol.EpochChange{*change}})
		for partition := range r.network.PartitionCount {
			r.config.Sender.Send(r.self, protocol.PartitionID(partition), peer.LaneReplica, payload)
		}
	}
}

// addEpochChange reports whether change started a new latest epoch.
func (r *Replica) addEpochChange(change *protocol.EpochChange) bool {
	if change.Certificate.Header.Epoch != r.config.Verifier.LatestEpoch().Epoch {
		return false
	}
	if err := r.config.Verifier.AddEpochChange(change); err != nil {
		r.config.Logger.Warn("ignoring a committee change", "error", err)
		return false
	}
	r.config.Logger.Info("learned a committee change", "epoch", change.Certificate.Header.Epoch+1)
	return true
}

func (r *Replica) requestEpochs(from protocol.PublicKey, partition protocol.PartitionID) {
	request := &epochRequest{after: r.config.Verifier.LatestEpoch().Epoch, replyPartition: r.config.Partition}
	r.config.Sender.Send(from, partition, peer.LaneReplica, encodeMessage(kindEpochRequest, request))
}

// pollEpochs stores new committee changes and looks for missed ones. It asks the peers in turn, which bounds
// how long a link stays idle. It asks a peer's admin partition only now and then, since that can open a connection.
func (r *Replica) pollEpochs() {
	const pollsPerAdminPoll = 16
	if keys := r.listPeerKeys(); len(keys) > 0 {
		partition := r.config.Partition
		if r.leader.current == r.self || r.config.Rand.IntN(pollsPerAdminPoll*len(keys)) == 0 {
			partition = r.network.PartitionOf(protocol.AdminChain)
		}
		if r.epochPollIndex == 0 {
			r.epochPollIndex = r.config.Rand.IntN(len(keys)) // Nodes that start together ask different peers.
		}
		r.epochPollIndex++
		r.requestEpochs(keys[r.epochPollIndex%len(keys)], partition)
		r.pollEarlierEpochs(keys)
		r.committeeCheck.pollValidators()
	}
	// The notice of learnEpochs can be lost, and the validator's other node may be the only one that knows the change.
	if admin := r.network.PartitionOf(protocol.AdminChain); admin != r.config.Partition {
		r.requestEpochs(r.self, admin)
	}
	r.saveEpochs()
}

// isEpochDurable reports whether a batch of epoch may be applied. A savepoint can make a restart
// skip that batch, so its committee change must be durable first. If it is not, saveEpochs
// resumes the ledger later, also after a peer supplies an epoch.
func (r *Replica) isEpochDurable(epoch protocol.Epoch) bool {
	return r.saveEpochs() && epoch <= r.savedEpoch
}

// saveEpochs starts to store the committee changes that the store lacks, and
// reports whether all of them are durable already.
func (r *Replica) saveEpochs() bool {
	changes := r.config.Verifier.ListEpochChanges(r.savedEpoch)
	if len(changes) == 0 || r.isSavingEpochs {
		return len(changes) == 0
	}
	r.isSavingEpochs = true
	var err error
	r.offloadTask(func() {
		for _, change := range changes {
			err = errors.Join(err, r.config.Store.SaveEpochChange(change))
		}
	}, func() {
		if err != nil {
			r.stopPartition(err)
			return
		}
		r.savedEpoch, r.isSavingEpochs = r.savedEpoch+protocol.Epoch(len(changes)), false
		r.applyNextBatch()
	})
	return false
}

func (r *Replica) handleEpochRequest(from protocol.PublicKey, request *epochRequest) {
	var response epochResponse
	changes, _ := r.config.Verifier.ListChangesFrom(request.after)
	for _, change := range protocol.LimitEpochChanges(changes, maxEpochChanges) {
		response.changes = append(response.changes, *change)
	}
	if len(changes) > 0 && int(request.replyPartition) < r.network.PartitionCount {
		r.config.Sender.Send(from, request.replyPartition, peer.LaneReplica, encodeMessage(kindEpochResponse, &response))
	}
}

func (r *Replica) handleEpochResponse(from protocol.PublicKey, response *epochResponse) {
	r.addEarlierEpochs(from, response.changes)
	if r.committeeCheck.compareChanges(from, response.changes) {
		r.fork.isRefuted = true
		r.publishStatus()
	}
	isNew := false
	for index := range response.changes {
		change := &response.changes[index]
		if change.Certificate.Header.Epoch < r.config.Verifier.LatestEpoch().Epoch {
			continue
		}
		if r.addEpochChange(change) {
			isNew = true
		} else if change.Certificate.Header.Epoch >= r.config.Verifier.LatestEpoch().Epoch {
			break // No later change can verify, and each attempt costs signature checks.
		}
	}
	if isNew {
		r.requestEpochs(from, r.config.Partition)
	}
	r.saveEpochs()
	r.machine.Tick(r.config.Loop.Now())
}

func (r *Replica) checkProtocolVersion(epoch protocol.Epoch) error {
	if record, known := r.config.Verifier.FindEpoch(epoch); known && record.ProtocolVersion > protocol.Version {
		return fmt.Errorf("epoch %d activates protocol version %d, but this build supports only %d: upgrade cairn and restart",
			epoch, record.ProtocolVersion, protocol.Version)
	}
	return nil
}

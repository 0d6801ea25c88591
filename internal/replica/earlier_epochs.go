package replica

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// earlierEpochPollIntervals is the number of maintenance intervals between two requests for earlierEpochs.
const earlierEpochPollIntervals = 4

// earlierEpochs collects the committee changes from genesis to a later trust root. The replica of the
// admin partition stores them. Every replica passes those of its store on to peers with an older root.
// A replica acts on them only in acceptOutgoingEpoch, and to verify stored votes.
type earlierEpochs struct {
	// verifier starts at genesis. It is set only while the changes are being collected.
	verifier      *protocol.Verifier
	intervalCount int
	// source is the peer of the latest request.
	source protocol.PublicKey
}

func (r *Replica) loadEarlierEpochs() {
	verifier := r.config.Verifier
	if verifier.IsBeforeTrustRoot(0) && len(verifier.ListEarlierChanges()) == 0 {
		if err := r.config.Store.LoadEarlierChanges(verifier); err != nil {
			r.config.Logger.Warn("cannot load the committee changes before the trust root", "error", err)
		}
	}
	if _, isComplete := verifier.ListChangesFrom(0); !isComplete && r.config.Partition == r.network.PartitionOf(protocol.AdminChain) {
		r.restartEarlierEpochs()
	}
}

func (r *Replica) restartEarlierEpochs() {
	var err error
	if r.earlierEpochs.verifier, err = protocol.NewVerifier(r.config.Genesis, r.config.Verifier.Scheme(), nil); err != nil {
		r.config.Logger.Warn("cannot pass on the committee changes before the trust root", "error", err)
	}
}

// completeEarlierEpochs ends the collection, and reports so, if the changes lead to the trust root.
func (r *Replica) completeEarlierEpochs() bool {
	verifier, root := r.earlierEpochs.verifier, r.config.Verifier.GetTrustRoot()
	record, known := verifier.FindEpoch(root.Epoch)
	if !known || record.ComputeDigest(r.network.ID) != root.ComputeDigest(r.network.ID) {
		return false
	}
	r.config.Verifier.RetainEarlierChanges(verifier.ListEpochChanges(0))
	r.earlierEpochs = earlierEpochs{}
	return true
}

// pollEarlierEpochs runs once per maintenance interval.
func (r *Replica) pollEarlierEpochs(peers []protocol.PublicKey) {
	if r.earlierEpochs.verifier == nil && len(r.refiller.storedVotes.deferred) > 0 && !r.config.Verifier.HasAllEarlierChanges() {
		r.restartEarlierEpochs() // The node may not host the admin partition.
	}
	if r.earlierEpochs.verifier == nil {
		return
	}
	if r.earlierEpochs.intervalCount%earlierEpochPollIntervals == 0 {
		r.requestEarlierEpochs(peers[r.config.Rand.IntN(len(peers))])
	}
	r.earlierEpochs.intervalCount++
}

func (r *Replica) requestEarlierEpochs(from protocol.PublicKey) {
	r.earlierEpochs.source = from
	request := &epochRequest{after: r.earlierEpochs.verifier.LatestEpoch().Epoch, replyPartition: r.config.Partition}
	r.config.Sender.Send(from, r.network.PartitionOf(protocol.AdminChain), peer.LaneReplica, encodeMessage(kindEpochRequest, request))
}

// addEarlierEpochs takes the changes before the trust root from a response. If they contradict
// the collected ones or the trust root, the collection starts again at genesis.
func (r *Replica) addEarlierEpochs(from protocol.PublicKey, changes []protocol.EpochChange) {
	verifier := r.earlierEpochs.verifier
	if verifier == nil || from != r.earlierEpochs.source {
		return
	}
	var err error
	previous := verifier.LatestEpoch().Epoch
	for index := 0; index < len(changes) && err == nil; index++ {
		if epoch := changes[index].Certificate.Header.Epoch; epoch == verifier.LatestEpoch().Epoch && r.config.Verifier.IsBeforeTrustRoot(epoch) {
			err = verifier.AddEpochChange(&changes[index])
		}
	}
	switch latest := verifier.LatestEpoch().Epoch; {
	case r.completeEarlierEpochs():
		r.saveEarlierEpochs()
	case err != nil || !r.config.Verifier.IsBeforeTrustRoot(latest):
		r.restartEarlierEpochs()
	case latest > previous:
		r.requestEarlierEpochs(from)
	}
}

func (r *Replica) saveEarlierEpochs() {
	changes := r.config.Verifier.ListEarlierChanges()
	var err error
	r.offloadTask(func() {
		for _, change := range changes {
			err = errors.Join(err, r.config.Store.SaveEpochChange(change))
		}
	}, func() {
		if err != nil {
			r.stopPartition(err)
		}
	})
}

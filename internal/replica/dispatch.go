package replica

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

func (r *Replica) dispatchMessage(from protocol.PublicKey, lane peer.Lane, payload []byte) error {
	switch lane {
	case peer.LaneConsensus:
		r.recordEarlierAnswer(from, payload)
		return r.machine.HandleMessage(r.config.Loop.Now(), from, payload)
	case peer.LaneSnapshots:
		return r.engine.HandleSnapshotMessage(from, payload)
	case peer.LaneDelivery:
		if !r.isParticipating() {
			return nil
		}
		return r.delivery.HandleMessage(from, payload)
	}
	content, err := decodeMessage(payload)
	if err != nil {
		return err
	}
	switch content := content.(type) {
	case *forwardedOperations:
		r.handleForwardedOperations(from, content.operations, nil)
	case *vouchedOperations:
		r.handleForwardedOperations(from, content.operations, content.claims)
	case *forgeryNotice:
		r.vouchers.handleNotice(from)
	case *checkpointRequest:
		r.handleCheckpointRequest(from, content)
	case *siblingReport:
		r.handleSiblingReport(from, content)
	case *stateQuery:
		r.recovery.handleQuery(from, content)
	case *passedAnswer:
		r.recovery.handleAnswer(from, content.convertToStates(r.network.PartitionCount))
	case *stateAnswer:
		r.recovery.handleAnswer(from, content)
	case *pauseRequest:
		r.pauses.handleRequest(from, content, r.config.Loop.Now())
		if content.isPaused {
			r.config.RestoreBudget.GetFlowController().Joiners.RecordNotice(from, r.config.Loop.Now())
		}
	case *catchup.Request:
		r.server.HandleRequest(from, content)
	case *catchup.Response:
		r.handleBatchResponse(from, content, payload)
	case *epochRequest:
		r.handleEpochRequest(from, content)
	case *epochResponse:
		r.handleEpochResponse(from, content)
	case *rangeRequest:
		r.handleRangeRequest(from, content.heights)
	case *rangeResponse:
		r.handleRecordResponse(from, content)
		r.ancestry.HandleResponse(from, content.last, content.batches, r.config.Loop.Now())
		r.fork.HandleResponse(from, content.last, content.batches, r.config.Loop.Now())
		r.refiller.handleResponse(peerSource{r, from}, content.last, content.batches)
	case *committeeNotice:
		r.handleCommitteeNotice(from, content)
	case *drainNotice:
		r.drain.handleNotice(from, content)
	case *savedNotice:
		r.drain.handleSavedNotice(from, content)
	case *archivedNotice:
		r.handleArchivedNotice(from, content)
	}
	return nil
}

func (r *Replica) reportInvalidMessage(from protocol.PublicKey, err error) {
	if errors.Is(err, protocol.ErrUnknownEpoch) {
		r.requestEpochs(from, r.config.Partition)
	}
	r.config.Logger.Debug("ignoring a peer's message", "peer", from, "error", err)
}

// HandleUnreachable reports that the node of a peer refused a connection.
func (r *Replica) HandleUnreachable(key protocol.PublicKey) {
	r.postTask(func() {
		r.machine.HandleUnreachable(r.config.Loop.Now(), key)
		r.config.RestoreBudget.GetFlowController().RecordUnreachable(key)
		r.engine.HandleUnreachable(key)
		r.fetcher.AbandonSource(key, r.config.Loop.Now())
	})
}

// HandleUnreachableSource reports that the node of a validator for another partition refused a connection.
func (r *Replica) HandleUnreachableSource(key protocol.PublicKey, source protocol.PartitionID) {
	if key == r.self && int(source) < r.network.PartitionCount {
		r.postTask(func() {
			if r.isParticipating() {
				r.delivery.HandleUnreachableProvider(source)
			}
		})
	}
}

func (r *Replica) sendMessage(to protocol.PublicKey, lane peer.Lane, payload []byte) {
	r.config.Sender.Send(to, r.config.Partition, lane, payload)
}

func (r *Replica) broadcastMessage(lane peer.Lane, payload []byte) {
	for _, key := range r.listPeerKeys() {
		r.sendMessage(key, lane, payload)
	}
}

// listPeerKeys returns every known validator and archive but this one.
func (r *Replica) listPeerKeys() []protocol.PublicKey {
	var keys []protocol.PublicKey
	for _, info := range r.config.Sender.ListPeers() {
		keys = append(keys, info.Key)
	}
	return keys
}

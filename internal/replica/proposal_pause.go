package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
)

// A member that is far behind discards proposals and fetches their batches later, so its link would carry
// each batch twice. It asks its peers to pause them. See docs/internals/bootstrap.md#slow-links.
const (
	// The member repeats its request every pauseRenewalInterval. A request expires after pauseDuration.
	pauseRenewalInterval, pauseDuration = 500 * time.Millisecond, 1200 * time.Millisecond
	// A pause starts with a restore, or when the log lacks more than pauseLagBatches. It ends at
	// resumeLagBatches, so that the log can buffer the proposals that arrive during the last fetch.
	pauseLagBatches, resumeLagBatches = batchlog.MaxAheadBatches, batchlog.MaxAheadBatches / 4
)

// pauseRequest starts, renews or ends the pause of the proposals to its sender.
type pauseRequest struct{ isPaused bool }

func (m *pauseRequest) AppendTo(buffer []byte) []byte { return codec.AppendBool(buffer, m.isPaused) }

func (m *pauseRequest) Decode(reader *codec.Reader) { m.isPaused = reader.ReadBool() }

// proposalPauses is part of the voting state.
type proposalPauses struct {
	// ownRequestTime is when this node last requested a pause. It is zero unless that is in force.
	ownRequestTime   time.Time
	peerRequestTimes map[protocol.PublicKey]time.Time
}

func (p *proposalPauses) handleRequest(from protocol.PublicKey, request *pauseRequest, now time.Time) {
	if !request.isPaused {
		delete(p.peerRequestTimes, from)
		return
	}
	if p.peerRequestTimes == nil {
		p.peerRequestTimes = map[protocol.PublicKey]time.Time{}
	}
	p.peerRequestTimes[from] = now
}

func (p *proposalPauses) isPeerPaused(key protocol.PublicKey, now time.Time) bool {
	requestTime, found := p.peerRequestTimes[key]
	return found && now.Sub(requestTime).Abs() < pauseDuration
}

// updateProposalPause starts, renews or ends this node's pause.
func (r *Replica) updateProposalPause() {
	pauses := &r.pauses
	wasPaused := !pauses.ownRequestTime.IsZero()
	isPaused := r.shouldPauseProposals(wasPaused)
	switch {
	case isPaused && r.config.Loop.Now().Sub(pauses.ownRequestTime).Abs() >= pauseRenewalInterval:
		pauses.ownRequestTime = r.config.Loop.Now()
	case wasPaused && !isPaused:
		pauses.ownRequestTime = time.Time{}
	default:
		return
	}
	r.broadcastMessage(peer.LaneReplica, encodeMessage(kindPauseRequest, &pauseRequest{isPaused}))
}

func (r *Replica) shouldPauseProposals(wasPaused bool) bool {
	next, target := r.log.NextHeight(), r.getTargetCertificate().Header.Height
	switch {
	case r.config.Archive:
		return false
	case r.ledger == nil:
		return r.startup.isRestoring
	case wasPaused:
		return r.ledger.IsReplaying() || next+resumeLagBatches < target
	default:
		return next+pauseLagBatches < target
	}
}

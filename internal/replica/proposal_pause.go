package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// A member that is far behind discards proposals and fetches their batches later, so its link would carry
// each batch twice. It asks its peers to pause them. See docs/internals/bootstrap.md#slow-links.
const (
	// The member repeats its request every pauseRenewalInterval. A request expires after pauseDuration.
	pauseRenewalInterval, pauseDuration = 500 * time.Millisecond, 1200 * time.Millisecond
	// Meanwhile it gets one certificate per pausedCertificateInterval, which shows how far it is behind.
	pausedCertificateInterval = 200 * time.Millisecond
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
	ownRequestTime time.Time
	peers          map[protocol.PublicKey]pausedPeer
}

type pausedPeer struct{ requestTime, certificateTime time.Time }

func (p *proposalPauses) handleRequest(from protocol.PublicKey, request *pauseRequest, now time.Time) {
	if !request.isPaused {
		delete(p.peers, from)
		return
	}
	if p.peers == nil {
		p.peers = map[protocol.PublicKey]pausedPeer{}
	}
	p.peers[from] = pausedPeer{now, p.peers[from].certificateTime}
}

// admitMessage reports whether to send a consensus payload to key.
func (p *proposalPauses) admitMessage(key protocol.PublicKey, payload []byte, getTime func() time.Time) bool {
	paused, found := p.peers[key]
	if !found {
		return true
	}
	switch now := getTime(); {
	case now.Sub(paused.requestTime).Abs() >= pauseDuration:
		delete(p.peers, key)
	case !consensus.IsCertificateMessage(payload):
		return !consensus.IsVotingMessage(payload)
	case now.Sub(paused.certificateTime).Abs() < pausedCertificateInterval:
		return false
	default:
		p.peers[key] = pausedPeer{paused.requestTime, now}
	}
	return true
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
	case r.startup.standby.isActive:
		return true
	case wasPaused:
		return r.ledger.IsReplaying() || next+resumeLagBatches < target
	default:
		return next+pauseLagBatches < target
	}
}

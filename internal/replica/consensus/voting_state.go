package consensus

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// votingState is what must be durable before a signature leaves the node.
type votingState struct {
	intact             bool
	height             protocol.BatchHeight
	timeoutCertificate *timeoutCertificate
	lock               *protocol.Certificate
	vote               *voteMessage
	timedOut           bool
	// authorizedHeight is that of the resumeGuard. It is encoded only if it is not 0, which earlier releases require.
	authorizedHeight protocol.BatchHeight
	// isRolledBack is that of the progressCheck. It is encoded only if it is true, and authorizedHeight then precedes it even if 0.
	isRolledBack bool
}

func (s *votingState) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(append(buffer, formatVersion), s.intact)
	buffer = codec.AppendOptional(codec.AppendUvarint(buffer, s.height), s.timeoutCertificate)
	buffer = codec.AppendOptional(codec.AppendOptional(buffer, s.lock), s.vote)
	buffer = codec.AppendBool(buffer, s.timedOut)
	if s.isRolledBack {
		return codec.AppendBool(codec.AppendUvarint(buffer, s.authorizedHeight), true)
	}
	if s.authorizedHeight == 0 {
		return buffer
	}
	return codec.AppendUvarint(buffer, s.authorizedHeight)
}

func (s *votingState) Decode(reader *codec.Reader) {
	if version := reader.ReadUint8(); version != formatVersion {
		reader.Failf("unknown voting state version %d", version)
	}
	s.intact = reader.ReadBool()
	s.height = codec.ReadUnsigned[protocol.BatchHeight](reader)
	s.timeoutCertificate = readTimeoutCertificate(reader, s.height)
	s.lock = codec.ReadOptional[protocol.Certificate](reader)
	s.vote = codec.ReadOptional[voteMessage](reader)
	s.timedOut = reader.ReadBool()
	if reader.Remaining() == 0 {
		return
	}
	s.authorizedHeight = codec.ReadUnsigned[protocol.BatchHeight](reader)
	isLastFieldSet := s.authorizedHeight > 0
	if reader.Remaining() > 0 {
		s.isRolledBack = reader.ReadBool()
		isLastFieldSet = s.isRolledBack
	}
	if !isLastFieldSet {
		reader.Failf("the voting state ends with an optional field that is zero")
	}
}

func (m *Machine) encodeVotingState() []byte { return codec.Encode(m.getVotingState()) }

func (m *Machine) getVotingState() *votingState {
	state := votingState{
		intact: m.fence.intact, height: m.position.Height, timeoutCertificate: m.timeouts.certificate,
		vote: m.round.vote, timedOut: m.timeouts.timedOut, isRolledBack: m.fence.progress.isRolledBack && !m.fence.intact,
	}
	if m.locks.lock != nil {
		state.lock = m.locks.lock.Certificate
	}
	if height := m.fence.guard.authorizedHeight; !state.intact && height > recovery.LaunchBatchCount {
		state.authorizedHeight = height
	}
	return &state
}

func (m *Machine) restoreVotingState(recovered Recovered) error {
	m.fence.guard = newResumeGuard(&m.config, &recovered)
	if len(recovered.VotingState) == 0 {
		return nil
	}
	state, err := codec.Decode[votingState](recovered.VotingState)
	if err != nil {
		return err
	}
	if !recovered.Damaged {
		m.fence.guard.authorizedHeight = max(m.fence.guard.authorizedHeight, state.authorizedHeight)
	}
	// A node that has lost the certificate of its last position cannot prove that position to others, so
	// its log counts as damaged. The proof needs no epoch record, which the repair of a store loses.
	provable := state.height <= m.position.Height
	m.fence.intact = state.intact && provable && !recovered.Empty && !recovered.Damaged
	m.fence.progress.isRolledBack = state.isRolledBack && provable && !recovered.Damaged && !recovered.Empty
	m.stateChanged = m.fence.intact != state.intact || m.fence.progress.isRolledBack != state.isRolledBack
	m.fence.progress.votedHeight = state.height
	if state.lock == nil && state.height > 0 {
		m.fence.progress.votedHeight--
	}
	if state.height == m.position.Height {
		m.resumeRound(state)
	}
	return nil
}

// resumeRound continues from state, which is that of the current height.
func (m *Machine) resumeRound(state *votingState) {
	m.enterRound(state.timeoutCertificate)
	m.round.vote = state.vote
	m.timeouts.timedOut = state.timedOut
	if state.lock != nil {
		m.locks.lock = hashCertificate(state.lock)
	}
}

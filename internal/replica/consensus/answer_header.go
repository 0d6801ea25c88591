package consensus

import "github.com/corvane-pay/cairn/internal/protocol"

// PeekFenceAnswer returns the unverified highest header of the sender, if payload answers this node's fence query.
func (m *Machine) PeekFenceAnswer(payload []byte) *protocol.Header {
	if len(payload) < 2 || messageKind(payload[1]) != new(fenceAnswer).getKind() {
		return nil
	}
	decoded, err := decodeMessage(payload)
	answer, isAnswer := decoded.(*fenceAnswer)
	if err != nil || !isAnswer || answer.nonce != m.config.Nonce {
		return nil
	}
	return &answer.certificate.Header
}

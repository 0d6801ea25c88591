package consensus

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A certificate of protocol version 4 names the resume statements that are in force, so one peer suffices to pass them on.
// See docs/internals/recovery.md#generations.

// generationMessage has a certificate of any partition, whose generation vouches for the
// statements that precede the message. Without one, it asks for both.
type generationMessage struct{ certificate *protocol.Certificate }

func (*generationMessage) getKind() messageKind { return kindGeneration }

func (m *generationMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendOptional(buffer, m.certificate)
}

func (m *generationMessage) Decode(reader *codec.Reader) {
	m.certificate = codec.ReadOptional[protocol.Certificate](reader)
}

// sendGenerationProofs sends the highest certificate, and that of the first committee change in each generation. An old
// disk may have given peer a change that a recovery has undone, and it can then verify nothing after the one that replaced it.
func (m *Machine) sendGenerationProofs(peer protocol.PublicKey) {
	if m.highest.Header.Generation == 0 {
		return
	}
	var previous protocol.Generation
	for _, change := range m.config.Verifier.ListEpochChanges(0) {
		if generation := change.Certificate.Header.Generation; generation > previous {
			previous = generation
			m.sendImmediately(&generationMessage{change.Certificate}, peer)
		}
	}
	m.sendImmediately(&generationMessage{m.highest.Certificate}, peer)
}

func (m *Machine) handleGenerationMessage(from protocol.PublicKey, received *generationMessage) {
	switch certificate := received.certificate; {
	case certificate == nil:
		m.sendResumeStatements(from)
	case len(m.fence.guard.pending) > 0 && m.config.Verifier.VerifyCertificate(certificate) == nil:
		m.config.Verifier.AcceptCertifiedStatements(&certificate.Header, false, m.fence.guard.listPendingStatements())
	}
}

// fetchCertifiedStatements accepts the statements that the highest certificate depends on, and asks for a missing one.
func (m *Machine) fetchCertifiedStatements() {
	guard, verifier, highest := &m.fence.guard, m.config.Verifier, &m.highest.Header
	if highest.Generation == 0 {
		return
	}
	if len(guard.pending) > 0 && !m.isRetired(highest.Epoch) {
		verifier.AcceptCertifiedStatements(highest, true, guard.listPendingStatements())
	}
	if verifier.FindMissingGeneration(highest) != 0 && m.startInterval(&guard.queryTime, m.config.Timing.ReportInterval) {
		m.broadcastImmediately(&generationMessage{})
	}
}

func (g *resumeGuard) listPendingStatements() []*protocol.ResumeStatement {
	statements := make([]*protocol.ResumeStatement, len(g.pending))
	for index, pending := range g.pending {
		statements[index] = pending.statement
	}
	return statements
}

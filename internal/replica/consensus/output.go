package consensus

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// Output is the work that a Machine gives to its driver.
type Output struct {
	// Bodies and then VotingState, unless it is nil, must be appended to the log.
	Bodies      []Body
	VotingState []byte
	// Messages may be sent only when the writes of this Output and of all
	// earlier ones are durable. A node addresses its own votes to its own key,
	// so that they too count only when they are durable.
	Messages []Message
	// ImmediateMessages depend on no write and should be sent at once.
	ImmediateMessages []Message
	// Validate lists batches that each need one call of HandleValidation, unless
	// Advance or SetReady(false) comes first.
	Validate []Validation
	// Certified lists each verified certificate that was the highest known when
	// it arrived. Heights may be skipped: the driver fetches what is missing,
	// applies it and calls Advance. A lower certificate is listed only with its body, and above every earlier body.
	Certified []Certified
	// UnknownEpochFrom lists peers that referred to an epoch that the Verifier
	// lacks. The driver asks them for their epoch changes.
	UnknownEpochFrom []protocol.PublicKey
	// ObservedVotes lists every vote received, if Config.ObserveVotes is set.
	ObservedVotes []ObservedVote
	// Conflicts lists equivocations to log and count.
	Conflicts []Conflict
	// SignatureList, if set, holds owner signatures that the driver may check before their proposal arrives.
	SignatureList *SignatureList
	// DraftParts lists inputs from which the driver may build batches before their proposals arrive.
	DraftParts []DraftPart
	// ObservedProposal is the whole message of a proposal that was sent without its body, if Config.ObserveVotes is set.
	ObservedProposal []byte
	// Events lists the steps of batches that have ended.
	Events []timing.Event
}

// Message is a payload for HandleMessage on other nodes. The driver must modify
// neither To nor Payload.
type Message struct {
	// To lists the recipients. It may include the node's own key.
	To []protocol.PublicKey
	// Broadcast replaces To with every other known peer, including archives and
	// validators outside the committee.
	Broadcast bool
	Payload   []byte
	// SendEvent, unless it is 0, occurs for the batch at Height when the message is sent.
	SendEvent timing.Kind
	Height    protocol.BatchHeight
}

// Body is a validated batch body. Each is output once.
type Body struct {
	Height     protocol.BatchHeight
	HeaderHash protocol.Hash
	Encoded    []byte
}

// Validation asks the driver whether Body matches Header and executes correctly
// on the tip. The Machine itself checks the header's network, partition, epoch,
// height, parent, timestamp order, clock skew, EpochStart and Leadership. If the
// header switches the epoch, the driver must add the body's epoch change to the
// Verifier before it reports the batch valid.
type Validation struct {
	Header     *protocol.Header
	HeaderHash protocol.Hash
	Body       []byte
	Evidence   []byte
	// Prepared reports that a quorum has already validated the batch. It has no
	// Evidence and needs no check of proofs or owner signatures.
	Prepared bool
	// IsVoteExpected reports that the leader may wait for this node's vote even if it has a quorum.
	IsVoteExpected bool

	share signatureShare
}

// Certified is a verified commit certificate above the tip.
type Certified struct {
	Certificate *protocol.Certificate
	HeaderHash  protocol.Hash
	// Body is nil if no proposal with this header was received. Unless Logged is
	// set, it has not been checked against the header.
	Body []byte
	// Logged reports that Body was in Recovered.Bodies or in Output.Bodies.
	Logged bool
	// Source is the peer that sent the certificate, or the leader if this node collected it.
	Source protocol.PublicKey
}

// ObservedVote is a vote as its authenticated sender transmitted it. Its
// signature may not have been verified.
type ObservedVote struct {
	Voter      protocol.PublicKey
	Position   Position
	Phase      protocol.Phase
	HeaderHash protocol.Hash
	Vote       protocol.Vote
}

// Conflict reports that Member sent two different proposals, or two different
// votes of one phase, at Position. The member is Byzantine, or two processes
// use its key.
type Conflict struct {
	Member   protocol.PublicKey
	Position Position
	// Kind is "proposal" or "vote".
	Kind          string
	First, Second protocol.Hash
}

// TakeOutput returns the work accumulated since the last call.
func (m *Machine) TakeOutput() Output {
	output := m.output
	if m.stateChanged {
		output.VotingState = m.encodeVotingState()
	}
	m.output = Output{}
	m.stateChanged = false
	return output
}

// sendDurably queues a message that carries a signature of this node.
func (e *environment) sendDurably(signed message, to ...protocol.PublicKey) {
	e.output.Messages = append(e.output.Messages, Message{To: to, Payload: encodeMessage(signed)})
}

// recordEvent notes that a step of the batch at the current height has ended.
func (v *view) recordEvent(event timing.Event) {
	event.Height = v.position.Height
	v.output.Events = append(v.output.Events, event)
}

func (e *environment) sendImmediately(sent message, to ...protocol.PublicKey) {
	e.sendPayload(encodeMessage(sent), to...)
}

func (e *environment) sendPayload(payload []byte, to ...protocol.PublicKey) {
	if len(to) > 0 {
		e.output.ImmediateMessages = append(e.output.ImmediateMessages, Message{To: to, Payload: payload})
	}
}

func (e *environment) broadcastImmediately(sent message) {
	e.output.ImmediateMessages = append(e.output.ImmediateMessages, Message{Broadcast: true, Payload: encodeMessage(sent)})
}

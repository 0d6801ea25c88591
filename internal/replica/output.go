package replica

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// processOutput acts on the machine's output: it persists, then sends. It
// reports whether it gave the machine new input.
func (r *Replica) processOutput() bool {
	if headerHash, isPending := r.machine.FindPendingVote(); isPending {
		r.machine.CastVote(r.config.Loop.Now(), headerHash, r.listExcluded(headerHash))
	}
	output := r.machine.TakeOutput()
	if err := r.machine.Err(); errors.Is(err, consensus.ErrConflictingCertificates) {
		r.sendConsensusMessages(output.ImmediateMessages) // The evidence halts the peers too.
		r.stopPartition(err)
		return false
	}
	for _, body := range output.Bodies {
		r.writer.appendEntry(storage.Entry{Kind: storage.EntryBody, Height: body.Height, HeaderHash: body.HeaderHash, Data: body.Encoded})
	}
	if output.VotingState != nil {
		r.writer.state.machineState = output.VotingState
		r.writer.appendState()
	}
	if messages := output.Messages; len(messages) > 0 {
		r.writer.runWhenDurable(func() { r.sendConsensusMessages(messages) })
	}
	r.sendConsensusMessages(output.ImmediateMessages)
	for _, certified := range output.Certified {
		r.handleCertified(certified)
	}
	for _, key := range output.UnknownEpochFrom {
		r.requestEpochs(key, r.config.Partition)
	}
	for _, vote := range output.ObservedVotes {
		r.config.Observer.ObserveVote(r.config.Partition, vote)
	}
	for _, conflict := range output.Conflicts {
		r.proposer.equivocationCount++
		r.config.Logger.Error("a member signed two different batches", "member", conflict.Member, "kind", conflict.Kind,
			"height", conflict.Position.Height, "round", conflict.Position.Round)
	}
	r.flushLog()
	for _, validation := range output.Validate {
		r.queueValidation(validation)
	}
	return len(output.Validate) > 0
}

func (r *Replica) sendConsensusMessages(messages []consensus.Message) {
	for _, message := range messages {
		if message.Broadcast {
			r.broadcastMessage(peer.LaneConsensus, message.Payload)
			continue
		}
		for _, key := range message.To {
			r.sendMessage(key, peer.LaneConsensus, message.Payload)
		}
	}
}

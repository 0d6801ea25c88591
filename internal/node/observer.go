package node

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

func (n *node) openTrace() (err error) {
	if n.config.Testing.TraceFile == "" {
		return nil
	}
	n.traceWriter, err = trace.OpenWriter(n.config.Testing.TraceFile, trace.Start{Key: n.signer.PublicKey(), Partitions: n.partitionIDs})
	if err == nil {
		n.addCloser(n.traceWriter.Close)
	}
	return err
}

// newObserver returns nil unless the node writes a trace.
func (n *node) newObserver() replica.Observer {
	if n.traceWriter == nil {
		return nil
	}
	return traceObserver{n.traceWriter}
}

// traceObserver implements replica.Observer.
type traceObserver struct{ writer *trace.Writer }

func (o traceObserver) ObserveVote(partition protocol.PartitionID, vote consensus.ObservedVote) {
	o.writer.Append(trace.Record{Vote: &trace.Vote{
		Voter: vote.Voter, Partition: partition, Height: vote.Position.Height, Round: vote.Position.Round,
		Phase: vote.Phase.String(), HeaderHash: vote.HeaderHash, Excluded: vote.Vote.Excluded,
	}})
}

// ObserveProposal does nothing: a trace has no bodies.
func (traceObserver) ObserveProposal(protocol.PartitionID, []byte) {}

func (o traceObserver) ObserveChainState(partition protocol.PartitionID, id protocol.ChainID, state engine.ChainState, cause error) {
	change := trace.ChainState{Partition: partition, Chain: id, State: state.String()}
	if cause != nil {
		change.Cause = cause.Error()
	}
	o.writer.Append(trace.Record{ChainState: &change})
}

func (o traceObserver) ObserveFailure(partition protocol.PartitionID, cause error) {
	o.writer.Append(trace.Record{Failure: &trace.Failure{Partition: partition, Cause: cause.Error()}})
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

func runWithoutFaults(t *testing.T, protocolVersion uint32) *simulation {
	t.Helper()
	chosen := drawScenario(1, protocolVersion)
	chosen.validatorCount, chosen.partitionCount, chosen.byzantineCount = 4, 1, 0
	chosen.faults, chosen.loadDuration = nil, 2*time.Second
	s := newSimulation(1, chosen, nil)
	_, err := s.runScenario()
	require.NoError(t, err)
	return s
}

func TestCheckerReportsEachViolation(t *testing.T) {
	s := runWithoutFaults(t, getVersion())
	c, n := s.checker, s.nodes[0]
	firstHash := c.certified[batchKey{0, 1}]
	header := &c.proposals[firstHash].header
	sendVote := func(cast vote) {
		c.observeMessage(envelope{from: n, lane: peer.LaneConsensus, payload: encodeConsensusMessage(wireVote, &cast)})
	}
	for expected, causeViolation := range map[string]func(){
		"fork": func() { c.observeCertified(&protocol.Header{Height: 2}) },
		"conflicts with its vote": func() {
			sendVote(vote{height: 1, round: 50, phase: protocol.PhaseCommit})
			sendVote(vote{height: 1, round: 50, phase: protocol.PhaseCommit, headerHash: firstHash})
		},
		"breaks the lock": func() {
			sendVote(vote{height: 1, round: 60, phase: protocol.PhaseCommit, headerHash: firstHash})
			sendVote(vote{height: 1, round: 61, phase: protocol.PhasePrepare})
		},
		"before its batch was durable": func() {
			for round := range protocol.Round(durabilityCheckInterval) {
				sendVote(vote{height: 1000, round: round, phase: protocol.PhasePrepare})
			}
		},
		"P5": func() {
			c.observeRead(n.process, header, chainRead{id: 100, height: 2})
			c.observeRead(n.process, header, chainRead{id: 100, height: 1})
		},
		"which is stopped": func() {
			n.process.ObserveChainState(0, 101, engine.StateStopped, nil)
			c.observeRead(n.process, header, chainRead{id: 101})
		},
		"although its store is intact": func() { n.process.ObserveChainState(0, 103, engine.StateRefused, engine.ErrChainRefused) },
		"without a restart": func() {
			n.process.ObserveChainState(0, 102, engine.StateStopped, nil)
			n.process.ObserveChainState(0, 102, engine.StateRunning, nil)
		},
	} {
		c.violation = nil
		causeViolation()
		require.ErrorContains(t, c.violation, expected)
	}
}

func TestAuditReportsEachViolation(t *testing.T) {
	s := runWithoutFaults(t, getVersion())
	h := s.checker.newHistory()
	require.NoError(t, s.checker.collectPartition(h, 0))
	final := s.readFinalState()
	s.scheduler.RunFor(pollInterval)

	require.ErrorContains(t, h.checkReads([]chainRead{{id: 0, height: 1}}), "P2")
	expired := answer{s.checker.answers[0].operation, replica.Result{Err: replica.ErrExpired}}
	require.ErrorContains(t, h.checkOperations(s.network, []answer{expired}), "but the history has")
	h.acks = append(h.acks, protocol.Ack{Sequence: 1000})
	require.ErrorContains(t, h.checkChannels(), "was not consumed")
	h.blocks[0] = append(h.blocks[0], &protocol.Block{
		Consumed:   []protocol.Message{{Kind: protocol.MessageCredit, Amount: 1}},
		Operations: []protocol.ExecutedOperation{{Operation: *expired.operation}},
	})
	require.ErrorContains(t, h.checkChannels(), "differ from")
	require.ErrorContains(t, h.checkOperations(s.network, nil), "is repeated")
	require.ErrorContains(t, h.checkBalances(final), "chain 0 has balance")
}

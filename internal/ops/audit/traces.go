package audit

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	stateStopped = "stopped"
	stateRefused = "refused"
	stateRunning = "running"
)

type voteKey struct {
	voter  protocol.PublicKey
	height protocol.BatchHeight
	round  protocol.Round
	commit bool
}

// outage is a period, in microseconds, in which a node must not sign or answer for a chain.
type outage struct {
	// chain is nil if the whole partition stopped.
	chain      *protocol.ChainID
	state      string
	start, end int64
}

type outageVote struct {
	*trace.Vote
	outage *outage
}

func (a *auditor) readTraces(context.Context) error {
	if len(a.options.TraceFiles) == 0 {
		a.addLimitation(CheckConflictingVotes, StatusPartial, "no node trace was given, so only the nodes' own counts of conflicts were checked")
		a.addLimitation(CheckFailStop, StatusSkipped, "no node trace was given")
	}
	// A vote is in its receiver's trace and the outage in its voter's, hence two passes.
	for _, read := range []func(path string) error{a.readOutages, a.readVotes} {
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, path := range a.options.TraceFiles {
			group.Go(func() error { return read(path) })
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("read trace: %w", err)
		}
	}
	for _, p := range a.partitions {
		p.checkLockingRule()
	}
	return nil
}

// readTrace calls visit for each record at path. Only the last line of a run may be malformed.
func (a *auditor) readTrace(path string, visit func(*trace.Record)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, historyChunkBytes)
	var malformed error
	for lineNumber := 1; err == nil && scanner.Scan(); lineNumber++ {
		var record trace.Record
		switch {
		case len(scanner.Bytes()) == 0:
			malformed = nil
		case json.Unmarshal(scanner.Bytes(), &record) != nil:
			err, malformed = malformed, fmt.Errorf("%s: line %d is not a trace record", path, lineNumber)
		case malformed != nil && record.Start == nil:
			err = malformed
		case int(findPartition(&record)) >= len(a.partitions):
			err = fmt.Errorf("%s: line %d names partition %d, which does not exist", path, lineNumber, findPartition(&record))
		default:
			malformed = nil
			visit(&record)
		}
	}
	return errors.Join(err, scanner.Err(), file.Close())
}

func findPartition(record *trace.Record) protocol.PartitionID {
	switch {
	case record.Vote != nil:
		return record.Vote.Partition
	case record.ChainState != nil:
		return record.ChainState.Partition
	case record.Failure != nil:
		return record.Failure.Partition
	}
	return 0
}

func (a *auditor) readOutages(path string) error {
	var (
		key        protocol.PublicKey
		sinceStart []*outage
		byChain    = map[protocol.ChainID]*outage{}
	)
	beginOutage := func(id protocol.PartitionID, chain *protocol.ChainID, state string, start int64) *outage {
		p, begun := a.partitions[id], &outage{chain, state, start, math.MaxInt64}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.outages[key], sinceStart = append(p.outages[key], begun), append(sinceStart, begun)
		return begun
	}
	return a.readTrace(path, func(record *trace.Record) {
		switch change := record.ChainState; {
		case record.Start != nil:
			for _, ended := range sinceStart {
				ended.end = min(ended.end, record.Time)
			}
			key, sinceStart = record.Start.Key, nil
			clear(byChain)
		case record.Failure != nil:
			beginOutage(record.Failure.Partition, nil, stateStopped, record.Time)
		case change != nil:
			switch current := byChain[change.Chain]; {
			case current != nil && current.state == stateStopped && change.State != stateStopped:
				a.addViolation(CheckFailStop, "%s: chain %d went from stopped to %s without a restart, at %d us", path, change.Chain, change.State, record.Time)
			case change.State == stateStopped || change.State == stateRefused && current == nil:
				byChain[change.Chain] = beginOutage(change.Partition, &change.Chain, change.State, record.Time)
			case change.State == stateRunning && current != nil:
				current.end = record.Time
				delete(byChain, change.Chain)
			}
		}
	})
}

func (a *auditor) readVotes(path string) error {
	return a.readTrace(path, func(record *trace.Record) {
		vote := record.Vote
		if vote == nil {
			return
		}
		p, key := a.partitions[vote.Partition], voteKey{vote.Voter, vote.Height, vote.Round, vote.Phase == protocol.PhaseCommit.String()}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if other, found := p.votes[key]; found && other != vote.HeaderHash {
			a.addViolation(CheckConflictingVotes, "%s signed %s votes for %s and %s at batch %d, round %d of partition %d",
				a.findName(vote.Voter), vote.Phase, other, vote.HeaderHash, vote.Height, vote.Round, p.id)
		}
		p.votes[key] = vote.HeaderHash
		for _, during := range p.outages[vote.Voter] {
			if p.containsPeriod(during, record.Time, record.Time) {
				p.outageVotes[vote.HeaderHash] = append(p.outageVotes[vote.HeaderHash], outageVote{vote, during})
			}
		}
	})
}

// containsPeriod reports whether start and end, on other clocks, are certainly within during.
func (a *auditor) containsPeriod(during *outage, start, end int64) bool {
	skew := a.options.ClockSkew.Microseconds()
	return start-skew > during.start && end+skew < during.end
}

func (a *auditor) findName(key protocol.PublicKey) string {
	for _, listed := range a.source.ListNodes() {
		if listed.Key == key {
			return listed.Name
		}
	}
	return key.String()
}

// checkLockingRule checks that a member of a quorum of commit votes signs no other
// batch in a later round: no lock that could release it can exist.
func (p *partition) checkLockingRule() {
	type decision struct {
		round protocol.Round
		hash  protocol.Hash
	}
	commitCounts, voters := map[decision]int{}, map[protocol.PublicKey]bool{}
	for key, hash := range p.votes {
		voters[key.voter] = true
		if key.commit {
			commitCounts[decision{key.round, hash}]++
		}
	}
	// Traces name no epoch. A quorum that is too large only weakens the check.
	largest := protocol.EpochRecord{Members: make([]protocol.Member, max(len(voters), len(p.genesis.Committee.Members)))}
	for key, hash := range p.votes {
		for round := range key.round {
			committed, found := p.votes[voteKey{key.voter, key.height, round, true}]
			if found && committed != hash && commitCounts[decision{round, committed}] >= largest.Quorum() {
				p.addViolation(CheckConflictingVotes, "%s helped to commit %s at batch %d, round %d of partition %d, and voted for %s in round %d",
					p.findName(key.voter), committed, key.height, round, p.id, hash, key.round)
			}
		}
	}
}

// checkOutageVotes checks the votes for batch that were received during an outage.
// Such a vote was signed during the outage if the batch was proposed during it.
func (p *partition) checkOutageVotes(batch *protocol.CertifiedBatch) {
	header := &batch.Certificate.Header
	hash, proposedAt := header.ComputeHash(), header.Timestamp.Time().UnixMicro()
	for _, vote := range p.outageVotes[hash] {
		switch chain := vote.outage.chain; {
		case !p.containsPeriod(vote.outage, proposedAt, proposedAt):
		case chain == nil:
			p.addViolation(CheckFailStop, "%s voted for batch %d while partition %d was stopped", p.findName(vote.Voter), header.Height, p.id)
		case involvesChain(batch.Body, *chain) && !slices.Contains(vote.Excluded, *chain):
			p.addViolation(CheckFailStop, "the %s vote of %s for batch %d covers chain %d, which was %s", vote.Phase, p.findName(vote.Voter), header.Height, *chain, vote.outage.state)
		}
	}
	delete(p.outageVotes, hash)
}

// involvesChain reports whether body has a block of chain or an ack that it emitted.
func involvesChain(body *protocol.Body, chain protocol.ChainID) bool {
	for index := range body.BlockCount() {
		if body.GetBlock(index).Chain == chain {
			return true
		}
	}
	return slices.ContainsFunc(body.EmittedAcks, func(ack protocol.Ack) bool { return ack.Recipient == chain })
}

func (p *partition) checkOutageRead(read *loadhistory.ChainRead) {
	for _, during := range p.outages[read.Validator] {
		if (during.chain == nil || *during.chain == read.Chain) && p.containsPeriod(during, read.StartedAt, read.CompletedAt) {
			p.addViolation(CheckFailStop, "%s answered a read of chain %d at %d us, while it was %s", read.ValidatorName, read.Chain, read.StartedAt, during.state)
		}
	}
}

package sim

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
)

// durabilityCheckInterval is the number of honest votes for each one whose
// durability is checked, which takes a copy of the voter's disk.
const durabilityCheckInterval = 61

// checker records what nodes send and answer, and keeps the first violation.
type checker struct {
	simulation    *simulation
	violation     error
	traceChecksum uint32

	proposals map[protocol.Hash]*proposal
	certified map[batchKey]protocol.Hash
	// tips holds the highest certified height of each partition.
	tips  map[protocol.PartitionID]protocol.BatchHeight
	votes map[voteKey]*vote
	// locks holds each node's latest commit vote per batch, since it last lost its disk.
	locks map[*node]map[batchKey]*vote
	// unavailableAtSigning holds the chains that were not running when a digest was signed.
	unavailableAtSigning map[protocol.Signature][]protocol.ChainID

	// traffic caches measureTraffic.
	traffic map[protocol.Hash]traffic

	// statement, unless it is nil, has removed batches from the history.
	statement *protocol.ResumeStatement
	// allowsReplacedAcks accepts an ack from a lost batch. Its messages must still be consumed exactly once.
	allowsReplacedAcks bool

	readHeights map[readKey]protocol.BlockHeight
	reads       []chainRead
	answers     []answer
}

type batchKey struct {
	partition protocol.PartitionID
	height    protocol.BatchHeight
}

type voteKey struct {
	voter     *node
	partition protocol.PartitionID
	height    protocol.BatchHeight
	round     protocol.Round
	phase     protocol.Phase
}

type readKey struct {
	node *node
	id   protocol.ChainID
}

// answer is a final result that a client received.
type answer struct {
	operation *protocol.Operation
	result    replica.Result
}

func newChecker(s *simulation) *checker {
	return &checker{
		simulation: s, proposals: map[protocol.Hash]*proposal{}, certified: map[batchKey]protocol.Hash{},
		tips: map[protocol.PartitionID]protocol.BatchHeight{}, votes: map[voteKey]*vote{}, locks: map[*node]map[batchKey]*vote{},
		unavailableAtSigning: map[protocol.Signature][]protocol.ChainID{}, readHeights: map[readKey]protocol.BlockHeight{},
		traffic: map[protocol.Hash]traffic{},
	}
}

func (c *checker) reportViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("at %s: %w", c.simulation.getElapsed(), fmt.Errorf(format, arguments...))
	}
}

func (c *checker) observeMessage(message envelope) {
	c.traceChecksum = crc32.Update(c.traceChecksum, crc32.IEEETable, message.payload)
	var err error
	switch kind := message.getConsensusKind(); {
	case kind == wireProposal:
		err = c.observeProposal(message)
	case kind == wireVote && message.from.isHonest():
		err = c.observeVote(message)
	case kind == wireCommit && message.from.isHonest():
		var certificate *protocol.Certificate
		if certificate, err = decodeCommit(message.payload[wireHeaderBytes:]); err == nil {
			c.observeCertified(&certificate.Header)
		}
	}
	if err != nil && message.from.isHonest() {
		c.reportViolation("%s sent an undecodable message: %w", message.from.Name, err)
	}
}

func (c *checker) observeProposal(message envelope) error {
	p, err := codec.Decode[proposal](message.payload[wireHeaderBytes:])
	if err != nil {
		return err
	}
	if hash := p.header.ComputeHash(); c.proposals[hash] == nil && protocol.ComputeBodyHash(p.body) == p.header.BodyHash {
		c.proposals[hash] = p
		c.simulation.logger.Debug("proposal", "node", message.from.Name, "partition", p.header.Partition, "height", p.header.Height, "round", p.round)
	}
	return nil
}

func (c *checker) observeCertified(header *protocol.Header) {
	if c.statement != nil && c.statement.ExcludesBatch(protocol.NewKnownBatch(header)) {
		return
	}
	key, hash := batchKey{header.Partition, header.Height}, header.ComputeHash()
	if earlier, found := c.certified[key]; found && earlier != hash {
		c.reportViolation("fork: batch %d of partition %d is certified as %s and %s", key.height, key.partition, earlier, hash)
	}
	if _, found := c.certified[key]; !found && header.Converts {
		c.simulation.observeConversion(header)
	}
	c.certified[key], c.tips[key.partition] = hash, max(c.tips[key.partition], key.height)
}

func (c *checker) observeSignature(p *process, digest protocol.Hash) {
	signature := signer(p.node.Key).Sign(digest)
	if len(p.unavailableChains) > 0 {
		c.unavailableAtSigning[signature] = slices.Sorted(maps.Keys(p.unavailableChains))
	} else {
		delete(c.unavailableAtSigning, signature)
	}
}

func (c *checker) forgetLocks(n *node) { delete(c.locks, n) }

// discardBatches forgets the batches and votes after the cut of statement. Only the first keptAnswerCount answers must still hold.
func (c *checker) discardBatches(statement *protocol.ResumeStatement, keptAnswerCount int) {
	isDiscarded := func(partition protocol.PartitionID, height protocol.BatchHeight) bool {
		named, _ := statement.FindBatch(partition)
		return height > named.Height
	}
	maps.DeleteFunc(c.certified, func(key batchKey, _ protocol.Hash) bool { return isDiscarded(key.partition, key.height) })
	maps.DeleteFunc(c.votes, func(key voteKey, _ *vote) bool { return isDiscarded(key.partition, key.height) })
	for _, named := range statement.Batches {
		c.tips[named.Partition] = min(c.tips[named.Partition], named.Height)
	}
	clear(c.locks)
	clear(c.readHeights)
	c.statement, c.reads, c.answers = statement, nil, c.answers[:keptAnswerCount]
}

func (c *checker) observeVote(message envelope) error {
	cast, err := codec.Decode[vote](message.payload[wireHeaderBytes:])
	if err != nil {
		return err
	}
	key := voteKey{message.from, message.partition, cast.height, cast.round, cast.phase}
	earlier := c.votes[key]
	c.votes[key] = cast
	if earlier == nil {
		err = errors.Join(c.checkLockingRule(key, cast), c.checkExclusions(cast), c.checkDurability(key, cast))
	} else if earlier.headerHash != cast.headerHash {
		err = fmt.Errorf("it conflicts with its vote for %s", earlier.headerHash)
	}
	if err != nil {
		c.reportViolation("P3: %s vote of %s in batch %d, round %d of partition %d: %w", key.phase, key.voter.Name, key.height, key.round, key.partition, err)
	}
	return nil
}

// checkLockingRule requires that a member that voted to commit one batch prepares
// another only if a quorum can have prepared that one since.
func (c *checker) checkLockingRule(key voteKey, cast *vote) error {
	if c.locks[key.voter] == nil {
		c.locks[key.voter] = map[batchKey]*vote{}
	}
	locks, batch := c.locks[key.voter], batchKey{key.partition, key.height}
	if cast.phase == protocol.PhaseCommit {
		locks[batch] = cast
	}
	lock := locks[batch]
	if lock == nil || lock.headerHash == cast.headerHash {
		return nil
	}
	committee := c.simulation.findEpoch(c.proposals[lock.headerHash].header.Epoch)
	for round := lock.round; round < cast.round; round++ {
		voteCount := 0
		for _, member := range committee.Members {
			voter := c.simulation.findNode(member.Key, key.partition)
			prepared := c.votes[voteKey{voter, key.partition, key.height, round, protocol.PhasePrepare}]
			if !voter.isHonest() || prepared != nil && prepared.headerHash == cast.headerHash {
				voteCount++
			}
		}
		if voteCount >= committee.Quorum() {
			return nil
		}
	}
	return fmt.Errorf("it breaks the lock of round %d", lock.round)
}

func (c *checker) checkExclusions(cast *vote) error {
	unavailable, batch := c.unavailableAtSigning[cast.signed.Signature], c.proposals[cast.headerHash]
	c.simulation.counters["excluded chain"] += len(cast.signed.Excluded)
	if len(unavailable) == 0 || batch == nil {
		return nil
	}
	covered, err := c.listCoveredChains(batch)
	for _, id := range unavailable {
		if slices.Contains(covered, id) && !slices.Contains(cast.signed.Excluded, id) {
			return fmt.Errorf("it covers chain %d, which is not running", id)
		}
	}
	return err
}

// listCoveredChains returns the chains for which a vote on p vouches, unless it excludes them.
func (c *checker) listCoveredChains(p *proposal) (chains []protocol.ChainID, err error) {
	if p.header.HasVersion(protocol.Version4) {
		batch, err := p.decodeStreamBatch(c.simulation.network)
		for index := 0; err == nil && index < len(batch.Blocks); index++ {
			chains = append(chains, batch.Blocks[index].Chain)
		}
		return chains, err
	}
	body, _, err := protocol.DecodeBody(c.simulation.network, p.header.Partition, p.body)
	if err != nil {
		return nil, err
	}
	for _, ack := range body.EmittedAcks {
		chains = append(chains, ack.Recipient)
	}
	for index := range body.BlockCount() {
		chains = append(chains, body.GetBlock(index).Chain)
	}
	return chains, nil
}

// checkDurability requires that the voted batch would survive a power loss now.
func (c *checker) checkDurability(key voteKey, cast *vote) error {
	if len(c.votes)%durabilityCheckInterval != 0 {
		return nil
	}
	files := key.voter.disk.files.CrashClone(vfs.CrashCloneCfg{})
	log, recovered, err := storage.OpenLog(files, formatLogDirectory(key.partition), logSegmentBytes, nil)
	if err != nil {
		return err
	}
	if _, last := log.Bounds(); last < key.height && recovered.Bodies[cast.headerHash] == nil {
		return errors.New("it was sent before its batch was durable")
	}
	return nil
}

func (c *checker) observeRead(p *process, header *protocol.Header, read chainRead) {
	c.observeCertified(header)
	read.isOfVersion4 = header.HasVersion(protocol.Version4)
	key := readKey{p.node, read.id}
	if state, isUnavailable := p.unavailableChains[read.id]; isUnavailable {
		c.reportViolation("P3: %s served chain %d, which is %s", p.node.Name, read.id, state)
	}
	if read.height < c.readHeights[key] {
		c.reportViolation("P5: %s served chain %d at height %d after height %d", p.node.Name, read.id, read.height, c.readHeights[key])
	}
	c.readHeights[key], c.reads = read.height, append(c.reads, read)
}

func (c *checker) observeResult(n *node, operation *protocol.Operation, result replica.Result) {
	switch {
	case errors.Is(result.Err, replica.ErrConflict):
		c.reportViolation("%s reported a retry of operation %s as a conflict", n.Name, operation.ID)
	case result.Err == nil || errors.Is(result.Err, replica.ErrExpired) || errors.Is(result.Err, engine.ErrHoldNotOpen):
		c.answers = append(c.answers, answer{operation, result})
	}
}

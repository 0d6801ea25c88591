package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const catchUpInterval = 40 * time.Millisecond

// disk is a node's durable state. Its zero value is an empty disk.
type disk struct {
	batches     []Certified
	bodies      map[protocol.Hash][]byte
	votingState []byte
	epoch       protocol.Epoch
	createTime  protocol.Timestamp
	// lastCommitVote belongs to the checker. A lock binds a node as long as its disk lasts.
	lastCommitVote *voteMessage
}

func (d *disk) getHeight() protocol.BatchHeight { return protocol.BatchHeight(len(d.batches)) }

func (d *disk) createBackup() disk {
	backup := *d
	backup.batches, backup.bodies = slices.Clone(d.batches), maps.Clone(d.bodies)
	return backup
}

// node is a minimal driver. A body is valid if its SHA-256 is the header's BodyHash.
type node struct {
	cluster *cluster
	index   int
	signer  protocol.Signer
	disk    disk
	// progress outlasts the replacement of disk.
	progress Progress
	// machine is nil while the process is stopped.
	machine *Machine

	// trustRoot, if set, replaces genesis as the first epoch that the node knows.
	trustRoot   *protocol.EpochRecord
	validators  []protocol.PublicKey
	byzantine   bool
	side        int
	clockOffset time.Duration
	pausedUntil time.Time
	excluded    []protocol.ChainID
	// isFetchDisabled keeps fetchBatches from copying batches.
	isFetchDisabled bool

	tickTime, writeTime time.Time
	proposalScheduled   bool
	readHeight          protocol.BatchHeight
	conflicts           []Conflict
	messageErr          error
}

func (n *node) getTime() time.Time { return n.cluster.now.Add(n.clockOffset) }

func (n *node) canReach(other *node) bool { return other.machine != nil && n.side == other.side }

func (n *node) getRoundTrip(key protocol.PublicKey) time.Duration {
	for _, peer := range n.cluster.nodes {
		if n.cluster.getRoundTrip != nil && peer.signer.PublicKey() == key {
			return n.cluster.getRoundTrip(n, peer)
		}
	}
	return 0
}

func (n *node) startProcess() {
	c := n.cluster
	config := Config{
		Signer: n.signer, Verifier: c.newVerifier(n.trustRoot, n.disk.epoch), ListArchives: func() []protocol.PublicKey { return c.archives },
		LaunchDeadline: c.genesis.LaunchDeadline, Timing: c.timing, Proposals: c.proposalOptions,
		GetRoundTrip: n.getRoundTrip, ListValidators: func() []protocol.PublicKey { return n.validators },
	}
	binary.BigEndian.PutUint64(config.Nonce[:], c.random.Uint64())
	recovered := Recovered{
		Tip: c.genesis.Certificate(0), VotingState: n.disk.votingState, Bodies: n.disk.bodies, Empty: n.disk.bodies == nil,
		Progress: n.progress,
	}
	if height := n.disk.getHeight(); height > 0 {
		recovered.Tip = n.disk.batches[height-1].Certificate
	}
	if recovered.Empty {
		n.disk.bodies, n.disk.createTime = map[protocol.Hash][]byte{}, protocol.NewTimestamp(n.getTime())
	}
	recovered.Progress.DirectoryTime = n.disk.createTime
	machine, err := New(config, recovered, n.getTime())
	if err != nil {
		c.recordViolation(err, "start of node %d", n.index)
		return
	}
	n.machine, n.tickTime, n.proposalScheduled = machine, time.Time{}, false
	n.processOutput()
	n.scheduleInput(c.drawDuration(100*time.Millisecond), func() { machine.SetReady(n.getTime(), true) })
	n.scheduleInput(catchUpInterval, n.fetchBatches)
}

// killProcess loses the writes in progress. Reachable peers see a refused connection.
func (n *node) killProcess() {
	n.machine = nil
	for _, peer := range n.cluster.nodes {
		if n.canReach(peer) {
			peer.scheduleInput(n.cluster.drawDuration(n.cluster.maxDelay), func() {
				peer.machine.HandleUnreachable(peer.getTime(), n.signer.PublicKey())
			})
		}
	}
}

func (n *node) restartWithDisk(replacement disk) {
	n.killProcess()
	n.disk = replacement
	n.startProcess()
}

// scheduleInput runs input after delay and any pause, unless the process stops first.
func (n *node) scheduleInput(delay time.Duration, input func()) {
	machine := n.machine
	n.cluster.scheduleEvent(n.cluster.now.Add(delay), func() {
		if machine == nil || n.machine != machine {
			return
		}
		if remaining := n.pausedUntil.Sub(n.cluster.now); remaining > 0 {
			n.scheduleInput(remaining, input)
			return
		}
		input()
		n.processOutput()
	})
}

// scheduleWrite runs complete when a write, ordered after all earlier ones, is durable.
func (n *node) scheduleWrite(complete func()) {
	delay := max(n.cluster.drawDuration(n.cluster.maxDelay), n.writeTime.Sub(n.cluster.now))
	n.writeTime = n.cluster.now.Add(delay)
	n.scheduleInput(delay, complete)
}

func (n *node) processOutput() {
	c, machine := n.cluster, n.machine
	if c.afterInput != nil {
		c.afterInput(n)
	}
	n.castPendingVote()
	output := machine.TakeOutput()
	n.conflicts = append(n.conflicts, output.Conflicts...)
	c.sendMessages(n, output.ImmediateMessages)
	if output.VotingState != nil || len(output.Bodies)+len(output.Messages) > 0 {
		n.scheduleWrite(func() { n.completeWrite(output) })
	}
	for _, validation := range output.Validate {
		n.scheduleInput(c.drawDuration(c.maxDelay), func() {
			n.learnEpoch(validation.Header.NextEpoch())
			machine.HandleValidation(n.getTime(), validation.HeaderHash, sha256.Sum256(validation.Body) == validation.Header.BodyHash)
		})
	}
	for _, certified := range output.Certified {
		c.checkCertificate(certified.Certificate)
		n.applyBatch(certified)
	}
	for _, peer := range c.nodes {
		if slices.Contains(output.UnknownEpochFrom, peer.signer.PublicKey()) && n.canReach(peer) {
			n.scheduleInput(c.drawDuration(c.maxDelay), func() { n.learnEpoch(peer.disk.epoch) })
		}
	}
	if machine.CanServeReads() && !n.byzantine {
		c.checkRead(n, n.disk.getHeight())
	}
	n.scheduleProposal()
	if deadline := machine.NextDeadline(); !n.tickTime.After(n.getTime()) || deadline.Before(n.tickTime) {
		n.tickTime = deadline
		n.scheduleInput(max(0, deadline.Sub(n.getTime())), func() { machine.Tick(n.getTime()) })
	}
}

func (n *node) castPendingVote() {
	if headerHash, isPending := n.machine.FindPendingVote(); isPending {
		n.machine.CastVote(n.getTime(), headerHash, n.excluded)
	}
}

func (n *node) completeWrite(output Output) {
	for _, body := range output.Bodies {
		n.disk.bodies[body.HeaderHash] = body.Encoded
	}
	if output.VotingState != nil {
		n.disk.votingState = output.VotingState
	}
	n.cluster.sendMessages(n, output.Messages)
}

func (n *node) learnEpoch(epoch protocol.Epoch) {
	for ; n.disk.epoch < epoch; n.disk.epoch++ {
		n.cluster.addEpoch(n.machine.config.Verifier, n.disk.epoch+1)
	}
}

func (n *node) applyBatch(batch Certified) {
	header := &batch.Certificate.Header
	n.scheduleWrite(func() {
		if header.Height == n.disk.getHeight()+1 && sha256.Sum256(batch.Body) == header.BodyHash {
			n.learnEpoch(header.NextEpoch())
			n.disk.batches, n.disk.bodies = append(n.disk.batches, batch), map[protocol.Hash][]byte{}
			if n.machine.ShouldRecordBatch(header.Height) {
				record := NewProgressRecord(batch.Certificate, batch.HeaderHash)
				n.progress = Progress{Record: record, EarlierCertificates: n.progress.ListEarlierCertificates(&record)}
			}
			n.machine.Advance(n.getTime(), batch.Certificate)
		}
	})
}

// fetchBatches periodically copies, from a random peer, the batches up to the
// highest certificate that the Machine knows.
func (n *node) fetchBatches() {
	n.scheduleInput(catchUpInterval, n.fetchBatches)
	if peer := n.cluster.nodes[n.cluster.random.IntN(len(n.cluster.nodes))]; n.canReach(peer) && !n.isFetchDisabled {
		end := min(peer.disk.getHeight(), n.machine.HighestCertificate().Header.Height)
		for height := n.disk.getHeight(); height < end; height++ {
			n.applyBatch(peer.disk.batches[height])
		}
	}
}

func (n *node) scheduleProposal() {
	c := n.cluster
	round, ok := n.machine.CanPropose()
	if !ok || n.proposalScheduled {
		return
	}
	delay := c.batchInterval
	if round > 0 || n.machine.IsBatchAwaited() {
		delay = c.drawDuration(c.maxDelay)
	}
	n.proposalScheduled = true
	n.scheduleInput(delay, func() {
		n.proposalScheduled = false
		if _, ok := n.machine.CanPropose(); !ok {
			return
		}
		tip := &n.machine.HighestCertificate().Header
		body := binary.BigEndian.AppendUint64(nil, c.random.Uint64())
		header := &protocol.Header{
			Timestamp: max(tip.Timestamp, protocol.NewTimestamp(n.getTime())), BodyHash: sha256.Sum256(body),
			ReplayFrom: 1, SplitsChecks: true, SwitchesEpoch: tip.NextEpoch() < c.targetEpoch,
		}
		c.setVersion(header)
		if header.HasVersion(protocol.Version4) {
			header.Generation = n.machine.config.Verifier.SelectGeneration(tip, header.Timestamp)
		}
		n.learnEpoch(c.targetEpoch)
		if _, err := n.machine.Propose(n.getTime(), header, body, nil); err != nil {
			c.recordViolation(err, "proposal of node %d", n.index)
		}
	})
}

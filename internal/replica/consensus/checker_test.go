package consensus

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var (
	errDoubleVote   = errors.New("double vote")
	errLockBroken   = errors.New("vote breaks the locking rule")
	errFork         = errors.New("two batches certified at one height")
	errBackwardRead = errors.New("read height decreased")
	errNoProgress   = errors.New("no progress")
)

type voteKey struct {
	voter    protocol.PublicKey
	position Position
	phase    protocol.Phase
}

type lockKey struct {
	headerHash protocol.Hash
	round      protocol.Round
}

// checker checks safety from the messages and certificates that nodes output. It reads no Machine.
type checker struct {
	violation       error
	votes           map[voteKey]string
	certified       map[protocol.BatchHeight]*protocol.Certificate
	certifiedHeight protocol.BatchHeight
	// preparedRounds has 1 + the highest round of any lock on a header hash.
	preparedRounds  map[protocol.Hash]protocol.Round
	broadcastVoters map[lockKey]protocol.MemberSet
}

func newChecker() checker {
	return checker{
		votes:           map[voteKey]string{},
		certified:       map[protocol.BatchHeight]*protocol.Certificate{},
		preparedRounds:  map[protocol.Hash]protocol.Round{},
		broadcastVoters: map[lockKey]protocol.MemberSet{},
	}
}

func (c *checker) recordViolation(kind error, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) checkMessage(from *node, payload []byte) {
	decoded, err := decodeMessage(payload)
	if err != nil {
		c.recordViolation(err, "message from node %d", from.index)
	}
	switch sent := decoded.(type) {
	case *voteMessage:
		if !from.byzantine {
			c.checkVote(from, sent, string(payload))
		}
	case *lockMessage:
		hash := sent.Header.ComputeHash()
		c.preparedRounds[hash] = max(c.preparedRounds[hash], sent.Round+1)
	case *commitMessage:
		c.checkCertificate(&sent.Certificate)
	}
}

func (c *checker) checkCertificate(certificate *protocol.Certificate) {
	height := certificate.Header.Height
	if known := c.certified[height]; known == nil {
		c.certified[height], c.certifiedHeight = certificate, max(c.certifiedHeight, height)
	} else if known.Header.ComputeHash() != certificate.Header.ComputeHash() {
		c.recordViolation(errFork, "height %d", height)
	}
}

// recordBroadcastVote counts a quorum of prepare votes that went to every member as a
// lock, since a member may hold it without sending it.
func (c *checker) recordBroadcastVote(payload []byte, quorum int) {
	decoded, _ := decodeMessage(payload)
	vote, isVote := decoded.(*voteMessage)
	if !isVote || vote.phase != protocol.PhasePrepare {
		return
	}
	key := lockKey{vote.headerHash, vote.position.Round}
	voters := c.broadcastVoters[key]
	voters.Add(vote.vote.Member)
	c.broadcastVoters[key] = voters
	if voters.Count() >= quorum {
		c.preparedRounds[key.headerHash] = max(c.preparedRounds[key.headerHash], key.round+1)
	}
}

func (c *checker) checkVote(from *node, vote *voteMessage, payload string) {
	key := voteKey{voter: from.signer.PublicKey(), position: vote.position, phase: vote.phase}
	if previous, voted := c.votes[key]; voted {
		if previous != payload {
			c.recordViolation(errDoubleVote, "node %d at %v", from.index, vote.position)
		}
		return
	}
	c.votes[key] = payload
	commit := from.disk.lastCommitVote
	if commit != nil && commit.position.Height == vote.position.Height && commit.headerHash != vote.headerHash &&
		c.preparedRounds[vote.headerHash] <= commit.position.Round+1 {
		c.recordViolation(errLockBroken, "node %d at %v, locked at %v", from.index, vote.position, commit.position)
	}
	if vote.phase == protocol.PhaseCommit {
		from.disk.lastCommitVote = vote
	}
}

// checkRead checks P5 for a node that serves reads at height.
func (c *checker) checkRead(server *node, height protocol.BatchHeight) {
	if height < server.readHeight {
		c.recordViolation(errBackwardRead, "node %d from %d to %d", server.index, server.readHeight, height)
	}
	server.readHeight = height
}

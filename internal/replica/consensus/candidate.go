package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

type candidateState uint8

const (
	candidateReceived candidateState = iota
	candidateValidating
	// candidateValid also implies that the body has been output for the log.
	candidateValid
)

// candidate is a batch that may be certified at the current height. There is at
// most one per header hash.
type candidate struct {
	header         *protocol.Header
	hash           protocol.Hash
	body, evidence []byte
	// round is the round in which the batch was received.
	round protocol.Round
	state candidateState
}

// candidateSet holds the batch bodies of the current height.
type candidateSet struct {
	*view
	list []*candidate
	// logged has a key for each body in the log. The value is nil unless the body
	// was recovered at startup and has not become a candidate yet.
	logged map[protocol.Hash][]byte
	// transferTimes holds, by member index, when a body was last sent at the member's request.
	transferTimes []time.Time
}

func (c *candidateSet) startEpoch() { c.transferTimes = make([]time.Time, len(c.committee.keys)) }

func (c *candidateSet) startHeight() { c.list, c.logged = nil, map[protocol.Hash][]byte{} }

func (c *candidateSet) voidValidations() {
	for _, candidate := range c.list {
		candidate.state = candidateReceived
	}
}

func (c *candidateSet) deleteCandidates(shouldDelete func(*candidate) bool) {
	c.list = slices.DeleteFunc(c.list, shouldDelete)
}

// addCandidate returns the candidate with headerHash, creating it if necessary.
func (c *candidateSet) addCandidate(header *protocol.Header, headerHash protocol.Hash, body, evidence []byte) *candidate {
	if existing := c.findCandidate(headerHash); existing != nil {
		return existing
	}
	added := &candidate{header: header, hash: headerHash, body: body, evidence: evidence, round: c.position.Round}
	c.list = append(c.list, added)
	return added
}

func (c *candidateSet) findCandidate(headerHash protocol.Hash) *candidate {
	for _, candidate := range c.list {
		if candidate.hash == headerHash {
			return candidate
		}
	}
	return nil
}

func (c *candidateSet) findValidCandidate(headerHash protocol.Hash) *candidate {
	if found := c.findCandidate(headerHash); found != nil && found.state == candidateValid {
		return found
	}
	return nil
}

func (c *candidateSet) acceptCandidate(accepted *candidate) {
	accepted.state = candidateValid
	if _, logged := c.logged[accepted.hash]; !logged {
		c.logged[accepted.hash] = nil
		c.output.Bodies = append(c.output.Bodies, Body{
			Height: c.position.Height, HeaderHash: accepted.hash, Encoded: accepted.body,
		})
	}
}

// loadLoggedBody makes a candidate of the body of lock if the log had it at startup.
func (c *candidateSet) loadLoggedBody(lock *hashedCertificate) {
	if lock == nil {
		return
	}
	if body := c.logged[lock.hash]; body != nil {
		c.logged[lock.hash] = nil
		c.addCandidate(&lock.Header, lock.hash, body, nil)
	}
}

func (c *candidateSet) handleBodyRequest(from protocol.PublicKey, request *bodyRequest) {
	member, ok := c.committee.record.FindMember(from)
	if found := c.findValidCandidate(request.headerHash); ok && found != nil && c.allowBodyTransfer(member) {
		c.sendImmediately(&bodyResponse{headerHash: found.hash, body: found.body}, from)
	}
}

// allowBodyTransfer limits the rate at which a member's requests cost this node a
// whole batch body.
func (c *candidateSet) allowBodyTransfer(member protocol.MemberIndex) bool {
	return c.startInterval(&c.transferTimes[member], c.config.Timing.RetransmitInterval/2)
}

package rejoin

import (
	"bytes"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// greetingInterval is the period at which a joiner names its pivot to all peers.
	greetingInterval = time.Second
	// survivorDelayFactor is how much later a joiner may be expected to answer than a node that votes, and still be preferred.
	survivorDelayFactor = 4
	// quietTimeout is the time without an answer from a joiner after which their shares no longer limit requests.
	quietTimeout = 500 * time.Millisecond
)

// swarm is the joiners that restore one pivot. Each unit belongs to the share of one of them, which fetches
// it first, and the others take it from there. A joiner always keeps one request at the other nodes, also beyond
// its share, so it never only waits for a faulty joiner.
type swarm struct {
	download *download
	pivot    protocol.Hash
	// joiners has the others. rank is the number of those whose key is below this node's.
	joiners []*source
	rank    int
	// servers has the joiners that have announced each unit.
	servers map[unitID][]*source
	// served has the units that this node serves, of which the first announcedCount are announced.
	served         []unitID
	announcedCount int
	greetingTime   time.Time
	// activeTime is when a joiner last appeared, or served a valid answer.
	activeTime time.Time
}

func (s *swarm) sendAnnouncement(to protocol.PublicKey, units []unitID) {
	message := announcement{s.pivot, units[max(len(units)-maxAnnouncedUnits, 0):]}
	s.download.service.sendPayload(to, message.encodePayload())
}

// announceUnits tells the other joiners of the new units, and now and then all peers of the pivot.
func (s *swarm) announceUnits(now time.Time) {
	if now.Sub(s.greetingTime).Abs() >= greetingInterval {
		s.greetingTime = now
		for _, info := range s.download.service.config.Sender.ListPeers() {
			if known := s.download.sources.findSource(info.Key); known == nil {
				s.sendAnnouncement(info.Key, nil)
			}
		}
	}
	if s.announcedCount < len(s.served) {
		for _, joiner := range s.joiners {
			if !joiner.hasPivot {
				s.sendAnnouncement(joiner.key, s.served[s.announcedCount:])
			}
		}
		s.announcedCount = len(s.served)
	}
}

func (s *swarm) handleAnnouncement(from protocol.PublicKey, message *announcement) {
	if message.pivot != s.pivot {
		return
	}
	sender := s.download.sources.addSource(from)
	if !sender.isJoiner {
		sender.isJoiner = true
		s.activeTime = s.download.readClock()
		s.joiners = append(s.joiners, sender)
		if bytes.Compare(from[:], s.download.service.config.Self[:]) < 0 {
			s.rank++
		}
		s.sendAnnouncement(from, s.served[:s.announcedCount])
	}
	for _, id := range message.units[:min(len(message.units), maxAnnouncedUnits-sender.announcedCount)] {
		if !slices.Contains(s.servers[id], sender) {
			s.servers[id] = append(s.servers[id], sender)
			sender.announcedCount++
		}
	}
	s.download.requestUnits()
}

// The priorities of a request, highest first.
const (
	priorityOwnShare = iota
	priorityFromJoiner
	priorityOtherShare
)

// mayExceedShare reports whether to ask a node that is no joiner for a unit of another's share. s may be nil.
func (s *swarm) mayExceedShare(now time.Time) bool {
	return s == nil || now.Sub(s.activeTime).Abs() > quietTimeout ||
		!slices.ContainsFunc(s.download.requests, func(pending *pendingRequest) bool { return !pending.isExpired && !pending.source.isJoiner })
}

// chooseSource returns the source for requested, or nil, and the priority of that request. holder is the result of the
// function of that name for the sources that have the pivot. s may be nil.
func (s *swarm) chooseSource(requested *unit, holder *source, offset int, mayExceedShare bool) (chosen *source, priority int) {
	if s == nil || len(s.joiners) == 0 {
		return holder, priorityOwnShare
	}
	servers := s.servers[requested.id]
	joiner := chooseSource(servers, requested, offset, false)
	switch {
	case joiner != nil && (holder == nil || joiner.delay <= survivorDelayFactor*holder.delay):
		return joiner, priorityFromJoiner
	case len(requested.failedSources) > 0 || len(servers) == 0 && int(requested.id%unitID(len(s.joiners)+1)) == s.rank:
		return holder, priorityOwnShare
	case holder != nil && (holder.isJoiner || mayExceedShare):
		return holder, priorityOtherShare
	}
	return nil, priorityOtherShare
}

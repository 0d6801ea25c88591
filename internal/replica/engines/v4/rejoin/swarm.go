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
	// Beyond its share, a download keeps requestsPerSurvivor requests open for each source that is no joiner, divided by
	// the number of joiners. Those nodes have the spare CPU time that the joiners lack.
	requestsPerSurvivor = 4
	// maxIdleRequests bounds the open requests of a download at the nodes that have no quorum to vote with.
	maxIdleRequests = 4
)

// swarm is the joiners that restore one pivot. Each unit belongs to the share of one of them, which fetches
// it first, and the others take it from there. A joiner always keeps one request at the other nodes, also beyond
// its share, so it never only waits for a faulty joiner.
type swarm struct {
	download *download
	pivot    protocol.Hash
	// faultLimit is the committee's f. With that many other joiners, no quorum is left.
	faultLimit int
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
	message := announcement{s.pivot, s.download.service.countDownloadedBytes(), units[max(len(units)-maxAnnouncedUnits, 0):]}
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
	sender, now := s.download.sources.addSource(from), s.download.readClock()
	sender.recordLag(s.download.service.config.Budget.EstimateLead(message.downloadedBytes, now), now)
	if !sender.isJoiner {
		sender.isJoiner = true
		s.activeTime = now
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
	priorityFromIdle
	priorityFromJoiner
	priorityOtherShare
	priorityFromLagging
)

// mayExceedShare reports whether to ask a node that is no joiner for a unit of another's share. s may be nil.
func (s *swarm) mayExceedShare(now time.Time) bool {
	if s == nil || now.Sub(s.activeTime).Abs() > quietTimeout {
		return true
	}
	joiners := &s.download.sources.flow.Joiners
	requestCount, survivorCount := 0, 0
	for _, known := range s.download.sources.all {
		if !known.isJoiner {
			requestCount += known.requestCount
			if !joiners.ContainsPeer(known.key, now) {
				survivorCount++
			}
		}
	}
	return requestCount < max(requestsPerSurvivor*survivorCount/(max(joiners.CountPeers(now), len(s.joiners))+1), 1)
}

// chooseIdleSource returns a holder that is no joiner, if so many peers restore that no batch can be certified, and
// it should answer as soon as any joiner. Its CPU time is free, while the joiners' limits the rejoin. s may be nil.
func (s *swarm) chooseIdleSource(holders []*source, offset int, now time.Time) *source {
	if s == nil || len(s.joiners) == 0 {
		return nil
	}
	d := s.download
	if d.sources.flow.Joiners.CountPeers(now) < s.faultLimit {
		return nil
	}
	requestCount := 0
	idleHolders := slices.DeleteFunc(slices.Clone(holders), func(holder *source) bool { return d.sources.flow.Joiners.ContainsPeer(holder.key, now) })
	for _, holder := range idleHolders {
		requestCount += holder.requestCount
	}
	idle, joiner := chooseSource(idleHolders, new(unit), offset, false), chooseSource(s.joiners, new(unit), offset, false)
	if idle == nil || requestCount >= maxIdleRequests || joiner != nil && idle.delay > 2*joiner.delay {
		return nil
	}
	return idle
}

// chooseSource returns the source for requested, or nil, and the priority of that request. holder is the result of the
// function of that name for the sources that have the pivot, and idle that of chooseIdleSource. s may be nil.
func (s *swarm) chooseSource(requested *unit, holder, idle *source, offset int, mayExceedShare bool) (chosen *source, priority int) {
	if s == nil || len(s.joiners) == 0 {
		return holder, priorityOwnShare
	}
	servers := s.servers[requested.id]
	joiner := chooseSource(servers, requested, offset, false)
	isOwnShare := len(servers) == 0 && int(requested.id%unitID(len(s.joiners)+1)) == s.rank
	mayUseIdle := idle != nil && len(requested.failedSources)+len(requested.awaitedSources) == 0
	switch {
	case mayUseIdle && isOwnShare:
		return idle, priorityOwnShare
	case mayUseIdle:
		return idle, priorityFromIdle
	case joiner != nil && (holder == nil || joiner.delay <= survivorDelayFactor*holder.delay):
		if !joiner.isLagging {
			return joiner, priorityFromJoiner
		}
		if holder == nil || holder.isLagging || !holder.isJoiner && !mayExceedShare {
			return joiner, priorityFromLagging
		}
		return holder, priorityOtherShare
	case len(requested.failedSources) > 0 || isOwnShare:
		return holder, priorityOwnShare
	case holder != nil && (holder.isJoiner || mayExceedShare):
		return holder, priorityOtherShare
	}
	return nil, priorityOtherShare
}

package chain

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ColdPageRequest names a stored page of a chain's cold channels.
type ColdPageRequest struct {
	Chain protocol.ChainID
	Ref   merkle.Ref
}

// ColdPageCache holds verified pages of cold channels in memory.
type ColdPageCache interface {
	// VisitCachedPages calls visit, in order, for each of requests whose page is in memory.
	// page is valid during that call, which must not use the cache.
	VisitCachedPages(requests []ColdPageRequest, visit func(index int, page []byte))
}

// Prefetcher reads the channels that the next blocks of many drafts will use. It advances all
// lookups together, so that their cache misses overlap. It does no I/O and changes no result:
// a block itself reads whatever was not in memory. See docs/internals/earlier-versions.md#memory.
//
// The zero Prefetcher is ready to use.
type Prefetcher struct {
	paths   merkle.PathPrefetcher
	lookups []channelLookup
	// coldLookups are the lookups that need a stored page. requests is parallel to it.
	coldLookups []coldLookup
	requests    []ColdPageRequest
}

// channelLookup is a channel of which a block reads Sent, or else Received.
type channelLookup struct {
	draft     *Draft
	peer      protocol.ChainID
	readsSent bool
}

// coldLookup is the channel at index of channels.
type coldLookup struct {
	channels *channelSet
	index    int
}

// AddBlock adds the channels that VerifyBlock will read from draft.
func (p *Prefetcher) AddBlock(draft *Draft, block *protocol.Block) {
	for i := range block.Consumed {
		p.addLookup(channelLookup{draft, block.Consumed[i].Sender, false})
	}
	for i := range block.Outgoing {
		p.addLookup(channelLookup{draft, block.Outgoing[i].Recipient, true})
	}
}

// AddInputs adds the channels that BuildBlock will read from draft for payments.
func (p *Prefetcher) AddInputs(draft *Draft, messages []protocol.Message, requests []Request) {
	for i := range messages {
		p.addLookup(channelLookup{draft, messages[i].Sender, false})
		if messages[i].HasFinalRecipient {
			p.addLookup(channelLookup{draft, messages[i].FinalRecipient, true})
		}
	}
	for _, request := range requests {
		for i := range request.Operation.Legs {
			p.addLookup(channelLookup{draft, request.Operation.Legs[i].FirstHop(), true})
		}
	}
}

func (p *Prefetcher) addLookup(lookup channelLookup) {
	if len(p.lookups) < maxPrefetchedChannels {
		p.lookups = append(p.lookups, lookup)
		p.paths.AddPath(lookup.draft.chain.openMap(MapRecentChannels), uint64(lookup.peer))
	}
}

// Prefetch reads the added channels into their drafts, and removes them from p.
func (p *Prefetcher) Prefetch(context *Context, cache ColdPageCache) {
	p.paths.Prefetch()
	for _, lookup := range p.lookups {
		p.startLookup(lookup, !context.TrustsSequences)
	}
	for len(p.requests) > 0 {
		p.searchColdPages(cache)
	}
	p.lookups = resetSlice(p.lookups)
}

// startLookup reads the recent channel, and queues a lookup of the cold one if the block needs that.
func (p *Prefetcher) startLookup(lookup channelLookup, readsCold bool) {
	c, channels, key := &lookup.draft.chain, &lookup.draft.channels, encodeChannelKey(lookup.peer)
	if _, found := channels.peers.findKey(lookup.peer); found {
		return
	}
	encoded, _, stored := c.openMap(MapRecentChannels).FindInMemory(key[:])
	recent, err := decodeChannel(encoded)
	if stored != nil || err != nil {
		return
	}
	index := channels.addChannel(lookup.peer, recent)
	if !readsCold || lookup.readsSent && recent.Sent != 0 || !lookup.readsSent && recent.Received != 0 {
		return
	}
	if encoded, _, stored = c.openMap(MapColdChannels).FindInMemory(key[:]); stored == nil {
		channels.pending[index].setCold(encoded)
		return
	}
	p.coldLookups, p.requests = append(p.coldLookups, coldLookup{channels, index}), append(p.requests, ColdPageRequest{c.id, *stored})
}

// searchColdPages advances each cold lookup by one page, and keeps those that need another.
func (p *Prefetcher) searchColdPages(cache ColdPageCache) {
	remainingCount := 0
	cache.VisitCachedPages(p.requests, func(index int, page []byte) {
		lookup, request := p.coldLookups[index], &p.requests[index]
		channel := &lookup.channels.pending[lookup.index]
		key := encodeChannelKey(channel.peer)
		switch encoded, _, child, err := mapLayouts[MapColdChannels].SearchPage(&request.Ref, page, key[:]); {
		case err != nil: // The block reads the page again and reports it.
		case child.Count > 0:
			p.coldLookups[remainingCount], p.requests[remainingCount] = lookup, ColdPageRequest{request.Chain, child}
			remainingCount++
		default:
			channel.setCold(encoded)
		}
	})
	p.coldLookups, p.requests = p.coldLookups[:remainingCount], p.requests[:remainingCount]
}

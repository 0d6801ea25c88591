package catchup

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// HeaderChain holds the hashes of a trusted header and of its consecutive ancestors. They authenticate batches
// whose votes cannot, because their committee is retired or precedes the trust root. The zero value is empty.
// A copy may be read from any goroutine.
type HeaderChain struct {
	// Anchor is the trusted header, or nil.
	Anchor *protocol.Header
	// hashes is indexed by the distance from Anchor.
	hashes []protocol.Hash
}

// HasHeight reports whether the hash at height is known.
func (c HeaderChain) HasHeight(height protocol.BatchHeight) bool {
	return c.Anchor != nil && c.getFirstHeight() <= height && height <= c.Anchor.Height
}

// ContainsHeader reports whether header is Anchor or one of its known ancestors.
func (c HeaderChain) ContainsHeader(header *protocol.Header) bool {
	return c.HasHeight(header.Height) && c.hashes[c.Anchor.Height-header.Height] == header.ComputeHash()
}

func (c HeaderChain) getFirstHeight() protocol.BatchHeight {
	return c.Anchor.Height + 1 - protocol.BatchHeight(len(c.hashes))
}

// AncestryFetcher extends a HeaderChain with batches of peers. It has one request at a time, and does no I/O.
type AncestryFetcher struct {
	HeaderChain
	config *Config
	// sources lists the peers that have not failed in the current pass. They are asked in turn.
	sources []protocol.PublicKey
	// transfer is the unanswered request, if any. deadline ends it, or the pause after a pass.
	transfer  *peer.Transfer
	deadline  time.Time
	hasFailed bool
}

// NewAncestryFetcher returns a fetcher with an empty chain.
func NewAncestryFetcher(config *Config) *AncestryFetcher { return &AncestryFetcher{config: config} }

// SetAnchor starts a new chain at anchor, or an empty one if it is nil.
func (f *AncestryFetcher) SetAnchor(anchor *protocol.Header) {
	*f = AncestryFetcher{config: f.config}
	if anchor != nil {
		f.HeaderChain = HeaderChain{anchor, []protocol.Hash{anchor.ComputeHash()}}
	}
}

// HasFailed reports that every peer has failed since the chain was last extended.
func (f *AncestryFetcher) HasFailed() bool { return f.hasFailed }

// StartRequest returns the request that extends the chain toward height, if one is due.
func (f *AncestryFetcher) StartRequest(height protocol.BatchHeight, now time.Time) (source protocol.PublicKey, heights protocol.BatchRange, isDue bool) {
	if f.Anchor == nil || height >= f.getFirstHeight() || now.Before(f.deadline) {
		return source, heights, false
	}
	flow := f.config.Flow
	f.deadline = now.Add(flow.ComputeTimeout(f.config.MinTimeout))
	if f.transfer != nil {
		if !flow.CheckProgress(f.transfer, now) {
			f.abandonSource(now)
		}
		return source, heights, false
	}
	if len(f.sources) == 0 {
		f.sources = f.config.ListPeers()
		f.config.Rand.Shuffle(len(f.sources), func(i, j int) { f.sources[i], f.sources[j] = f.sources[j], f.sources[i] })
	}
	if len(f.sources) == 0 {
		return source, heights, false
	}
	source, f.sources = f.sources[0], f.sources[1:]
	f.transfer = new(flow.StartTransfer(source, now))
	return source, protocol.BatchRange{First: height + 1, Last: f.getFirstHeight()}, true
}

func (f *AncestryFetcher) abandonSource(now time.Time) {
	f.transfer, f.deadline = nil, time.Time{}
	if len(f.sources) == 0 {
		f.hasFailed, f.deadline = true, now.Add(f.config.MinTimeout)
	}
}

// HandleResponse takes the consecutive batches that end at last. A late response counts too.
func (f *AncestryFetcher) HandleResponse(from protocol.PublicKey, last protocol.BatchHeight, batches []Batch, now time.Time) {
	if f.Anchor == nil || last != f.getFirstHeight() {
		return
	}
	for _, batch := range slices.Backward(batches) {
		certificate, err := codec.Decode[protocol.Certificate](batch.Certificate)
		if err != nil || certificate.Header.Height == 0 || certificate.Header.ComputeHash() != f.hashes[len(f.hashes)-1] {
			break
		}
		f.hashes = append(f.hashes, certificate.Header.Parent)
	}
	switch {
	case f.getFirstHeight() < last:
		f.transfer, f.deadline, f.hasFailed = nil, time.Time{}, false
		if !slices.Contains(f.sources, from) {
			f.sources = append(f.sources, from)
		}
	case f.transfer != nil && f.transfer.Source == from:
		f.abandonSource(now)
	}
}

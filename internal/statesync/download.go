package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// ErrNoSource reports data that no reachable peer serves correctly.
var ErrNoSource = errors.New("no peer has a valid copy")

// download fetches a set of items and everything below them, in rounds. Each
// round requests the chunks that the planner derives from the previous one.
type download struct {
	service *Service
	planner planner
	sources []protocol.PublicKey
	// suspendedUntil holds the sources that missed a timeout.
	suspendedUntil map[protocol.PublicKey]time.Time
	done           func(error)
	isStopped      bool

	queue []*chunk
	// unfinishedCount counts the chunks of the round that are queued, requested or being stored.
	unfinishedCount int
	isAwaitingSlot  bool
	progressTime    time.Time
	discovered      []item
	refused         []protocol.ChainID
}

type chunk struct {
	items []item
	// failedSources lack the items or served them wrongly.
	failedSources []protocol.PublicKey
	isAnswered    bool
}

type pendingRequest struct {
	id       uint64
	download *download
	chunk    *chunk
	source   protocol.PublicKey
	// An expired request holds no slot of the budget, but its answer is still used.
	isExpired bool
}

func (s *Service) newDownload(sources []protocol.PublicKey) *download {
	return &download{
		service: s, sources: sources, suspendedUntil: map[protocol.PublicKey]time.Time{},
		planner: planner{store: s.config.Store, chunkBytes: min(s.config.Options.ChunkBytes, maxResponseBytes)},
	}
}

func (d *download) isActive() bool { return !d.isStopped && !d.service.closed }

// fetchItems stores the items that listItems, which runs outside the loop,
// returns, with all their descendants. Chains that no source serves end up in
// d.refused. After an error the download is unusable.
func (d *download) fetchItems(listItems func() ([]item, error), done func(error)) {
	d.done = done
	var chunks []*chunk
	var err error
	d.service.config.Loop.Offload(func() {
		var needed []item
		if needed, err = listItems(); err == nil {
			chunks = d.planner.planRound(needed)
		}
	}, func() {
		if err != nil || len(chunks) == 0 {
			d.finishFetch(err)
			return
		}
		d.queue, d.unfinishedCount, d.progressTime = chunks, len(chunks), d.service.config.Loop.Now()
		d.requestChunks()
	})
}

func (d *download) finishFetch(err error) {
	if d.isActive() {
		d.isStopped = err != nil
		d.done(err)
	}
}

// requestChunks sends one request for each slot that it gets. Lower partitions
// get slots first, so that they replay their tails while the others download.
func (d *download) requestChunks() {
	if !d.isActive() || d.isAwaitingSlot || len(d.queue) == 0 {
		return
	}
	config := &d.service.config
	d.isAwaitingSlot = true
	config.Budget.downloads.acquireSlot(int(config.Partition), func() {
		config.Loop.Post(func() {
			d.queue = slices.DeleteFunc(d.queue, func(queued *chunk) bool { return queued.isAnswered })
			if d.isAwaitingSlot = false; d.isActive() && len(d.queue) > 0 && d.sendRequest() {
				d.requestChunks()
			} else {
				config.Budget.downloads.releaseSlot()
			}
		})
	})
}

// sendRequest requests the first queued chunk for which a source is free.
func (d *download) sendRequest() bool {
	s := d.service
	for index, queued := range d.queue {
		source, found := d.chooseSource(queued)
		if !found {
			continue
		}
		d.queue = slices.Delete(d.queue, index, index+1)
		request := &pendingRequest{id: s.config.Rand.Uint64(), download: d, chunk: queued, source: source}
		s.requests = append(s.requests, request)
		s.sendPayload(source, (&chunkRequest{request.id, queued.items}).AppendTo([]byte{kindChunkRequest}))
		s.config.Loop.Schedule(s.config.Options.ChunkTimeout, func() { d.expireRequest(request) })
		return true
	}
	return false
}

// chooseSource returns a usable source with the fewest unanswered requests.
func (d *download) chooseSource(queued *chunk) (best protocol.PublicKey, found bool) {
	s, fewest := d.service, maxSourceRequests
	now, offset := s.config.Loop.Now(), s.config.Rand.IntN(max(len(d.sources), 1))
	for step := range d.sources {
		source, count := d.sources[(offset+step)%len(d.sources)], 0
		for _, request := range s.requests {
			if request.source == source && request.download == d {
				count++
			}
		}
		if count < fewest && !now.Before(d.suspendedUntil[source]) && !slices.Contains(queued.failedSources, source) {
			best, fewest, found = source, count, true
		}
	}
	return best, found
}

func (d *download) expireRequest(request *pendingRequest) {
	s := d.service
	if request.isExpired || !slices.Contains(s.requests, request) {
		return
	}
	now, timeout := s.config.Loop.Now(), s.config.Options.ChunkTimeout
	request.isExpired, d.suspendedUntil[request.source] = true, now.Add(sourcePenaltyTimeouts*timeout)
	s.config.Budget.downloads.releaseSlot()
	s.config.Loop.Schedule(sourcePenaltyTimeouts*timeout, func() {
		s.requests = slices.DeleteFunc(s.requests, func(other *pendingRequest) bool { return other == request })
		delete(d.suspendedUntil, request.source)
		d.requestChunks()
	})
	switch expired := request.chunk; {
	case expired.isAnswered:
	case now.Sub(d.progressTime) > stallTimeouts*timeout:
		d.finishFetch(fmt.Errorf("%w: no answer for %s", ErrNoSource, now.Sub(d.progressTime)))
	case len(expired.failedSources) > 0:
		// A silent source must not keep a chain from being refused, and so delay all others.
		expired.isAnswered = true
		d.retryItems(expired.items, append(expired.failedSources, request.source))
		d.finishChunk()
	default:
		d.queue = slices.Insert(d.queue, 0, expired)
		d.requestChunks()
	}
}

// chunkResult is the outcome of verifying and storing one response.
type chunkResult struct {
	discovered, failed []item
	failures           []error
	storedBytes        int
	storedKeys         []storage.Key
	err                error
}

func (s *Service) handleChunkResponse(from protocol.PublicKey, response *chunkResponse) {
	index := slices.IndexFunc(s.requests, func(request *pendingRequest) bool { return request.id == response.id && request.source == from })
	if index < 0 {
		return
	}
	request := s.requests[index]
	s.requests = slices.Delete(s.requests, index, index+1)
	d, answered := request.download, request.chunk
	delete(d.suspendedUntil, from)
	releaseSlot := func() {
		if !request.isExpired {
			s.config.Budget.downloads.releaseSlot()
		}
	}
	if d.requestChunks(); answered.isAnswered || !d.isActive() {
		releaseSlot()
		return
	}
	answered.isAnswered = true
	// An empty response counts as lacking the first item, so that a source cannot stall the chunk.
	answers := append(response.answers, nil)[:min(max(len(response.answers), 1), len(answered.items))]
	var result chunkResult
	s.config.Loop.Offload(func() { result = d.storeAnswers(answered.items, answers) }, func() {
		if releaseSlot(); result.err != nil || !d.isActive() {
			d.finishFetch(result.err)
			return
		}
		d.recordResult(from, &result)
		d.retryItems(result.failed, append(slices.Clip(answered.failedSources), from))
		d.retryItems(answered.items[len(answers):], answered.failedSources)
		d.finishChunk()
	})
}

// storeAnswers verifies each answer and imports the valid ones. It runs outside the loop.
func (d *download) storeAnswers(items []item, answers [][]byte) (result chunkResult) {
	store := d.service.config.Store
	stored := make([]storage.Item, 0, len(answers))
	for index, answer := range answers {
		reader, validCount := codec.NewReader(answer), len(stored)
		children, err := items[index].walkPages(false, func(page *item) ([]byte, error) {
			if len(answer) == 0 {
				return nil, errItemMissing
			}
			data := reader.ReadBytes(len(answer))
			stored = append(stored, storage.Item{Key: page.locateKey(store), Data: data})
			return data, reader.Err()
		})
		if err = cmp.Or(err, reader.Finish()); err != nil {
			stored, result.failed, result.failures = stored[:validCount], append(result.failed, items[index]), append(result.failures, err)
			continue
		}
		result.discovered, result.storedBytes = append(result.discovered, children...), result.storedBytes+len(answer)
	}
	if len(d.planner.localKeys) > 0 {
		for _, each := range stored {
			result.storedKeys = append(result.storedKeys, each.Key)
		}
	}
	result.err = store.Import(stored)
	return result
}

func (d *download) recordResult(source protocol.PublicKey, result *chunkResult) {
	s := d.service
	d.discovered, d.progressTime = append(d.discovered, result.discovered...), s.config.Loop.Now()
	s.progress.DownloadedBytes += uint64(result.storedBytes)
	for _, key := range result.storedKeys {
		d.planner.markReferenced(key)
	}
	for index, err := range result.failures {
		if failed := &result.failed[index]; !errors.Is(err, errItemMissing) {
			s.progress.InvalidItems[source]++
			s.config.Logger.Warn("a peer served data that disagrees with the certificate", "item", failed.String(), "peer", source, "error", err)
		}
	}
}

// retryItems queues items for the sources that have not failed, or gives them up if there are none.
func (d *download) retryItems(items []item, failedSources []protocol.PublicKey) {
	switch {
	case len(items) == 0:
	case slices.ContainsFunc(d.sources, func(source protocol.PublicKey) bool { return !slices.Contains(failedSources, source) }):
		d.queue = slices.Insert(d.queue, 0, &chunk{items: items, failedSources: failedSources})
		d.unfinishedCount++
	case items[0].kind == itemManifestPage:
		d.finishFetch(fmt.Errorf("%w: %s", ErrNoSource, &items[0]))
	default:
		for index := range items {
			d.refused = append(d.refused, items[index].chain)
		}
	}
}

func (d *download) finishChunk() {
	if d.unfinishedCount--; d.unfinishedCount > 0 || !d.isActive() {
		d.requestChunks()
		return
	}
	discovered := d.discovered
	d.discovered = nil
	d.fetchItems(func() ([]item, error) { return discovered, nil }, d.done)
}

// FetchChain stores the verified snapshot that entry names, replacing any local
// copy, and then calls done. It takes no lease, so it fails if peers have
// already dropped that checkpoint.
func (s *Service) FetchChain(id protocol.ChainID, entry protocol.ManifestEntry, done func(error)) {
	var sources []protocol.PublicKey
	for _, info := range s.config.Sender.ListPeers() {
		sources = append(sources, info.Key)
	}
	repair := s.newDownload(sources)
	repair.fetchItems(func() ([]item, error) { return []item{{kind: itemHead, chain: id, entry: &entry}}, nil }, func(err error) {
		if err == nil && len(repair.refused) > 0 {
			err = fmt.Errorf("%w: checkpoint %d of chain %d", ErrNoSource, entry.Height, id)
		}
		done(err)
	})
}

package history

import (
	"context"
	"sync"
)

// readAheadFiles is the number of files whose requests to a store overlap.
const readAheadFiles = 16

// readAhead fetches, for the next stored files of one entryScan, the footer and the first range that the scan will read.
// A period of a year has thousands of files, and most of the time of each is the latency of those two requests.
type readAhead struct {
	ctx     context.Context
	cancel  context.CancelFunc
	fetches sync.WaitGroup
	// finished has a channel for each file that the scan has not reached, which its fetch closes.
	finished map[*indexFile]chan struct{}
}

func newReadAhead(ctx context.Context) *readAhead {
	r := &readAhead{finished: map[*indexFile]chan struct{}{}}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

func (r *readAhead) stopFetches() {
	r.cancel()
	r.fetches.Wait()
}

// advanceTo starts the fetches of the files after the first of files, and waits for that of the first. A nil r does nothing.
func (r *readAhead) advanceTo(scan *entryScan, files []*indexFile) {
	if r == nil {
		return
	}
	for _, file := range files[1:min(len(files), 1+readAheadFiles)] {
		if !file.isLocal && r.finished[file] == nil && file.First <= scan.remaining.Last && file.firstTimestamp < scan.to {
			finished := make(chan struct{})
			r.finished[file] = finished
			r.fetches.Go(func() {
				defer close(finished)
				scan.fetchFirstRange(r.ctx, file)
			})
		}
	}
	if finished := r.finished[files[0]]; finished != nil {
		<-finished
		delete(r.finished, files[0])
	}
}

// fetchFirstRange uses only the fields of s that never change. It ignores an error, which the scan then gets itself.
func (s *entryScan) fetchFirstRange(ctx context.Context, file *indexFile) {
	loaded, err := s.Index.loadFooter(ctx, file)
	if err != nil || len(loaded.pages) == 0 {
		return
	}
	ref := &loaded.pages[loaded.findPage(s.chain, s.from)]
	if table := loaded.findReferenceTable(s.chain); table != nil && s.search != nil {
		ref = table.findBucket(hashReference(s.search.reference))
	}
	if ref == nil {
		return
	}
	if content, err := s.Index.loadRange(ctx, file, ref); err == nil {
		s.Index.fetchedRanges.Add(ref.hash, content)
	}
}

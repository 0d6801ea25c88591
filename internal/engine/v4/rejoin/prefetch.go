package rejoin

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/engine/v4/durable"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

// minPrefetchBytesPerChain keeps the second download of the rows a small part of a restore.
const minPrefetchBytesPerChain = 8 * chainBytes

// prefetch stores the record pages of a pivot in an empty store, and nothing else. It implements statesync.Transfer and job.
// Its steps are the header, one piece from which it estimates the size of the records, and all the rest.
type prefetch struct {
	transfer
	pages *pageFetcher
	// header is set by the first step, and sampleIndex names the piece of the second.
	header      *savepointHeader
	sampleIndex int
	step        prefetchStep
	// incomplete has the chains of which no source serves a page.
	incomplete map[protocol.ChainID]bool

	// mutex guards roots, which has the records that the verified pieces name.
	mutex sync.Mutex
	roots []durable.MapRoot
}

type prefetchStep int

const (
	stepHeader prefetchStep = iota
	stepSample
	stepRecords
)

func (s *Service) startPrefetch(attempt *statesync.Attempt) statesync.Transfer {
	p := &prefetch{pages: newPageFetcher(&s.config, nil), incomplete: map[protocol.ChainID]bool{}}
	p.transfer = s.newTransfer(p, attempt)
	// The replica fetches the batches that follow the pivot meanwhile, which a later pivot needs too.
	p.announcePivot(p.checkStore)
	return p
}

// checkStore skips the prefetch if an earlier attempt has left pages. They may belong to no root, and only a restore deletes those.
func (p *prefetch) checkStore() {
	isEmpty, config := false, &p.service.config
	config.Loop.Offload(func() {
		keys, err := config.Store.Pages.ListKeys()
		isEmpty = err == nil && len(keys) == 0
	}, func() {
		switch {
		case !p.download.isRunning:
		case isEmpty:
			p.download.addUnits([]*unit{newUnit(item{kind: itemHeader, estimatedBytes: headerBytes})})
		default:
			p.Stop()
			p.attempt.Prefetch.Skip()
		}
	})
}

func (p *prefetch) finishUnits(err error) {
	if err != nil {
		p.attempt.Finish(err)
		return
	}
	all := p.header.outline.Pieces
	switch p.step++; {
	case p.step == stepSample && len(all) > 0:
		for index := range all {
			if all[index].Root.Count > all[p.sampleIndex].Root.Count {
				p.sampleIndex = index
			}
		}
		p.download.addUnits([]*unit{newPieceUnit(p.sampleIndex, &all[p.sampleIndex])})
	case p.step == stepRecords && p.hasLargeRecords(&all[p.sampleIndex]):
		p.service.config.Logger.Info("downloading records", "pivot", p.getPivot().Height)
		p.download.progress.TotalBytes += sumBytes(p.roots)
		units := p.pages.planUnits(p.roots, false)
		for index := range all {
			if index != p.sampleIndex {
				units = append(units, newPieceUnit(index, &all[index]))
			}
		}
		p.download.addUnits(units)
	case p.step > stepRecords:
		p.Stop()
		p.service.prefetched = p.listCompleteRoots()
		p.attempt.Prefetch.Finish()
	default:
		p.Stop()
		p.attempt.Prefetch.Skip()
	}
}

// hasLargeRecords extrapolates from the only piece that is stored.
func (p *prefetch) hasLargeRecords(sample *manifest.Piece) bool {
	bytesPerChain := sumBytes(p.roots) / sample.Root.Count
	return bytesPerChain >= minPrefetchBytesPerChain && bytesPerChain*p.getPivot().ManifestRoot.Count >= p.attempt.Prefetch.MinBytes
}

func sumBytes(roots []durable.MapRoot) (totalBytes uint64) {
	for index := range roots {
		totalBytes += roots[index].Ref.Bytes
	}
	return totalBytes
}

func (p *prefetch) listCompleteRoots() storedRoots {
	complete := slices.DeleteFunc(p.roots, func(root durable.MapRoot) bool { return p.incomplete[getChain(&root)] })
	slices.SortFunc(complete, func(a, b durable.MapRoot) int { return cmp.Compare(getChain(&a), getChain(&b)) })
	return complete
}

func getChain(records *durable.MapRoot) protocol.ChainID {
	chain, _ := records.ID.FindChain()
	return chain
}

// storedRoots has, in ascending order of chain, maps of records of which this process has verified and stored all pages, and no others.
type storedRoots []durable.MapRoot

func (s storedRoots) containsRoot(root *durable.MapRoot) bool {
	index, found := slices.BinarySearchFunc(s, getChain(root), func(stored durable.MapRoot, chain protocol.ChainID) int {
		return cmp.Compare(getChain(&stored), chain)
	})
	return found && s[index] == *root
}

func (p *prefetch) storeAnswers(items []item, answers [][]byte, _ int) (result outcome) {
	requested, answer := &items[0], answers[0]
	if requested.isMapItem() {
		return p.pages.storeAnswers(items, answers)
	}
	failure := checkPresent(answer)
	switch {
	case failure != nil:
	case requested.kind == itemHeader:
		p.header, failure = decodeHeader(p.service.config.Verifier.Network(), p.getPivot(), answer)
	default:
		failure = p.storePiece(int(requested.index), answer, &result)
	}
	result.failures = []error{failure}
	return result
}

// storePiece ignores the chains of which a piece has only the leaves. The restore fetches their records.
func (p *prefetch) storePiece(index int, answer []byte, result *outcome) error {
	var roots []durable.MapRoot
	err := pieces.VisitExtensions(&p.header.outline.Pieces[index], answer, func(chain protocol.ChainID, extension *v4.Extension) {
		if !extension.Records.IsZero() {
			roots = append(roots, durable.MapRoot{ID: durable.RecordsOf(chain), Ref: extension.Records})
		}
	})
	if index != p.sampleIndex {
		result.units, result.newBytes = p.pages.planUnits(roots, false), sumBytes(roots)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roots = append(p.roots, roots...)
	return err
}

func (p *prefetch) loadLocalItems(items []item) outcome { return p.pages.loadLocalItems(items) }

// abandonItems leaves to the restore all that no source serves.
func (p *prefetch) abandonItems(items []item) ([]*unit, error) {
	if items[0].kind == itemHeader {
		return nil, errors.New(items[0].String())
	}
	for index := range items {
		if chain, hasChain := items[index].findChain(); hasChain {
			p.incomplete[chain] = true
		}
	}
	return nil, nil
}

// Stop implements statesync.Transfer.
func (p *prefetch) Stop() { p.download.stop() }

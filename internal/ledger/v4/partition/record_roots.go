package partition

import (
	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const rootsPerPage = 256

// recordRoots holds, by slot, the root of the stored records of each chain whose extension has nothing else.
// That is the usual extension, and takes a seventh of the memory of its account.Details. Another chain keeps its last such root, or has none.
type recordRoots struct{ pages []*[rootsPerPage]merkle.Ref }

func (r *recordRoots) isEmpty() bool { return len(r.pages) == 0 }

func (r *recordRoots) getRoot(slot rows.Slot) merkle.Ref {
	if slot/rootsPerPage >= rows.Slot(len(r.pages)) || r.pages[slot/rootsPerPage] == nil {
		return merkle.Ref{}
	}
	return r.pages[slot/rootsPerPage][slot%rootsPerPage]
}

func (r *recordRoots) prefetchRoot(slot rows.Slot) {
	if slot/rootsPerPage < rows.Slot(len(r.pages)) && r.pages[slot/rootsPerPage] != nil {
		cpucache.PrefetchValue(&r.pages[slot/rootsPerPage][slot%rootsPerPage])
	}
}

func (r *recordRoots) setRoot(slot rows.Slot, root merkle.Ref) {
	index := int(slot / rootsPerPage)
	r.pages = append(r.pages, make([]*[rootsPerPage]merkle.Ref, max(index+1-len(r.pages), 0))...)
	if r.pages[index] == nil {
		r.pages[index] = new([rootsPerPage]merkle.Ref)
	}
	r.pages[index][slot%rootsPerPage] = root
}

// GetRootLookup returns a function with the latest root that the savepoint or ReleaseRecords has given for a chain with no other
// details, or else zero. A Saver need not repeat those roots. The function reads the partition, and needs SetChains.
func (r *Restorer) GetRootLookup() func(protocol.ChainID) merkle.Ref {
	return r.partition.chains.GetRecordsRoot
}

func hasOnlyRecords(extension v4.Extension) bool {
	extension.Records = merkle.Ref{}
	return extension.IsZero()
}

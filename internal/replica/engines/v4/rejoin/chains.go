package rejoin

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// chainAssembler is what pieces.Assembler and pieces.Loader have in common.
type chainAssembler interface {
	ListMissing(chains manifest.Range) []pieces.MissingChain
	AddChains(data []byte, sink pieces.Sink) error
	AddPart(chain protocol.ChainID, index int, data []byte, sink pieces.Sink) error
}

// planMissingChains returns the units that fetch missing, which is in ascending order.
func planMissingChains(missing []pieces.MissingChain, unitBytes int) []*unit {
	var chains, parts []item
	for _, chain := range missing {
		if chain.Parts == nil {
			chains = append(chains, item{kind: itemChain, leaf: chain.Leaf, estimatedBytes: chainBytes})
		}
		for _, index := range chain.Parts {
			parts = append(parts, item{kind: itemPart, leaf: chain.Leaf, index: uint64(index), estimatedBytes: partBytes})
		}
	}
	return append(groupItems(chains, unitBytes), groupItems(parts, unitBytes)...)
}

// storeChainAnswers is job.storeAnswers for items of itemChain or itemPart. sink may be nil.
func storeChainAnswers(assembler chainAssembler, sink pieces.Sink, items []item, answers [][]byte, unitBytes int) (result outcome) {
	isVerified := map[protocol.ChainID]bool{}
	for index, answer := range answers {
		requested := &items[index]
		err := checkPresent(answer)
		switch {
		case err != nil:
		case requested.kind == itemPart:
			err = assembler.AddPart(requested.leaf.Chain, int(requested.index), answer, sink)
		default:
			if err = checkSingleSnapshot(answer, requested.leaf.Chain); err == nil {
				err = assembler.AddChains(answer, sink)
			}
			isVerified[requested.leaf.Chain] = err == nil
		}
		result.failures = append(result.failures, err)
	}
	if len(isVerified) == 0 {
		return result
	}
	var parted []pieces.MissingChain
	for _, missing := range assembler.ListMissing(spanChains(items)) {
		if isVerified[missing.Chain] {
			parted = append(parted, missing)
		}
	}
	result.units = planMissingChains(parted, unitBytes)
	return result
}

// spanChains returns the range from the chain of the first of items to that of the last.
func spanChains(items []item) manifest.Range {
	return manifest.Range{First: items[0].leaf.Chain, Last: items[len(items)-1].leaf.Chain}
}

// checkSingleSnapshot rejects what an assembler would ignore without an error.
func checkSingleSnapshot(answer []byte, expected protocol.ChainID) error {
	chain, size := pieces.MeasureEntry(answer)
	if size != len(answer) || chain != expected || pieces.GetKind(answer) == pieces.KindLeaf {
		return fmt.Errorf("%w: it is not one snapshot of chain %d", pieces.ErrInvalid, expected)
	}
	return nil
}

// isMostlyLeaves reports whether a piece with room for more snapshots lacks those of over an eighth of its chains.
func isMostlyLeaves(piece []byte) bool {
	entryCount, leafCount := pieces.CountEntries(piece)
	return len(piece) < pieces.FullBytes && 8*leafCount > entryCount
}

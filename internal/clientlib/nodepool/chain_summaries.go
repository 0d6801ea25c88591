package nodepool

import (
	"errors"
	"fmt"
	"sort"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const hashBytes = len(protocol.Hash{})

// ErrChainOrder reports a page that is not sorted by ID, or that has a chain before its start.
var ErrChainOrder = errors.New("the chains are out of order")

// ChainSummary is one chain of a listing. It holds no pointers.
type ChainSummary struct {
	ID             protocol.ChainID
	Balance        protocol.Amount
	Height         protocol.BlockHeight
	OutboxMessages uint64
	StateHash      protocol.Hash
}

// ParseChainSummaries returns the chains up to last of the page that starts at start, whether or not its node has summarized them,
// and the highest ID up to last that the page covers. It fails unless they ascend strictly from start.
func ParseChainSummaries(page *cairnv1.ListChainsResponse, start, last protocol.ChainID) (chains []ChainSummary, coveredID protocol.ChainID, err error) {
	if page.Summaries != nil {
		chains, err = parseSummaryLists(page.Summaries)
	} else {
		chains, err = summarizeChains(page.Chains)
	}
	if err != nil {
		return nil, 0, err
	}
	for index := range chains {
		if id := chains[index].ID; id < start || index > 0 && id <= chains[index-1].ID {
			return nil, 0, fmt.Errorf("%w: chain %d in the page from chain %d", ErrChainOrder, id, start)
		}
	}
	if page.NextChain != nil {
		if len(chains) == 0 || *page.NextChain <= uint64(start) {
			return nil, 0, errors.New("page is empty and is not the last")
		}
		last = min(last, protocol.ChainID(*page.NextChain-1))
	}
	return chains[:sort.Search(len(chains), func(index int) bool { return chains[index].ID > last })], last, nil
}

func parseSummaryLists(lists *cairnv1.ChainSummaries) ([]ChainSummary, error) {
	count := len(lists.Ids)
	if len(lists.Balances) != count || len(lists.Heights) != count || len(lists.OutboxMessages) != count || len(lists.StateHashes) != count*hashBytes {
		return nil, fmt.Errorf("summaries have %d IDs, but another number of elements in another list", count)
	}
	chains := make([]ChainSummary, count)
	for index := range chains {
		chains[index] = ChainSummary{
			ID: protocol.ChainID(lists.Ids[index]), Balance: protocol.Amount(lists.Balances[index]), Height: protocol.BlockHeight(lists.Heights[index]),
			OutboxMessages: lists.OutboxMessages[index], StateHash: protocol.Hash(lists.StateHashes[index*hashBytes:]),
		}
	}
	return chains, nil
}

func summarizeChains(described []*cairnv1.Chain) ([]ChainSummary, error) {
	chains := make([]ChainSummary, len(described))
	for index, chain := range described {
		chains[index] = ChainSummary{
			ID: protocol.ChainID(chain.Id), Balance: protocol.Amount(chain.Balance), Height: protocol.BlockHeight(chain.Height), OutboxMessages: chain.OutboxMessages,
		}
		if err := chains[index].StateHash.UnmarshalText([]byte(chain.StateHash)); err != nil {
			return nil, fmt.Errorf("state hash of chain %d: %w", chain.Id, err)
		}
	}
	return chains, nil
}

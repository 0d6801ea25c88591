// Package convert derives the state of a partition under protocol version 4 from its drained savepoint of version 3.
// The result depends only on the certified header and the state that it commits to. docs/internals/conversion.md specifies it.
//
// The package holds no state, writes nothing and reads no clock. It may import chain, the packages of ledger/v4, and those below them.
package convert

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// chainsPerTask is the number of chains that one parallel task converts.
const chainsPerTask = 256

// ErrNotDrained reports a header after which a block has no checkpoint, or a message no ack.
var ErrNotDrained = errors.New("the partition is not drained")

// Source supplies a stored savepoint of version 3, and is safe for concurrent use. No page of records or channels is read.
type Source interface {
	chain.PageSource
	ManifestPages() merkle.PageSource
	// ReadHeads returns the unverified head of each of chains, which ascend by the batch of their checkpoint and then by ID.
	ReadHeads(chains []ListedChain) ([][]byte, error)
}

// ChainCache has those chains of a Source that a running ledger keeps in memory, and is safe for concurrent use.
type ChainCache interface {
	// PeekLoadedChain returns nil for any other chain. The result reads its stored pages from source.
	PeekLoadedChain(id protocol.ChainID, source chain.PageSource) *chain.Chain
}

// State is a partition before its first batch of version 4.
type State struct {
	// Header is the last one of version 3, with the version and the roots of this state. No certificate covers it.
	Header protocol.Header
	// Snapshots and Leaves have an element for each chain, in ascending order.
	Snapshots []v4.Snapshot
	Leaves    []manifest.Leaf
	Manifest  *manifest.Tree
	// Segments is the outcome log, and Record the argument of partition.NewRestorer.
	Segments [][]byte
	Record   []byte
}

// DeriveState converts the state after the batch of last. It verifies all that it reads from source against last.
// cache, which may be nil, only saves those reads. runParallel is that of an event loop.
func DeriveState(
	parameters *protocol.Parameters, last *protocol.Header, source Source, cache ChainCache, runParallel func(count int, work func(index int)),
) (*State, error) {
	if last.ReplayFrom != last.Height+1 {
		return nil, fmt.Errorf("%w: batch %d has replay_from %d, expected %d", ErrNotDrained, last.Height, last.ReplayFrom, last.Height+1)
	}
	chains, err := listChains(last.ManifestRoot, source)
	if err != nil {
		return nil, err
	}
	c := &converter{source: source, cache: cache, oldestID: last.Timestamp.Add(-parameters.OutcomeRetention)}
	c.state.Snapshots, c.state.Leaves = make([]v4.Snapshot, len(chains)), make([]manifest.Leaf, len(chains))
	c.outcomes = make([]chainOutcomes, len(chains))
	if err := c.convertChains(chains, runParallel); err != nil {
		return nil, err
	}
	state := new(c.state)
	state.Manifest, state.Segments = manifest.Build(state.Leaves), buildSegments(c.outcomes, last)
	log := outcomes.DescribeSegments(state.Segments, computeCoveredFrom(parameters, last.Timestamp))
	var roots protocol.StateRoots
	roots, state.Record = partition.DescribeConverted(parameters, last.Partition, log, last.Timestamp)

	state.Header = *last
	state.Header.IsDraining, state.Header.DrainedSince, state.Header.Converts = false, 0, false
	state.Header.ProtocolVersion, state.Header.ManifestRoot = protocol.Version4, state.Manifest.Root()
	state.Header.MessagesRoot, state.Header.StateHash = roots.Streams, roots.State
	return state, nil
}

// ListedChain is an entry of the manifest of version 3, with its rank there.
type ListedChain struct {
	ID    protocol.ChainID
	Entry protocol.ManifestEntry
	index int
}

func listChains(root merkle.Ref, source Source) (chains []ListedChain, err error) {
	readErr := merkle.OpenMap(protocol.ManifestLayout, root, source.ManifestPages()).Iterate(nil, func(key, value []byte) bool {
		listed, reader := ListedChain{ID: protocol.DecodeManifestKey(key), index: len(chains)}, codec.NewReader(value)
		listed.Entry.Decode(reader)
		if err = reader.Finish(); err == nil && listed.Entry.UnfinishedMessages > 0 {
			err = fmt.Errorf("%w: chain %d has %d unfinished messages", ErrNotDrained, listed.ID, listed.Entry.UnfinishedMessages)
		}
		chains = append(chains, listed)
		return err == nil
	})
	if readErr != nil {
		return nil, fmt.Errorf("read the manifest: %w", readErr)
	}
	return chains, err
}

// converter fills the element of each chain in state and outcomes.
type converter struct {
	source Source
	cache  ChainCache
	// oldestID is the timestamp from which the IDs' outcomes are carried over.
	oldestID protocol.Timestamp
	state    State
	outcomes []chainOutcomes
}

// convertChains reorders chains, to read the heads in the order in which a store keeps them.
func (c *converter) convertChains(chains []ListedChain, runParallel func(int, func(int))) error {
	slices.SortFunc(chains, func(a, b ListedChain) int {
		return cmp.Or(cmp.Compare(a.Entry.BatchHeight, b.Entry.BatchHeight), cmp.Compare(a.ID, b.ID))
	})
	tasks := slices.Collect(slices.Chunk(chains, chainsPerTask))
	errs := make([]error, len(tasks))
	runParallel(len(tasks), func(index int) { errs[index] = c.runTask(tasks[index]) })
	return cmp.Or(errs...)
}

func (c *converter) runTask(chains []ListedChain) error {
	scratch := scratchPool.Get().(*chainOutcomes)
	defer scratchPool.Put(scratch)
	var uncached []ListedChain
	for _, listed := range chains {
		if version := c.findCachedChain(listed); version == nil {
			uncached = append(uncached, listed)
		} else if err := c.convertChain(listed.index, version, scratch); err != nil {
			return err
		}
	}
	heads, err := c.source.ReadHeads(uncached)
	if err != nil {
		return err
	}
	for index, listed := range uncached {
		head, err := chain.DecodeHead(listed.ID, listed.Entry, heads[index])
		if err != nil {
			return fmt.Errorf("convert chain %d: %w", listed.ID, err)
		}
		if err := c.convertChain(listed.index, head.OpenChain(c.source), scratch); err != nil {
			return err
		}
	}
	return nil
}

// findCachedChain returns nil unless the cache has the chain at its listed checkpoint.
func (c *converter) findCachedChain(listed ListedChain) *chain.Chain {
	if c.cache == nil {
		return nil
	}
	if version := c.cache.PeekLoadedChain(listed.ID, c.source); version != nil && version.BlockHash() == listed.Entry.BlockHash {
		return version
	}
	return nil
}

func (c *converter) convertChain(index int, version *chain.Chain, scratch *chainOutcomes) error {
	snapshot := deriveSnapshot(version)
	c.state.Snapshots[index] = snapshot
	c.state.Leaves[index] = manifest.Leaf{Chain: snapshot.Chain, Hash: new(snapshot.ComputeCheckpoint()).ComputeLeaf()}

	*scratch = (*scratch)[:0]
	err := version.IterateOutcomes(c.oldestID, func(id *protocol.OperationID, outcome *chain.Outcome) {
		scratch.addOutcome(snapshot.Chain, id, outcome)
	})
	c.outcomes[index] = append(chainOutcomes(nil), *scratch...)
	return err
}

// deriveSnapshot keeps the chain's position, so that its next block links to its last one of version 3, and a watch cursor stays valid.
func deriveSnapshot(version *chain.Chain) v4.Snapshot {
	state := version.State()
	snapshot := v4.Snapshot{Row: v4.Row{Chain: version.ID(), Height: version.Height(), BatchHeight: version.BatchHeight(), BlockHash: version.BlockHash()}}
	snapshot.State = v4.State{Owner: state.Owner, Kind: state.Kind, Balance: state.Balance, HighestID: state.HighestExecutedID}
	snapshot.UnpaidBytes.Amount, snapshot.UnpaidBytes.Hour = state.Controls.GetUnpaidBytes()
	extension := v4.Extension{
		Subscribers:         state.Subscribers,
		ApprovedSubscribers: state.Controls.ApprovedSubscribers,
		Records:             version.GetRecordsRoot(),
		Quota:               state.Controls.Quota,
		Epoch:               state.Epoch,
		Policy:              state.Controls.GetChosenPolicy(),
	}
	if !extension.IsZero() {
		snapshot.Extension = new(extension)
		snapshot.ExtensionHash = snapshot.Extension.ComputeHash()
	}
	return snapshot
}

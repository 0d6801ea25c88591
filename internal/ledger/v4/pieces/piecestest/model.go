// Package piecestest draws snapshots for tests, and holds them in the simplest way.
package piecestest

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

func fillBytes(random *rand.Rand, data []byte) {
	for word := range slices.Chunk(data, 8) {
		binary.LittleEndian.PutUint64(word, random.Uint64())
	}
}

// DrawAccount returns an ordinary account whose unfinished record has messageCount credits.
func DrawAccount(random *rand.Rand, chain protocol.ChainID, messageCount int) *v4.Snapshot {
	snapshot := &v4.Snapshot{Row: v4.Row{Chain: chain}}
	snapshot.Kind = protocol.ChainAccount
	snapshot.Height = protocol.BlockHeight(1 + random.IntN(1000))
	snapshot.BatchHeight = protocol.BatchHeight(1 + random.IntN(1<<28))
	snapshot.Balance = protocol.Amount(random.IntN(1 << 28))
	fillBytes(random, snapshot.Owner[:])
	fillBytes(random, snapshot.BlockHash[:])
	fillBytes(random, snapshot.HighestID[:])
	firstSequence := 1 + random.IntN(1<<34)
	for index := range messageCount {
		snapshot.Unfinished = append(snapshot.Unfinished, v4.Message{BlockHeight: snapshot.Height, Message: protocol.Message{
			Kind: protocol.MessageCredit, Sender: chain, Payer: chain, Recipient: chain ^ protocol.ChainID(random.IntN(1<<14)),
			Sequence: protocol.Sequence(firstSequence + index), OperationID: snapshot.HighestID, Amount: 1000,
		}})
	}
	return snapshot
}

// DrawSnapshot returns a snapshot that sometimes has an extension, event data or a record in parts.
func DrawSnapshot(random *rand.Rand, chain protocol.ChainID) *v4.Snapshot {
	messageCount := random.IntN(3)
	if random.IntN(400) == 0 {
		messageCount = []int{v4.UnfinishedChunkMessages, v4.UnfinishedChunkMessages + 1, 1024, 1025, 2500}[random.IntN(5)]
	}
	snapshot := DrawAccount(random, chain, messageCount)
	if random.IntN(10) == 0 {
		snapshot.Extension = &v4.Extension{Subscribers: []protocol.ChainID{protocol.ChainID(random.Uint64())}}
		snapshot.ExtensionHash = snapshot.Extension.ComputeHash()
	}
	if messageCount > 0 && random.IntN(10) == 0 {
		snapshot.Unfinished[0].Data = make([]byte, 8*(1+random.IntN(8)))
		fillBytes(random, snapshot.Unfinished[0].Data)
	}
	return snapshot
}

// ComputeLeaf returns the manifest leaf of snapshot, with the unbatched code of package v4.
func ComputeLeaf(snapshot *v4.Snapshot) manifest.Leaf {
	checkpoint := snapshot.ComputeCheckpoint()
	return manifest.Leaf{Chain: snapshot.Chain, Hash: checkpoint.ComputeLeaf()}
}

// Model is the latest snapshot of each chain.
type Model map[protocol.ChainID]*v4.Snapshot

// ListChains returns the chains of m in a range, in ascending order.
func (m Model) ListChains(chains manifest.Range) []protocol.ChainID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(chain protocol.ChainID) bool { return !chains.Contains(chain) })
}

// BuildOutline returns the outline of the manifest of m.
func (m Model) BuildOutline() *manifest.Outline {
	var leaves []manifest.Leaf
	for _, chain := range m.ListChains(manifest.AllChains) {
		leaves = append(leaves, ComputeLeaf(m[chain]))
	}
	tree := manifest.Build(leaves)
	outline, err := tree.ProveOutline().VerifyOutline(tree.Root())
	if err != nil {
		panic(err)
	}
	return outline
}

// Loader is a pieces.Loader that keeps what it visits.
type Loader struct {
	*pieces.Loader
	visited map[rows.Slot]*v4.Snapshot
}

// NewLoader returns a Loader for the manifest of outline.
func NewLoader(outline *manifest.Outline) *Loader {
	l := &Loader{visited: map[rows.Slot]*v4.Snapshot{}}
	l.Loader = pieces.NewLoader(outline, func(slot rows.Slot, snapshot *v4.Snapshot) {
		if l.visited[slot] != nil {
			panic("a chain is visited twice")
		}
		visited := &v4.Snapshot{Extension: snapshot.Extension}
		for _, message := range snapshot.Unfinished {
			message.Data = slices.Clone(message.Data)
			visited.Unfinished = append(visited.Unfinished, message)
		}
		l.visited[slot] = visited
	})
	return l
}

// FinishModel calls Finish, and returns the loaded chains and the missing ones.
func (l *Loader) FinishModel() (loaded Model, missing []protocol.ChainID, err error) {
	result, err := l.Finish()
	if err != nil {
		return nil, nil, err
	}
	loaded = Model{}
	for leaf := range result.Tree.IterateRange(manifest.AllChains) {
		slot, _ := result.Table.Find(leaf.Chain)
		loaded[leaf.Chain] = &v4.Snapshot{}
		if visited := l.visited[slot]; visited != nil {
			loaded[leaf.Chain] = visited
		}
		loaded[leaf.Chain].Row = *result.Table.GetRow(slot)
	}
	for _, chain := range result.Missing {
		if snapshot := loaded[chain.Chain]; snapshot.Row != (v4.Row{Chain: chain.Chain}) || snapshot.Unfinished != nil {
			panic("a missing chain has a state")
		}
		delete(loaded, chain.Chain)
		missing = append(missing, chain.Chain)
	}
	return loaded, missing, nil
}

// ListDifferences returns, in ascending order, the chains that m and other do not both have with the same snapshot.
func (m Model) ListDifferences(other Model) (chains []protocol.ChainID) {
	for chain, snapshot := range m {
		if !reflect.DeepEqual(snapshot, other[chain]) {
			chains = append(chains, chain)
		}
	}
	for chain := range other {
		if m[chain] == nil {
			chains = append(chains, chain)
		}
	}
	slices.Sort(chains)
	return chains
}

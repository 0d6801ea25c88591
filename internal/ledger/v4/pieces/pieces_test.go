package pieces_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

func drawModel(seed uint64, chainCount int) piecestest.Model {
	random := rand.New(rand.NewPCG(seed, 0))
	model := piecestest.Model{}
	for len(model) < chainCount {
		chain := protocol.ChainID(random.Uint64() >> (40 * random.IntN(2)))
		model[chain] = piecestest.DrawSnapshot(random, chain)
	}
	return model
}

// encodePiece substitutes leaves for the chains in withheld.
func encodePiece(model piecestest.Model, chains manifest.Range, withheld ...protocol.ChainID) (data []byte) {
	for _, chain := range model.ListChains(chains) {
		if slices.Contains(withheld, chain) {
			leaf := piecestest.ComputeLeaf(model[chain])
			data = pieces.AppendLeaf(data, &leaf)
		} else {
			data, _ = pieces.AppendSnapshot(data, model[chain])
		}
	}
	return data
}

func addMissingParts(t *testing.T, loader *piecestest.Loader, model piecestest.Model) {
	for _, missing := range loader.ListMissing(manifest.AllChains) {
		_, parts := pieces.AppendSnapshot(nil, model[missing.Chain])
		for _, index := range slices.Backward(missing.Parts) {
			require.NoError(t, loader.AddPart(missing.Chain, index, parts[index], nil))
			require.NoError(t, loader.AddPart(missing.Chain, index, parts[index], nil))
		}
	}
}

func requireLoaded(t *testing.T, loader *piecestest.Loader, model piecestest.Model, expectedMissing ...protocol.ChainID) {
	loaded, missing, err := loader.FinishModel()
	require.NoError(t, err)
	require.Equal(t, expectedMissing, missing)
	require.Equal(t, expectedMissing, loaded.ListDifferences(model))
}

func TestConcurrentAndRepeatedPiecesLoadTheModel(t *testing.T) {
	for seed, chainCount := range []int{0, 1, 9, 500, 2*manifest.MaxPieceChains + 1000} {
		model := drawModel(uint64(seed), chainCount)
		outline := model.BuildOutline()
		loader := piecestest.NewLoader(outline)
		var group sync.WaitGroup
		for index, piece := range outline.Pieces {
			data := encodePiece(model, piece.Chains)
			for range 2 {
				group.Go(func() { assert.NoError(t, loader.AddPiece(index, data, nil)) })
			}
		}
		group.Wait()
		addMissingParts(t, loader, model)
		requireLoaded(t, loader, model)
	}
}

func TestWithheldChainIsMissingUntilAnotherSourceHasIt(t *testing.T) {
	model := drawModel(1, 100)
	chains := model.ListChains(manifest.AllChains)
	loader := piecestest.NewLoader(model.BuildOutline())
	require.NoError(t, loader.AddPiece(0, encodePiece(model, manifest.AllChains, chains[3], chains[50]), nil))
	require.NoError(t, loader.AddChains(encodePiece(model, manifest.Range{First: chains[40], Last: chains[60]}), nil))
	addMissingParts(t, loader, model)
	requireLoaded(t, loader, model, chains[3])
}

func TestChainThatEverySourceCorruptsIsRefusedAlone(t *testing.T) {
	model := drawModel(2, 100)
	chains := model.ListChains(manifest.AllChains)
	loader := piecestest.NewLoader(model.BuildOutline())
	leaves := encodePiece(model, manifest.AllChains, chains...)
	model[chains[7]].Balance++
	corrupt := encodePiece(model, manifest.AllChains)
	require.ErrorIs(t, loader.AddPiece(0, corrupt, nil), pieces.ErrInvalid)
	_, err := loader.Finish()
	require.ErrorContains(t, err, "0 pieces are loaded, expected 1")
	require.NoError(t, loader.AddPiece(0, leaves, nil))
	require.ErrorIs(t, loader.AddPiece(0, corrupt, nil), pieces.ErrInvalid)
	addMissingParts(t, loader, model)
	requireLoaded(t, loader, model, chains[7])
}

func TestEveryAlterationOfAPieceIsRejected(t *testing.T) {
	model := drawModel(3, 12)
	model[5] = piecestest.DrawAccount(rand.New(rand.NewPCG(1, 0)), 5, 300)
	chains := model.ListChains(manifest.AllChains)
	loader := piecestest.NewLoader(model.BuildOutline())
	data := encodePiece(model, manifest.AllChains, chains[4])
	for offset := range data {
		require.ErrorIs(t, loader.AddPiece(0, data[:offset], nil), pieces.ErrInvalid)
		for _, mask := range []byte{1, 2, 0x80} {
			altered := slices.Clone(data)
			altered[offset] ^= mask
			require.ErrorIs(t, loader.AddPiece(0, altered, nil), pieces.ErrInvalid, "offset %d, mask %#x", offset, mask)
		}
	}
	_, firstSize := pieces.MeasureEntry(data)
	require.ErrorIs(t, loader.AddPiece(0, slices.Concat(data[firstSize:], data[:firstSize]), nil), pieces.ErrInvalid)
	require.ErrorIs(t, loader.AddPiece(0, slices.Concat(data[:firstSize], data), nil), pieces.ErrInvalid)
	require.ErrorIs(t, loader.AddPiece(0, make([]byte, pieces.MaxBytes+1), nil), pieces.ErrInvalid)
	require.ErrorIs(t, loader.AddPiece(1, data, nil), pieces.ErrInvalid)
	require.NoError(t, loader.AddPiece(0, data, nil))
}

func TestMisplacedOrAlteredPartIsRejected(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	model := piecestest.Model{1: piecestest.DrawAccount(random, 1, 4000), 2: piecestest.DrawAccount(random, 2, 4000)}
	loader := piecestest.NewLoader(model.BuildOutline())
	require.NoError(t, loader.AddPiece(0, encodePiece(model, manifest.AllChains), nil))
	_, parts := pieces.AppendSnapshot(nil, model[1])
	require.Len(t, parts, 4)
	require.ErrorIs(t, loader.AddPart(2, 0, parts[0], nil), pieces.ErrInvalid)
	for _, index := range []int{-1, 1, 3, 4} {
		require.ErrorIs(t, loader.AddPart(1, index, parts[0], nil), pieces.ErrInvalid)
	}
	for offset := 0; offset < len(parts[3]); offset += 1 + offset/10 {
		altered := slices.Clone(parts[3])
		altered[offset] ^= 1
		require.ErrorIs(t, loader.AddPart(1, 3, altered, nil), pieces.ErrInvalid)
		require.ErrorIs(t, loader.AddPart(1, 3, parts[3][:offset], nil), pieces.ErrInvalid)
	}
	for index := range parts {
		require.NoError(t, loader.AddPart(1, index, parts[index], nil))
	}
	requireLoaded(t, loader, model, 2)
}

// A record has one valid form. A short one that claimed to have parts would match its leaf and never complete.
func TestRecordInTheFormForAnotherLengthIsRejected(t *testing.T) {
	encodeEntry := func(kind pieces.Kind, payload []byte) []byte {
		return append(codec.AppendUvarint(nil, uint64(len(payload))<<2|uint64(kind)), payload...)
	}
	random := rand.New(rand.NewPCG(1, 0))
	short := piecestest.DrawAccount(random, 1, v4.UnfinishedChunkMessages)
	long := piecestest.DrawAccount(random, 1, v4.UnfinishedChunkMessages+1)
	shortRecord, longRecord := v4.ComputeUnfinishedRef(short.Unfinished), v4.ComputeUnfinishedRef(long.Unfinished)
	for _, data := range [][]byte{
		encodeEntry(pieces.KindParted, shortRecord.AppendTo(codec.Encode(&v4.Snapshot{Row: short.Row}))),
		encodeEntry(pieces.KindParted, longRecord.AppendTo(codec.Encode(long))),
		encodeEntry(pieces.KindWhole, codec.Encode(long)),
	} {
		_, err := pieces.ComputeLeaves(data)
		require.ErrorContains(t, err, "it includes")
	}
}

func TestCheckpointIsDecodedWithoutTheParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, messageCount := range []int{0, 1, v4.UnfinishedChunkMessages, v4.UnfinishedChunkMessages + 1, 10_000} {
		snapshot := piecestest.DrawAccount(random, 1, messageCount)
		entry := pieces.Entry{Leaf: piecestest.ComputeLeaf(snapshot)}
		entry.Encoded, _ = pieces.AppendSnapshot(nil, snapshot)

		checkpoint, err := pieces.DecodeCheckpoint(&entry)

		require.NoError(t, err)
		require.Equal(t, snapshot.ComputeCheckpoint(), checkpoint)
		_, err = pieces.DecodeCheckpoint(&pieces.Entry{Leaf: entry.Leaf, Encoded: pieces.AppendLeaf(nil, &entry.Leaf)})
		require.ErrorIs(t, err, pieces.ErrInvalid)
		entry.Hash[0] ^= 1
		_, err = pieces.DecodeCheckpoint(&entry)
		require.ErrorIs(t, err, pieces.ErrInvalid)
	}
}

type failingSink struct{ pieces.Sink }

var errSink = errors.New("the disk is full")

func (failingSink) AddPiece([]pieces.Entry) error { return errSink }

func TestPieceThatTheSinkRefusesIsNotLoaded(t *testing.T) {
	model := drawModel(4, 20)
	loader := piecestest.NewLoader(model.BuildOutline())
	data := encodePiece(model, manifest.AllChains)
	require.ErrorIs(t, loader.AddPiece(0, data, failingSink{}), errSink)
	_, err := loader.Finish()
	require.Error(t, err)
	require.NoError(t, loader.AddPiece(0, data, nil))
	requireLoaded(t, loader, model)
}

func TestLargestResponseFitsMaxBytes(t *testing.T) {
	chain := manifest.AllChains.Last
	snapshot := piecestest.DrawAccount(rand.New(rand.NewPCG(1, 0)), chain, v4.UnfinishedChunkMessages)
	for index := range snapshot.Unfinished {
		snapshot.Unfinished[index].Data = make([]byte, protocol.MaxEventBytes)
	}
	var subscribers []protocol.ChainID
	for index := range protocol.ChainID(protocol.MaxSubscribers) {
		subscribers = append(subscribers, 1<<63+index)
	}
	snapshot.Extension = &v4.Extension{Subscribers: subscribers, ApprovedSubscribers: subscribers}
	snapshot.ExtensionHash = snapshot.Extension.ComputeHash()
	leaf := piecestest.ComputeLeaf(snapshot)
	entry := pieces.Entry{Leaf: leaf}
	entry.Encoded, entry.Parts = pieces.AppendSnapshot(nil, snapshot)
	require.Less(t, pieces.FullBytes+2*len(entry.Encoded)+manifest.MaxPieceChains*len(pieces.AppendLeaf(nil, &leaf)), pieces.MaxBytes)
	decoded, err := pieces.DecodeEntry(&entry)
	require.NoError(t, err)
	require.Equal(t, snapshot, decoded)
}

// FuzzAddChains checks that no input makes a loader accept a snapshot other than the certified one.
func FuzzAddChains(f *testing.F) {
	model := drawModel(5, 10)
	outline := model.BuildOutline()
	leaves := encodePiece(model, manifest.AllChains, model.ListChains(manifest.AllChains)...)
	f.Add(leaves)
	f.Add(encodePiece(model, manifest.AllChains))
	f.Fuzz(func(t *testing.T, data []byte) {
		loader := piecestest.NewLoader(outline)
		if loader.AddPiece(0, data, nil) != nil {
			require.NoError(t, loader.AddPiece(0, leaves, nil))
			_ = loader.AddChains(data, nil)
		}
		loaded, missing, err := loader.FinishModel()
		require.NoError(t, err)
		require.Equal(t, missing, loaded.ListDifferences(model))
	})
}

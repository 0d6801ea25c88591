package historystore

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage/history"
)

// measureIndex returns the bytes per payment of an index part of the next batches. It follows
// two others, so that it also has the totals of chains without a row.
func (h *coldHistory) measureIndex(t testing.TB, options history.Options) float64 {
	const partCount = 3
	files := vfs.NewMem()
	index, err := history.OpenIndex(history.Config{
		Options: options, Files: files, Directory: "index", Logger: slog.New(slog.DiscardHandler),
		Verifier: protocoltest.NewCommittee(1, 1).NewVerifier(t), Signer: protocoltest.NewSigner("archive"),
	})
	require.NoError(t, err)
	first := h.header.Height + 1
	source := history.Source{
		Readable: protocol.NewBatchRanges(first, 2*first),
		ReadBatch: func(protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			certificate, batch := h.generateCertifiedBatch()
			body, summary := batch.Expand(&protocol.Parameters{PartitionCount: h.partitionCount})
			return &protocol.CertifiedBatch{Certificate: certificate, Body: body, Summary: summary}, nil
		},
	}
	var partEnds []protocol.BatchHeight
	for {
		_, err := index.Advance(t.Context(), source)
		require.NoError(t, err)
		names, err := files.List("index")
		require.NoError(t, err)
		parts := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".part") })
		if len(parts) > len(partEnds) {
			partEnds = append(partEnds, index.ListIndexedRanges()[0].Last)
		}
		if len(parts) == partCount {
			last, err := files.Stat(files.PathJoin("index", slices.Max(parts)))
			require.NoError(t, err)
			return float64(last.Size()) / float64(int(partEnds[partCount-1]-partEnds[partCount-2])*h.paymentsPerBatch)
		}
	}
}

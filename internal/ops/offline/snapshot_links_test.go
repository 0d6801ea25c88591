package offline

import (
	"bufio"
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestSnapshotLinksASavepointOfARetiredCommittee(t *testing.T) {
	node := createGenesisNode(t, 1)
	key, err := netdir.ReadKeyFile(node.Config.KeyFile)
	require.NoError(t, err)
	committee := &protocoltest.Committee{Network: node.Verifier.Network(), Record: *node.Verifier.LatestEpoch(), Members: []protocol.Signer{key.NewSigner()}}
	directory, err := storage.OpenDirectory(node.Files, node.Config.DataDirectory, node.getIdentity(), storage.DefaultOptions(), nil, slog.Default())
	require.NoError(t, err)
	for _, partition := range node.Partitions {
		target, err := openImportTarget(directory, partition)
		require.NoError(t, err)
		header := node.Genesis.Certificate(partition).Header
		for committee.Record.Epoch = 0; committee.Record.Epoch <= 2; committee.Record.Epoch++ {
			header.Height, header.Parent = header.Height+1, header.ComputeHash()
			certificate, body := committee.CertifyEmptyBatch(header)
			header = certificate.Header
			require.NoError(t, target.appendBatch(codec.Encode(certificate), body))
		}
		require.NoError(t, target.flushEntries())
	}
	require.NoError(t, directory.Close())
	committee.Record.Epoch = 2
	node.Verifier, err = protocol.NewVerifier(node.Genesis, protocol.Ed25519, &committee.Record)
	require.NoError(t, err)

	file := exportBytes(t, node)

	node.Files = vfs.NewMem()
	_, err = node.ImportSnapshot(t.Context(), bytes.NewReader(file))
	require.NoError(t, err)
	for expected, alterHeader := range map[string]func(*snapshotHeader){
		"is retired":      func(header *snapshotHeader) { header.links = nil },
		"does not extend": func(header *snapshotHeader) { header.links[0].Header.Timestamp++ },
		"has no quorum":   func(header *snapshotHeader) { header.links[2].Votes = nil },
	} {
		header, err := node.readSnapshotHeader(bufio.NewReader(bytes.NewReader(file)))
		require.NoError(t, err)
		alterHeader(header)
		walker := partitionWalker{verifier: node.Verifier, pivot: &header.pivots[0], links: header.listLinks(&header.pivots[0])}
		require.ErrorContains(t, walker.verifyPivot(), expected)
	}
}

package offline

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

// buildNextBatch returns the batch that follows replay, without applying it.
func buildNextBatch(t *testing.T, replay *partitionReplay, input engine.BuildInput) (protocol.Header, engine.Body) {
	header := protocol.Header{Parent: replay.parent.ComputeHash()}
	input.Selection = &stream.Selection{}
	execution, err := replay.ledger.Build(input, &header)
	require.NoError(t, err)
	return header, execution.Body()
}

// buildFirstBatch executes the first batch of the partition of chain 1, optionally with a transfer that nobody signed.
func buildFirstBatch(t *testing.T, node *Node, hasUnsignedTransfer bool) (protocol.Header, engine.Body) {
	network := node.Verifier.Network()
	replay, err := node.startReplay(t.Context(), &period{partition: &archivedPartition{id: network.PartitionOf(1)}}, storage.NewStore(storage.NewMemoryEngine(nil), nil))
	require.NoError(t, err)
	input := engine.BuildInput{Timestamp: node.Genesis.Timestamp + 1, Epoch: node.Verifier.LatestEpoch()}
	if hasUnsignedTransfer {
		sender, err := replay.ledger.ReadChain(1)
		require.NoError(t, err)
		operation := &protocol.Operation{
			Chain: 1, ID: protocol.NewOperationID(input.Timestamp.Time()), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 2, Amount: 1}},
		}
		input.Operations = []engine.Request{{Operation: operation, Digest: operation.ComputeDigest(network.ID), Key: sender.State().Owner}}
	}
	return buildNextBatch(t, replay, input)
}

func TestVerifyArchiveRefusesBatchWithValidChecksums(t *testing.T) {
	for name, test := range map[string]struct {
		alter               func(*protocol.Header, *protocoltest.Committee)
		hasUnsignedTransfer bool
		expectedMessage     string
	}{
		"unaltered":          {},
		"unsigned operation": {nil, true, "invalid signature"},
		"wrong parent":       {func(h *protocol.Header, _ *protocoltest.Committee) { h.Parent[0] ^= 1 }, false, "does not extend"},
		"wrong manifest":     {func(h *protocol.Header, _ *protocoltest.Committee) { h.ManifestRoot.Hash[0] ^= 1 }, false, "manifest"},
		"wrong voter":        {func(_ *protocol.Header, c *protocoltest.Committee) { c.Members[0] = protocoltest.NewSigner("other") }, false, "certificate"},
	} {
		t.Run(name, func(t *testing.T) {
			node := createGenesisNode(t, 1)
			key, err := netdir.ReadKeyFile(node.Config.KeyFile)
			require.NoError(t, err)
			committee := &protocoltest.Committee{Network: node.Verifier.Network(), Record: *node.Verifier.LatestEpoch(), Members: []protocol.Signer{key.NewSigner()}}
			header, body := buildFirstBatch(t, node, test.hasUnsignedTransfer)
			if test.alter != nil {
				test.alter(&header, committee)
			}
			certificate := committee.CertifyHeader(header, protocol.PhaseCommit)
			directory, err := storage.OpenDirectory(node.Files, node.Config.DataDirectory, node.getIdentity(), storage.DefaultOptions(), nil, slog.Default())
			require.NoError(t, err)
			target, err := openImportTarget(directory, header.Partition)
			require.NoError(t, err)
			require.NoError(t, target.appendBatch(codec.Encode(certificate), body.Encoded()))
			require.NoError(t, target.flushEntries())
			require.NoError(t, directory.Close())

			_, err = node.VerifyArchive(t.Context(), VerifyOptions{ScratchPath: t.TempDir()})
			if test.expectedMessage == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedMessage)
			}
		})
	}
}

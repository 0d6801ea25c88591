package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestReceiptVerifyAppliesTheTrustedEpochOfItsNetwork(t *testing.T) {
	writeFile := func(directory, name string, value any) string {
		path := filepath.Join(directory, name)
		require.NoError(t, config.WriteJSON(path, value, config.PublicFileMode))
		return path
	}
	retired, directory, otherDirectory := protocoltest.NewCommittee(1, 1), t.TempDir(), t.TempDir()
	current, _ := retired.ProposeSuccessor()
	genesisPath := writeFile(directory, netdir.GenesisFile, retired.Genesis)
	writeFile(otherDirectory, netdir.GenesisFile, protocoltest.NewCommittee(1, 2).Genesis)
	writeFile(directory, netdir.TrustedEpochFile, current.Record)
	writeFile(otherDirectory, netdir.TrustedEpochFile, current.Record)

	transfer := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1})
	block := protocol.Block{Chain: 1, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: *transfer, Result: protocol.ResultInsufficientFunds}}}
	proof := retired.CertifyBatch(protocol.Header{Height: 1}, &protocol.Body{Blocks: []protocol.Block{block}}).ProveBlock(0)
	receiptPath := writeFile(t.TempDir(), "receipt.json", apiconv.MessageJSON{Message: &cairnv1.Receipt{
		Version: receipt.VersionBlocks, NetworkId: retired.Network.ID.String(), Sender: 1, Id: transfer.ID.String(), Blocks: [][]byte{codec.Encode(proof)},
	}})
	runVerify := func(variable string, flags ...string) int {
		t.Setenv(networkVariable, variable)
		return Run(t.Context(), append([]string{"receipt", "verify", receiptPath, "--genesis", genesisPath}, flags...), io.Discard, t.Output())
	}
	require.Zero(t, runVerify(""))
	require.Zero(t, runVerify(otherDirectory))
	require.Equal(t, 1, runVerify(directory))
	require.Equal(t, 1, runVerify("", "--network", directory))
	require.Equal(t, 1, runVerify("", "--network", otherDirectory))
	require.Equal(t, 1, runVerify("", "--network", filepath.Join(directory, "absent")))
	require.Equal(t, 1, runVerify("", "--trusted-epoch="))
}

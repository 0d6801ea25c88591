package versions

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestHeaderSelectsTheFormatOfItsBody(t *testing.T) {
	const laterVersion = 1000
	errLater, original := errors.New("decoded by the later implementation"), implementations
	t.Cleanup(func() { implementations = original })
	decodeLater := func(*protocol.Network, protocol.PartitionID, *protocol.Certificate, []byte) (*engine.Batch, error) {
		return nil, errLater
	}
	implementations = []implementation{original[0], {firstVersion: laterVersion, decodeBatch: decodeLater}}
	committee := protocoltest.NewCommittee(4, 1)
	batch := committee.CertifyBatch(protocol.Header{Height: 1}, &protocol.Body{})

	for version, expected := range map[uint32]error{0: nil, protocol.Version3: nil, laterVersion: errLater, laterVersion + 1: errLater} {
		batch.Certificate.Header.ProtocolVersion = version
		_, err := DecodeBatch(committee.Network, 0, batch.Certificate, batch.Summary.Encoded)
		require.ErrorIs(t, err, expected, "version %d", version)
	}
}

func TestLastSavepointOfVersion3IsConvertedOnlyWithEveryChain(t *testing.T) {
	findVersion := func(header protocol.Header, unsaved ...storage.UnsavedChain) uint32 {
		return findStateVersion(&storage.Savepoint{Certificate: &protocol.Certificate{Header: header}, Unsaved: unsaved})
	}
	cancelling := protocol.Header{ProtocolVersion: protocol.Version3, SwitchesEpoch: true, DrainedSince: 1}
	converting := cancelling
	converting.Converts = true

	require.EqualValues(t, protocol.Version1, findVersion(protocol.Header{}))
	require.EqualValues(t, protocol.Version3, findVersion(cancelling))
	require.EqualValues(t, protocol.Version4, findVersion(converting))
	require.EqualValues(t, protocol.Version3, findVersion(converting, storage.UnsavedChain{Chain: 7}))
	require.EqualValues(t, protocol.Version4, findVersion(protocol.Header{ProtocolVersion: protocol.Version4}, storage.UnsavedChain{Chain: 7}))
}

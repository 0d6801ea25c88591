package versions

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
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

func TestStateHasTheVersionOfItsLatestSavepoint(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	committee.Record.ProtocolVersion, committee.Genesis.Committee.ProtocolVersion = protocol.Version2, protocol.Version2
	committee.Network = committee.Genesis.Network()
	next, change := committee.ProposeSuccessor()
	verifier := committee.NewVerifier(t)
	require.NoError(t, verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)))
	genesis := engine.Savepoint{Certificate: committee.Genesis.Certificate(0)}
	switching := engine.Savepoint{Certificate: &protocol.Certificate{Header: protocol.Header{ProtocolVersion: protocol.Version2, SwitchesEpoch: true}}}
	switched := engine.Savepoint{Certificate: &protocol.Certificate{Header: protocol.Header{Epoch: 1}}}

	require.EqualValues(t, protocol.Version, findStateVersion(verifier, nil))
	require.EqualValues(t, protocol.Version2, findStateVersion(verifier, []engine.Savepoint{genesis}))
	require.EqualValues(t, protocol.Version2, findStateVersion(verifier, []engine.Savepoint{genesis, switching}))
	require.EqualValues(t, protocol.Version, findStateVersion(verifier, []engine.Savepoint{switching, switched}))
	require.EqualValues(t, protocol.Version2, findStateVersion(next.NewVerifier(t), []engine.Savepoint{switching}), "before the trust root")
}

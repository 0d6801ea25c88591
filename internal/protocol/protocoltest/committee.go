// Package protocoltest builds signed protocol values for tests. It may import
// protocol and the packages below it.
package protocoltest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// GenesisTime is the timestamp of every genesis that NewCommittee creates.
const GenesisTime protocol.Timestamp = 1_800_000_000_000

// Committee holds the private keys of one epoch, of which two of three
// governance keys must sign. No two epochs share a key.
type Committee struct {
	Genesis    *protocol.Genesis
	Network    *protocol.Network
	Record     protocol.EpochRecord
	Members    []protocol.Signer
	Governance []protocol.Signer
}

// NewSigner derives a signer from name.
func NewSigner(name string) protocol.Signer {
	return protocol.NewSigner(merkle.ComputeHash([]byte(name)))
}

// DeriveKey returns a valid public key that differs for each index.
func DeriveKey(index int) protocol.PublicKey {
	return NewSigner(fmt.Sprint("key-", index)).PublicKey()
}

// NewCommittee returns epoch 0 of a network with default parameters and empty manifests.
func NewCommittee(memberCount, partitionCount int) *Committee {
	committee := generateKeys(0, memberCount)
	committee.Genesis = &protocol.Genesis{
		Name: "test", Currency: "EUR", Scale: 2, Parameters: protocol.DefaultParameters(),
		Timestamp: GenesisTime, LaunchDeadline: GenesisTime,
		Committee: committee.Record, ManifestRoots: make([]merkle.Ref, partitionCount),
	}
	committee.Genesis.PartitionCount = partitionCount
	committee.Network = committee.Genesis.Network()
	return committee
}

func generateKeys(epoch protocol.Epoch, memberCount int) *Committee {
	committee := &Committee{Record: protocol.EpochRecord{
		Epoch: epoch, GovernanceThreshold: 2, ProtocolVersion: protocol.Version3,
		RegistrarKey: NewSigner(fmt.Sprintf("registrar-%d", epoch)).PublicKey(),
	}}
	for index := range memberCount {
		name := fmt.Sprintf("member-%d-%d", epoch, index)
		committee.Members = append(committee.Members, NewSigner(name))
		committee.Record.Members = append(committee.Record.Members, protocol.Member{Name: name, Key: committee.Members[index].PublicKey()})
	}
	for index := range 3 {
		committee.Governance = append(committee.Governance, NewSigner(fmt.Sprintf("governance-%d-%d", epoch, index)))
		committee.Record.GovernanceKeys = append(committee.Record.GovernanceKeys, committee.Governance[index].PublicKey())
	}
	return committee
}

// NewVerifier returns a Verifier whose trust root is c.
func (c *Committee) NewVerifier(t require.TestingT) *protocol.Verifier {
	verifier, err := protocol.NewVerifier(c.Genesis, protocol.Ed25519, &c.Record)
	require.NoError(t, err)
	return verifier
}

// SignVote returns member's vote for the header, round and phase of certificate.
func (c *Committee) SignVote(certificate *protocol.Certificate, member int, excluded ...protocol.ChainID) protocol.Vote {
	header := &certificate.Header
	digest := protocol.ComputeVoteDigest(header.Network, header.Epoch, header.Partition, header.Height,
		certificate.Round, certificate.Phase, header.ComputeHash(), excluded)
	return protocol.Vote{Member: protocol.MemberIndex(member), Excluded: excluded, Signature: c.Members[member].Sign(digest)}
}

// CertifyHeader sets the network and epoch of header and signs it with a bare quorum.
func (c *Committee) CertifyHeader(header protocol.Header, phase protocol.Phase) *protocol.Certificate {
	header.Network, header.Epoch = c.Network.ID, c.Record.Epoch
	certificate := &protocol.Certificate{Header: header, Phase: phase}
	for member := range c.Record.Quorum() {
		certificate.Votes = append(certificate.Votes, c.SignVote(certificate, member))
	}
	return certificate
}

// CertifyBatch makes header commit to body and certifies it.
func (c *Committee) CertifyBatch(header protocol.Header, body *protocol.Body) *protocol.CertifiedBatch {
	summary := body.Summarize(c.Network)
	header.BodyHash, header.BlocksRoot = summary.BodyHash, summary.BlocksRoot
	header.MessagesRoot, header.SwitchesEpoch = summary.MessagesRoot, summary.SwitchesEpoch
	header.SetVersionFields(&c.Record, body, header.Nonce)
	return &protocol.CertifiedBatch{Certificate: c.CertifyHeader(header, protocol.PhaseCommit), Body: body, Summary: summary}
}

// CertifyEmptyBatch is CertifyBatch for an empty body in the format of the committee's protocol version.
func (c *Committee) CertifyEmptyBatch(header protocol.Header) (certificate *protocol.Certificate, encodedBody []byte) {
	batch := c.CertifyBatch(header, &protocol.Body{})
	if !c.Record.HasVersion(protocol.Version4) {
		return batch.Certificate, batch.Summary.Encoded
	}
	var empty v4.Batch
	empty.Encode(nil)
	header.SetVersionFields(&c.Record, batch.Body, header.Nonce)
	header.BodyHash, header.BlocksRoot = empty.BodyHash, empty.BlocksRoot
	return c.CertifyHeader(header, protocol.PhaseCommit), empty.Encoded
}

// ProposeSuccessor returns the next epoch's committee and the authorized change to it.
func (c *Committee) ProposeSuccessor() (*Committee, *protocol.CommitteeChange) {
	next := generateKeys(c.Record.Epoch+1, len(c.Members))
	next.Genesis, next.Network = c.Genesis, c.Network
	next.Record.ProtocolVersion = max(next.Record.ProtocolVersion, c.Record.ProtocolVersion)
	change := &protocol.CommitteeChange{Record: next.Record, GovernanceSignatures: c.ApproveDigest(next.Record.ComputeDigest(c.Network.ID))}
	for partition := range protocol.PartitionID(c.Network.PartitionCount) {
		change.Readiness = append(change.Readiness, *c.CertifyHeader(protocol.Header{Partition: partition, Height: 1}, protocol.PhaseCommit))
	}
	return next, change
}

// ApproveDigest signs digest with a threshold of governance keys.
func (c *Committee) ApproveDigest(digest protocol.Hash) (signatures []protocol.GovernanceSignature) {
	for _, signer := range c.Governance[:c.Record.GovernanceThreshold] {
		signatures = append(signatures, protocol.GovernanceSignature{Key: signer.PublicKey(), Signature: signer.Sign(digest)})
	}
	return signatures
}

// CertifyChange returns the proof of an admin block that executed change with result.
func (c *Committee) CertifyChange(change *protocol.CommitteeChange, result protocol.Result) *protocol.EpochChange {
	operation := protocol.Operation{
		Chain: protocol.AdminChain, ID: protocol.ComposeOperationID(GenesisTime, [16]byte{}),
		Kind: protocol.OperationChangeCommittee, Change: change,
	}
	block := protocol.Block{Chain: protocol.AdminChain, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: operation, Result: result}}}
	header := protocol.Header{Partition: c.Network.PartitionOf(protocol.AdminChain), Height: 2}
	return c.CertifyBatch(header, &protocol.Body{Blocks: []protocol.Block{block}}).ProveBlock(0)
}

// FuzzDecoder checks that every input that decodes as a T is its canonical encoding.
func FuzzDecoder[T any, P interface {
	codec.DecoderPointer[T]
	codec.Encoder
}](f *testing.F, seeds ...P) {
	f.Helper()
	for _, seed := range seeds {
		_, err := codec.Decode[T, P](codec.Encode(seed))
		require.NoError(f, err)
		f.Add(codec.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := codec.Decode[T, P](data); err == nil {
			require.Equal(t, data, codec.Encode(P(value)))
		}
	})
}

package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

const launchWindow = time.Hour

var genesisTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// fakeSigner and fakeScheme replace Ed25519 with a signature that is the key
// followed by the digest.
type (
	fakeSigner protocol.PublicKey
	fakeScheme struct{}
)

var governanceSigner = fakeSigner(protocoltest.DeriveKey(0))

func (s fakeSigner) PublicKey() protocol.PublicKey { return protocol.PublicKey(s) }

func (s fakeSigner) Sign(digest protocol.Hash) (signature protocol.Signature) {
	copy(signature[copy(signature[:], s[:]):], digest[:])
	return signature
}

func (fakeScheme) Verify(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	return fakeSigner(key).Sign(digest) == signature
}

func (s fakeScheme) VerifyBatch(checks []protocol.SignatureCheck) (bool, []bool) {
	valid := make([]bool, len(checks))
	for index, check := range checks {
		valid[index] = s.Verify(check.Key, check.Digest, check.Signature)
	}
	return !slices.Contains(valid, false), valid
}

// fixture holds the keys, the genesis and the epochs of a one-partition network.
type fixture struct {
	signers []protocol.Signer
	genesis *protocol.Genesis
	records []protocol.EpochRecord
}

func newFixture(memberCount, observerCount int) *fixture {
	f := &fixture{}
	members := make([]protocol.Member, memberCount+observerCount)
	for index := range members {
		signer := fakeSigner(protocoltest.DeriveKey(index + 1))
		f.signers = append(f.signers, signer)
		members[index] = protocol.Member{Name: fmt.Sprint("validator-", index), Key: signer.PublicKey()}
	}
	for epoch := range observerCount + 1 {
		f.records = append(f.records, protocol.EpochRecord{
			Epoch: protocol.Epoch(epoch), Members: members[epoch : epoch+memberCount],
			GovernanceKeys: []protocol.PublicKey{governanceSigner.PublicKey()}, GovernanceThreshold: 1,
			RegistrarKey: governanceSigner.PublicKey(), ProtocolVersion: protocol.Version3,
		})
	}
	f.genesis = &protocol.Genesis{
		Parameters: protocol.DefaultParameters(), Committee: f.records[0], ManifestRoots: make([]merkle.Ref, 1),
		Timestamp: protocol.NewTimestamp(genesisTime), LaunchDeadline: protocol.NewTimestamp(genesisTime.Add(launchWindow)),
	}
	f.genesis.PartitionCount = 1
	return f
}

// setVersion gives header the format of the protocol version that every epoch has.
func (f *fixture) setVersion(header *protocol.Header) {
	header.SetVersionFields(&f.records[0], &protocol.Body{}, protocol.Salt{})
}

// changeEpochs applies change to every epoch. No node may have started.
func (f *fixture) changeEpochs(change func(*protocol.EpochRecord)) {
	for epoch := range f.records {
		change(&f.records[epoch])
	}
	f.genesis.Committee = f.records[0]
}

func (f *fixture) newVerifier(trustRoot *protocol.EpochRecord, latest protocol.Epoch) *protocol.Verifier {
	verifier, err := protocol.NewVerifier(f.genesis, fakeScheme{}, trustRoot)
	if err != nil {
		panic(err)
	}
	for epoch := verifier.LatestEpoch().Epoch; epoch < latest; epoch++ {
		f.addEpoch(verifier, epoch+1)
	}
	return verifier
}

func (f *fixture) addEpoch(verifier *protocol.Verifier, epoch protocol.Epoch) {
	networkID, record := verifier.Network().ID, f.records[epoch]
	block := &protocol.Block{Chain: protocol.AdminChain, Height: 1, Operations: []protocol.ExecutedOperation{{
		Result: protocol.ResultApplied,
		Operation: protocol.Operation{
			Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, ID: protocol.ComposeOperationID(f.genesis.Timestamp, [16]byte{}),
			Change: &protocol.CommitteeChange{Record: record, GovernanceSignatures: signAsGovernance(record.ComputeDigest(networkID))},
		},
	}}}
	leaves := []protocol.Hash{block.ComputeHash()}
	header := protocol.Header{Network: networkID, Epoch: epoch - 1, Height: 1, BlocksRoot: merkle.ComputeListRoot(leaves)}
	change := &protocol.EpochChange{
		Certificate: f.signCertificate(header, protocol.PhaseCommit), Block: block, Path: merkle.ProveRange(leaves, 0, 1),
	}
	if err := verifier.AddEpochChange(change); err != nil {
		panic(err)
	}
}

// signCertificate returns a certificate of round 0 that every member of the header's epoch signed.
func (f *fixture) signCertificate(header protocol.Header, phase protocol.Phase) *protocol.Certificate {
	certificate := &protocol.Certificate{Header: header, Phase: phase}
	digest := protocol.ComputeVoteDigest(header.Network, header.Epoch, header.Partition, header.Height, 0, phase, header.ComputeHash(), nil)
	for index, member := range f.records[header.Epoch].Members {
		vote := protocol.Vote{Member: protocol.MemberIndex(index), Signature: fakeSigner(member.Key).Sign(digest)}
		certificate.Votes = append(certificate.Votes, vote)
	}
	return certificate
}

func (f *fixture) signLostDiskStatement(member protocol.PublicKey, now time.Time) *protocol.LostDiskStatement {
	start := protocol.NewTimestamp(now)
	statement := &protocol.LostDiskStatement{Member: member, NotBefore: start, NotAfter: start.Add(time.Hour)}
	statement.Signatures = signAsGovernance(statement.ComputeDigest(f.genesis.Network().ID))
	return statement
}

func signAsGovernance(digest protocol.Hash) []protocol.GovernanceSignature {
	return []protocol.GovernanceSignature{{Key: governanceSigner.PublicKey(), Signature: governanceSigner.Sign(digest)}}
}

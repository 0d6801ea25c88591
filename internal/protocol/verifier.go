package protocol

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// verifiedCacheEntries covers several seconds of the certificates of all partitions.
const verifiedCacheEntries = 1 << 14

var (
	// ErrUnknownEpoch reports an epoch that the Verifier has no record of.
	ErrUnknownEpoch = errors.New("unknown epoch")
	// ErrInvalidCertificate reports a certificate without a quorum of valid votes.
	ErrInvalidCertificate = errors.New("invalid certificate")
)

// Verifier checks certificates against the committees that follow from a trust
// root. It accepts every known epoch: callers that act on a certificate decide
// whether its epoch is recent enough. It is safe for concurrent use.
type Verifier struct {
	genesis *Genesis
	network *Network
	scheme  Scheme
	// verified holds the hashes of verified certificates and of certified headers.
	verified recentHashes

	mutex sync.RWMutex
	// records holds consecutive epochs from the trust root; changes[i] proves records[i+1].
	records []*EpochRecord
	changes []*EpochChange
	// outgoingRecord and outgoingChange are nil until AcceptOutgoingEpoch.
	outgoingRecord *EpochRecord
	outgoingChange *EpochChange
	// earlierChanges holds consecutive changes that end at the trust root. They are only passed on.
	earlierChanges []*EpochChange
	// resumeStatements is replaced under mutex, and read without it.
	resumeStatements atomic.Pointer[[]*ResumeStatement]
}

// NewVerifier returns a Verifier whose trust root is trusted, or the genesis
// committee if trusted is nil. Epochs before the trust root are unknown.
func NewVerifier(genesis *Genesis, scheme Scheme, trusted *EpochRecord) (*Verifier, error) {
	if trusted == nil {
		trusted = &genesis.Committee
	}
	if err := trusted.Validate(); err != nil {
		return nil, fmt.Errorf("trust root: %w", err)
	}
	cacheMemberKeys(scheme, trusted)
	return &Verifier{
		genesis: genesis, network: genesis.Network(), scheme: scheme, records: []*EpochRecord{trusted},
	}, nil
}

// Network returns the network whose certificates v accepts.
func (v *Verifier) Network() *Network { return v.network }

// Scheme returns the signature scheme.
func (v *Verifier) Scheme() Scheme { return v.scheme }

// VerifyCertificate checks a commit certificate, or the genesis certificate.
func (v *Verifier) VerifyCertificate(certificate *Certificate) error {
	if err := v.CheckBatchRetained(&certificate.Header); err != nil {
		return err
	}
	if v.verified.containsHash(computeCertificateHash(certificate)) {
		return nil
	}
	if err := v.verifyVotes(certificate, PhaseCommit); err != nil {
		return err
	}
	v.MarkVerified(certificate)
	return nil
}

// VerifyOldCertificate is VerifyCertificate, except that it does not cache the
// result, so that reading history cannot evict the certificates of recent batches.
func (v *Verifier) VerifyOldCertificate(certificate *Certificate) error {
	return v.VerifyOldCertificates([]*Certificate{certificate})
}

// VerifyOldCertificates is VerifyOldCertificate for each of certificates, and returns the error of
// one that fails. It verifies their votes together, which takes less than half of the time.
func (v *Verifier) VerifyOldCertificates(certificates []*Certificate) error {
	var group voteGroup
	for _, certificate := range certificates {
		if err := v.CheckBatchRetained(&certificate.Header); err != nil {
			return err
		}
		if v.verified.containsHash(computeCertificateHash(certificate)) {
			continue
		}
		if err := v.addVotes(&group, certificate, PhaseCommit, certificate.Header.ComputeHash()); err != nil {
			return err
		}
	}
	return group.verifyChecks()
}

// VerifyLock checks a prepare certificate.
func (v *Verifier) VerifyLock(lock *Certificate) error {
	if err := v.CheckBatchRetained(&lock.Header); err != nil {
		return err
	}
	return v.verifyVotes(lock, PhasePrepare)
}

// MarkVerified records a commit certificate whose votes the caller has verified.
// It ignores a lock, which certifies nothing.
func (v *Verifier) MarkVerified(certificate *Certificate) {
	if certificate.Phase != PhaseCommit {
		return
	}
	v.verified.addHash(computeCertificateHash(certificate))
	v.MarkCertified(certificate.Header.ComputeHash())
}

// MarkCertified records that a header is certified, on the caller's authority.
func (v *Verifier) MarkCertified(headerHash Hash) { v.verified.addHash(headerHash) }

// IsCertified reports whether a header was recently found to be certified.
func (v *Verifier) IsCertified(headerHash Hash) bool { return v.verified.containsHash(headerHash) }

func computeCertificateHash(certificate *Certificate) Hash {
	return computeHash(domainCertificate, certificate.AppendTo(nil))
}

func (v *Verifier) verifyVotes(certificate *Certificate, phase Phase) error {
	return v.verifyVotesForHash(certificate, phase, certificate.Header.ComputeHash())
}

// verifyVotesForHash needs only the network and the position from the header of a commit certificate.
func (v *Verifier) verifyVotesForHash(certificate *Certificate, phase Phase, headerHash Hash) error {
	var group voteGroup
	if err := v.addVotes(&group, certificate, phase, headerHash); err != nil {
		return err
	}
	return group.verifyChecks()
}

// addVotes checks all of certificate but its signatures, which it adds to group.
func (v *Verifier) addVotes(group *voteGroup, certificate *Certificate, phase Phase, headerHash Hash) error {
	header := &certificate.Header
	newError := func(cause string) error { return newCertificateError(header, cause) }
	switch {
	case header.Network != v.network.ID || int(header.Partition) >= v.network.PartitionCount:
		return newError("belongs to another network")
	case certificate.Phase != phase:
		return newError("has no " + phase.String() + " votes")
	case header.Height == 0 && phase == PhaseCommit && certificate.Round == 0 && len(certificate.Votes) == 0 &&
		*header == v.genesis.Certificate(header.Partition).Header:
		return nil
	case header.Height == 0:
		return newError("differs from genesis")
	}
	record, known := v.FindEpoch(header.Epoch)
	if !known {
		return fmt.Errorf("%w %d in batch %d of partition %d", ErrUnknownEpoch, header.Epoch, header.Height, header.Partition)
	}
	if !certificate.HasEnoughVotes(record) {
		return newError("has no quorum")
	}
	if err := group.startCertificate(record.SelectScheme(v.scheme), certificate); err != nil {
		return err
	}
	computeDigest := func(excluded []ChainID) Hash {
		return ComputeVoteDigest(header.Network, header.Epoch, header.Partition, header.Height, certificate.Round, phase, headerHash, excluded)
	}
	usualDigest := computeDigest(nil)
	for index, vote := range certificate.Votes {
		if int(vote.Member) >= len(record.Members) || index > 0 && vote.Member <= certificate.Votes[index-1].Member {
			return newError("has an unknown or repeated voter")
		}
		check := SignatureCheck{Key: record.Members[vote.Member].Key, Digest: usualDigest, Signature: vote.Signature}
		if len(vote.Excluded) > 0 {
			check.Digest = computeDigest(vote.Excluded)
		}
		if hints := certificate.VoteHints; len(hints) == HintBytes*len(certificate.Votes) {
			check.Hints = hints[HintBytes*index:][:HintBytes]
		}
		group.checks = append(group.checks, check)
	}
	return nil
}

// VerifyBlockProof checks that proof.Block is certified.
func (v *Verifier) VerifyBlockProof(proof *BlockProof) error {
	if err := proof.Path.Verify(proof.Certificate.Header.BlocksRoot, []Hash{proof.Block.ComputeHash()}); err != nil {
		return fmt.Errorf("block %d of chain %d: %w", proof.Block.Height, proof.Block.Chain, err)
	}
	return v.VerifyCertificate(proof.Certificate)
}

// FindEpoch returns the record of epoch, which the caller must not modify.
func (v *Verifier) FindEpoch(epoch Epoch) (*EpochRecord, bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	first := v.records[0].Epoch
	if v.outgoingRecord != nil && epoch == v.outgoingRecord.Epoch {
		return v.outgoingRecord, true
	}
	if epoch < first || uint64(epoch-first) >= uint64(len(v.records)) {
		return nil, false
	}
	return v.records[epoch-first], true
}

// IsBeforeTrustRoot reports whether epoch precedes the trust root, so that no committee change gives v its record.
func (v *Verifier) IsBeforeTrustRoot(epoch Epoch) bool { return epoch < v.GetTrustRoot().Epoch }

// GetTrustRoot returns the record that v started from, which the caller must not modify.
func (v *Verifier) GetTrustRoot() *EpochRecord {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.records[0]
}

// LatestEpoch returns the newest known record, which the caller must not modify.
func (v *Verifier) LatestEpoch() *EpochRecord {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.records[len(v.records)-1]
}

// ListEpochChanges returns, in order, the known changes that start an epoch above after.
func (v *Verifier) ListEpochChanges(after Epoch) []*EpochChange {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	skipped := max(after, v.records[0].Epoch) - v.records[0].Epoch
	return v.changes[min(uint64(skipped), uint64(len(v.changes))):len(v.changes):len(v.changes)]
}

// AddEpochChange verifies change and, if it starts the next epoch, adds a copy.
func (v *Verifier) AddEpochChange(change *EpochChange) error {
	// The copy releases the batch buffer that change may alias.
	change, err := codec.Decode[EpochChange](codec.Encode(change))
	if err != nil {
		return fmt.Errorf("epoch change: %w", err)
	}
	applied := change.Block.FindCommitteeChange()
	if applied == nil || applied.Record.Epoch != change.Certificate.Header.Epoch+1 {
		return fmt.Errorf("%w: block %d of chain %d does not start epoch %d", ErrInvalidCertificate,
			change.Block.Height, change.Block.Chain, change.Certificate.Header.Epoch+1)
	}
	if err := v.VerifyBlockProof(change); err != nil {
		return err
	}
	if err := v.verifyAuthorization(applied); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	index := int(applied.Record.Epoch - v.records[0].Epoch)
	if index == len(v.records) {
		cacheMemberKeys(v.scheme, &applied.Record)
		v.records, v.changes = append(v.records, &applied.Record), append(v.changes, change)
	} else if v.records[index].ComputeDigest(v.network.ID) != applied.Record.ComputeDigest(v.network.ID) {
		return fmt.Errorf("%w: another record is already certified for epoch %d", ErrInvalidCertificate, applied.Record.Epoch)
	}
	return nil
}

func (v *Verifier) verifyAuthorization(change *CommitteeChange) error {
	previous, known := v.FindEpoch(change.Record.Epoch - 1)
	if !known {
		return fmt.Errorf("%w before proposed epoch %d", ErrUnknownEpoch, change.Record.Epoch)
	}
	if len(change.GovernanceSignatures) == 0 && previous.isDerivedSuccessor(&change.Record) {
		return nil
	}
	// The signatures come first, because validating the record's keys can cost a hundred times as much.
	if err := previous.VerifyGovernanceSignatures(v.scheme, change.Record.ComputeDigest(v.network.ID), change.GovernanceSignatures); err != nil {
		return err
	}
	return previous.CheckSuccessor(&change.Record)
}

// VerifyCommitteeChange checks what authorizes a ChangeCommittee operation: the
// governance signatures, that every partition has reached the previous epoch, and that a drain may end.
func (v *Verifier) VerifyCommitteeChange(change *CommitteeChange) error {
	if err := v.verifyAuthorization(change); err != nil {
		return err
	}
	if len(change.Readiness) != v.network.PartitionCount {
		return fmt.Errorf("committee change has %d readiness certificates, expected %d", len(change.Readiness), v.network.PartitionCount)
	}
	for partition := range change.Readiness {
		certificate := &change.Readiness[partition]
		if int(certificate.Header.Partition) != partition || certificate.Header.Epoch != change.Record.Epoch-1 {
			return fmt.Errorf("partition %d has not certified a batch in epoch %d", partition, change.Record.Epoch-1)
		}
		if err := v.VerifyCertificate(certificate); err != nil {
			return err
		}
	}
	previous, _ := v.FindEpoch(change.Record.Epoch - 1)
	return previous.checkDrainEnd(&v.network.Parameters, change)
}

// VerifyLostDiskStatement checks statement against the latest governance keys at time now.
func (v *Verifier) VerifyLostDiskStatement(statement *LostDiskStatement, now Timestamp) error {
	if err := v.checkValidityPeriod(statement.NotBefore, statement.NotAfter, now); err != nil {
		return err
	}
	return v.LatestEpoch().VerifyGovernanceSignatures(v.scheme, statement.ComputeDigest(v.network.ID), statement.Signatures)
}

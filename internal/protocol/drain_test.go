package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

const drainSeconds = 30

func newVersion3Committee() *protocoltest.Committee {
	committee := protocoltest.NewCommittee(4, 2)
	committee.Record.ProtocolVersion = protocol.Version3
	return committee
}

func newDrainingCommittee() *protocoltest.Committee {
	committee := newVersion3Committee()
	committee.Record.Epoch, committee.Record.DrainSeconds = 1, drainSeconds
	return committee
}

// drainedInterval is in milliseconds since the start of the epoch. A start of 0 means that the partition is not drained.
type drainedInterval struct{ start, end protocol.Timestamp }

func certifyReadiness(committee *protocoltest.Committee, intervals ...drainedInterval) (readiness []protocol.Certificate) {
	for partition, interval := range intervals {
		header := protocol.Header{
			Partition: protocol.PartitionID(partition), Height: 9, ProtocolVersion: protocol.Version3,
			EpochStart: protocoltest.GenesisTime, Timestamp: protocoltest.GenesisTime + interval.end,
		}
		if interval.start != 0 {
			header.DrainedSince = protocoltest.GenesisTime + interval.start
		}
		readiness = append(readiness, *committee.CertifyHeader(header, protocol.PhaseCommit))
	}
	return readiness
}

func TestUpgradeNeedsDrainedIntervalsThatOverlap(t *testing.T) {
	committee := newDrainingCommittee()
	upgrade := committee.Record.DeriveUpgrade()
	for name, testCase := range map[string]struct {
		intervals     []drainedInterval
		expectedError string
	}{
		"overlapping":                     {[]drainedInterval{{100, 201}, {200, 300}}, ""},
		"relay drained before its payers": {[]drainedInterval{{100, 150}, {200, 300}}, "do not overlap"},
		"one common instant":              {[]drainedInterval{{100, 200}, {200, 300}}, "do not overlap"},
		"one partition with a message":    {[]drainedInterval{{100, 300}, {0, 300}}, "partition 1 is not drained"},
	} {
		t.Run(name, func(t *testing.T) {
			readiness := certifyReadiness(committee, testCase.intervals...)
			for _, signatures := range [][]protocol.GovernanceSignature{nil, committee.ApproveDigest(upgrade.ComputeDigest(committee.Network.ID))} {
				change := &protocol.CommitteeChange{Record: *upgrade, GovernanceSignatures: signatures, Readiness: readiness}
				err := committee.NewVerifier(t).VerifyCommitteeChange(change)
				if testCase.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, testCase.expectedError)
				}
			}
			derived := committee.Record.EndDrain(&committee.Network.Parameters, readiness, true)
			require.Equal(t, testCase.expectedError == "", derived != nil)
		})
	}
}

func TestCancellationNeedsTheTimeoutOrSignatures(t *testing.T) {
	committee := newDrainingCommittee()
	verifier, timeout := committee.NewVerifier(t), protocol.Timestamp(drainSeconds*1000)
	early := &protocol.CommitteeChange{
		Record:    *committee.Record.DeriveCancellation(),
		Readiness: certifyReadiness(committee, drainedInterval{0, timeout - 1}, drainedInterval{0, timeout - 1}),
	}
	require.ErrorIs(t, verifier.VerifyCommitteeChange(early), protocol.ErrUnauthorized)
	early.GovernanceSignatures = committee.ApproveDigest(early.Record.ComputeDigest(committee.Network.ID))
	require.NoError(t, verifier.VerifyCommitteeChange(early))

	readiness := certifyReadiness(committee, drainedInterval{0, timeout}, drainedInterval{0, timeout})
	due := committee.Record.EndDrain(&committee.Network.Parameters, readiness, true)
	require.Equal(t, early.Record, due.Record)
	require.NoError(t, verifier.VerifyCommitteeChange(due))
	require.NoError(t, verifier.AddEpochChange(committee.CertifyChange(due, protocol.ResultApplied)))
	require.False(t, verifier.LatestEpoch().IsDraining())
}

func TestDrainAuthorizesOnlyItsDerivedSuccessors(t *testing.T) {
	committee := newDrainingCommittee()
	readiness := certifyReadiness(committee, drainedInterval{100, 90_000}, drainedInterval{100, 90_000})
	for name, modify := range map[string]func(*protocol.EpochRecord){
		"registrar": func(record *protocol.EpochRecord) { record.RegistrarKey = protocoltest.DeriveKey(1) },
		"members":   func(record *protocol.EpochRecord) { record.Members = record.Members[:1] },
		"threshold": func(record *protocol.EpochRecord) { record.GovernanceThreshold = 1 },
		"drain":     func(record *protocol.EpochRecord) { *record = committee.Record },
	} {
		change := &protocol.CommitteeChange{Record: *committee.Record.DeriveUpgrade(), Readiness: readiness}
		modify(&change.Record)
		change.Record.Epoch = committee.Record.Epoch + 1
		verifier := committee.NewVerifier(t)
		require.ErrorIs(t, verifier.VerifyCommitteeChange(change), protocol.ErrUnauthorized, name)
		require.ErrorIs(t, verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)), protocol.ErrUnauthorized, name)
	}

	running := newVersion3Committee()
	unsigned := &protocol.CommitteeChange{Record: *running.Record.DeriveCancellation()}
	require.ErrorIs(t, running.NewVerifier(t).VerifyCommitteeChange(unsigned), protocol.ErrUnauthorized)
}

func TestVersion4FollowsOnlyADrainOfVersion3(t *testing.T) {
	running, draining := newVersion3Committee().Record, newDrainingCommittee().Record
	require.NoError(t, running.CheckSuccessor(&draining))
	require.NoError(t, draining.CheckSuccessor(draining.DeriveUpgrade()))
	require.ErrorContains(t, running.CheckSuccessor(draining.DeriveUpgrade()), "only after a drain")

	running.ProtocolVersion = protocol.Version2
	require.ErrorContains(t, running.CheckSuccessor(&draining), "the current version is 2")
	draining.DrainSeconds = 3600
	require.ErrorContains(t, draining.Validate(), "drain timeout is 1h0m0s")
	running.ProtocolVersion = protocol.Version3 + 256
	require.ErrorContains(t, running.Validate(), "protocol version is 259", "it would have the digest of a draining record")
	draining.ProtocolVersion = protocol.Version4
	require.ErrorContains(t, draining.Validate(), "a drain needs protocol version 3")
}

func TestDrainFieldsHaveOneEncoding(t *testing.T) {
	record := newDrainingCommittee().Record
	decodedRecord, err := codec.Decode[protocol.EpochRecord](codec.Encode(&record))
	require.NoError(t, err)
	require.Equal(t, &record, decodedRecord)

	last := protocol.Header{ProtocolVersion: protocol.Version3, SwitchesEpoch: true, IsDraining: true, DrainedSince: 5, Converts: true}
	decodedHeader, err := codec.Decode[protocol.Header](codec.Encode(&last))
	require.NoError(t, err)
	require.Equal(t, &last, decodedHeader)
	require.EqualValues(t, protocol.Version4, last.NextVersion())

	for name, modify := range map[string]func(*protocol.Header){
		"not drained": func(header *protocol.Header) { header.DrainedSince = 0 },
		"no switch":   func(header *protocol.Header) { header.SwitchesEpoch = false },
		"version 1":   func(header *protocol.Header) { header.ProtocolVersion = 0 },
		"version 4":   func(header *protocol.Header) { header.ProtocolVersion = protocol.Version4 },
	} {
		invalid := last
		modify(&invalid)
		_, err := codec.Decode[protocol.Header](codec.Encode(&invalid))
		require.Error(t, err, name)
	}
}

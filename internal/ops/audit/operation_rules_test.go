package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestViolationsOfVersionRules(t *testing.T) {
	addOperations := func(version uint32, count int, operation protocol.Operation) func(*fixture) {
		return func(f *fixture) {
			f.genesis.Committee.ProtocolVersion, operation.ID = version, protocol.ComposeOperationID(1000, [16]byte{})
			block := f.getSenderBlock()
			block.Operations = append(block.Operations, slices.Repeat([]protocol.ExecutedOperation{{Operation: operation, Result: protocol.ResultApplied}}, count)...)
		}
	}
	record := protocol.Operation{Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: make([]byte, 64<<10)}
	runViolationCases(t, newFixture().options, []violationCase{
		{"unsafe key", CheckLedgerRules, "small order", addOperations(2, 1, protocol.Operation{Kind: protocol.OperationChangeOwner, Owner: protocol.PublicKey{1}})},
		{"unpaid bytes", CheckLedgerRules, "unpaid bytes", addOperations(2, 128, record)},
		{"payments root", CheckEqualHashes, "payments root", func(f *fixture) {
			f.genesis.Committee.ProtocolVersion = protocol.Version2
			f.certifyBodies()
			f.batches[0].Certificate.Header.PaymentsRoot[0]++
			for index, batch := range f.batches[1:] {
				batch.Certificate.Header.Parent = f.batches[index].Certificate.Header.ComputeHash()
			}
		}},
		{"early rule", CheckLedgerRules, "in version 1", addOperations(1, 1, protocol.Operation{Kind: protocol.OperationRemoveSubscriber})},
	})
}

func TestSmallUnpaidOperationsHaveAQuotaFromVersion3(t *testing.T) {
	id := protocol.ComposeOperationID(1000, [16]byte{})
	setQuota := protocol.Operation{ID: id, Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{UnpaidBytesPerHour: 1}}
	record := protocol.Operation{ID: id, Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: make([]byte, 1800)}
	require.LessOrEqual(t, record.EncodedSize(), protocol.MaxUnmeteredBytes)
	maxCount := (1 + protocol.DefaultUnpaidBytesPerHour) / (record.EncodedSize() / protocol.SmallOperationDivisor)
	for name, test := range map[string]struct {
		version     uint32
		count       int
		isViolation bool
	}{
		"at the limit":    {protocol.Version3, maxCount, false},
		"above the limit": {protocol.Version3, maxCount + 1, true},
		"version 2":       {protocol.Version2, maxCount + 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.genesis.Committee.ProtocolVersion = test.version
			block := f.getSenderBlock()
			block.Operations = append(block.Operations, protocol.ExecutedOperation{Operation: setQuota, Result: protocol.ResultApplied})
			block.Operations = append(block.Operations, slices.Repeat([]protocol.ExecutedOperation{{Operation: record, Result: protocol.ResultApplied}}, test.count)...)
			report, err := f.runAudit(t)
			require.NoError(t, err)
			require.Equal(t, test.isViolation, slices.ContainsFunc(report.Violations, func(v Violation) bool {
				return v.Check == CheckLedgerRules && strings.Contains(v.Message, "unpaid bytes")
			}))
		})
	}
}

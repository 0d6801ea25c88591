package audit

import (
	"slices"
	"testing"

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

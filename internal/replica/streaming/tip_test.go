package streaming

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// Two cold partitions wait for each other, so a switch that both have prepared must not count as the use of a lost batch.
func TestEpochSwitchExceedsOnlyATipThatLacksItsCommitteeChange(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 2)
	_, proposed := committee.ProposeSuccessor()
	change := committee.CertifyChange(proposed, protocol.ResultApplied)
	admin, height := change.Certificate.Header.Partition, change.Certificate.Header.Height
	batch := v4.Batch{Body: v4.Body{EpochChange: change}}
	batch.Encode(nil)
	service := &Service{node: &node{Config: Config{Partition: 1 - admin, Verifier: committee.NewVerifier(t)}}}
	newTip := func(height protocol.BatchHeight) *recovery.Tip {
		return &recovery.Tip{Height: height, Outgoing: make([]recovery.Outgoing, 2)}
	}

	require.False(t, service.MayExceedTip(batch.Encoded, admin, newTip(height)))
	require.True(t, service.MayExceedTip(batch.Encoded, admin, newTip(height-1)))
	require.True(t, service.MayExceedTip(nil, admin, newTip(height)), "a missing body")
}

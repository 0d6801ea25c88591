package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The digest of a committee change does not cover its approvals.
func TestApprovedCommitteeChangeIsNoCopyOfAnUnapprovedOne(t *testing.T) {
	c := launchCluster(t, nil)
	_, change := c.committee.ProposeSuccessor()
	approved := protocol.Operation{Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee, Change: change}
	unapproved := approved
	unapproved.Change = &protocol.CommitteeChange{Record: change.Record, Readiness: change.Readiness}

	results := c.nodes[0].startOperations(&unapproved, &approved)
	c.waitUntil("both results", func() bool { return len(results) == 2 })
	require.Error(t, results[0].Err)
	require.NoError(t, results[1].Err)
}

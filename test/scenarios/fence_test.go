package scenarios

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// P3 and P5. The audit checks the votes, and the reads of the load generator.
func TestRolledBackValidatorsNeitherSignTwiceNorServeALowerHeight(t *testing.T) {
	spec := newSpec()
	spec.Validators = 7
	s := startScenario(t, spec)
	nodes := s.ListValidatorNodes(5, 6) // f
	s.applyAction(s.BackUp, nodes)
	s.waitForSettlement()

	// The second rollback is to a backup that the peers' logs no longer continue.
	for rollback := range 2 {
		if rollback > 0 {
			s.waitUntilPruned(s.ListValidatorNodes())
		}
		acknowledged := []*cairnv1.GetChainResponse{s.waitForFirstRead(nodes[0]), s.waitForFirstRead(nodes[1])}
		s.applyAction(s.Kill, nodes)
		s.applyAction(s.Isolate, nodes)
		s.applyAction(s.RollBack, nodes)
		for _, node := range nodes {
			s.waitUntil("the old disk is open", func(c *assert.CollectT) { s.getStatus(c, node) })
			s.waitForSettlement()
			_, err := s.readChain(node, relayChain)
			require.Error(t, err, "%s answered from its old disk", node)
		}
		s.applyAction(s.Reconnect, nodes)
		for index, node := range nodes {
			first := s.waitForFirstRead(node)
			require.GreaterOrEqual(t, first.Position.BatchHeight, acknowledged[index].Position.BatchHeight)
			require.GreaterOrEqual(t, first.Chain.Height, acknowledged[index].Chain.Height)
		}
		s.WaitUntilReady(nodes)
	}
	s.requireSettlementWithout(s.ListValidatorNodes(0, 1))
	s.finishWithAudit()
}

func (s *scenario) waitForFirstRead(node localnet.Node) (response *cairnv1.GetChainResponse) {
	s.waitUntil(node.String()+" answers a read", func(c *assert.CollectT) {
		var err error
		response, err = s.readChain(node, relayChain)
		require.NoError(c, err)
	})
	return response
}

func TestSecondLiveProcessWithTheSameKeyIsReported(t *testing.T) {
	s := startScenario(t, newSpec())
	original := s.ListValidatorNodes(3)[0]
	duplicates := s.StartDuplicate(original)

	for _, peer := range s.ListValidatorNodes(0, 1, 2) {
		s.waitUntil(peer.String()+" reports the key", func(c *assert.CollectT) {
			require.Contains(c, strings.Join(s.getStatus(c, peer).Warnings, "\n"), "two live processes use the key of "+original.Name)
		})
	}
	s.waitForSettlement()
	s.applyAction(s.Kill, duplicates)
	s.requireSettlementWithout(s.ListValidatorNodes(0))
	s.finishWithAudit()
}

func TestFourValidatorsStayLiveWithOneDeadAndAnotherRestartedOrWiped(t *testing.T) {
	s := startScenario(t, newSpec())
	dead := s.ListValidatorNodes(0)
	s.applyAction(s.Kill, dead)
	s.waitForSettlement()

	s.restartNodes(s.ListValidatorNodes(1))
	s.WaitUntilReady(s.ListValidatorNodes(1))
	s.waitForSettlement()

	s.applyAction(s.Wipe, s.ListValidatorNodes(2))
	s.WaitUntilReady(s.ListValidatorNodes(2))
	s.waitForSettlement()
	s.finishWithAudit(dead...)
}

package upgrade

import (
	"slices"
	"testing"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestHalfUpgradedNetworkResumesUnattended(t *testing.T) {
	n := launchReleasedNetwork(t, harness.Version3Commit, "--nodes-per-validator", "2", "--partitions", "2")
	// Validator 1 has one node of each build.
	upgraded := slices.Concat(n.ListArchiveNodes(0), n.ListValidatorNodes(0), n.ListValidatorNodes(1)[:1], n.ListValidatorNodes(2))
	released := slices.Concat(n.ListArchiveNodes(1), n.ListValidatorNodes(1)[1:], n.ListValidatorNodes(3))
	startAndPay := func() {
		n.applyAction(n.Start, upgraded)
		n.applyAction(n.released.Start, released)
		n.WaitUntilReady(n.ListNodes())
		n.sendReleasedPayment("10", "credited")
		n.WaitUntilDrained(n.ListNodes())
	}

	n.applyAction(n.Kill, n.ListNodes())
	startAndPay()

	// The only survivor runs the released build first, and then this one.
	for _, wiped := range [][]localnet.Node{n.ListValidatorNodes(0, 1, 2), n.ListValidatorNodes(1, 2, 3)} {
		n.applyAction(n.Kill, wiped)
		n.applyAction(n.EraseData, wiped)
		startAndPay()
	}
	n.RequireCleanAudit(audit.Options{})
}

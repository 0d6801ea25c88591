package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// runMixedDisasters draws the damage of each partition and the lag of the archive, twice in a row. A lagging archive is what
// an unreadable store leaves. The operator signs a statement only if the network demands one, and the audit checks the supply.
func runMixedDisasters(seed uint64) (descriptions []string, resumeCount int, _ error) {
	drawn := drawScenario(seed, protocol.Version4)
	drawn.partitionCount, drawn.hasArchive, drawn.splitsValidators = 2, true, true
	s := newSimulation(seed, drawn, getTrace())
	if err := s.createNetwork(); err != nil {
		return nil, 0, err
	}
	s.waitUntil("launch", s.areNodesReady)
	for range 2 {
		s.isHealed = false
		s.repeatUntilHealed(maxOperationGap, s.submitRandomOperation)
		s.runFor(2 * time.Second)
		var chosen disaster
		for partition := range chosen.damages {
			chosen.damages[partition], chosen.archiveLags[partition] = damage(s.random.IntN(int(rollBackMachines)+1)), s.drawBool(0.5)
		}
		descriptions = append(descriptions, fmt.Sprint(chosen.damages, chosen.archiveLags))
		s.injectDisaster(chosen)
		// Any batch may be lost silently, so the checker keeps only the ancestors of the later ones.
		everything := []protocol.KnownBatch{{Partition: 0}, {Partition: 1}}
		s.checker.discardBatches(&protocol.ResumeStatement{Batches: everything, NotBefore: protocol.NewTimestamp(s.scheduler.Now())}, 0)
		s.hasLostBatches = true
		s.waitForRestarts()
		s.waitUntil("readiness or a demand for a resume statement", func() bool { return s.areNodesReady() || s.needsGovernance() })
		if s.needsGovernance() {
			resumeCount++
			if err := s.resumeAtLatestCut(0); err != nil {
				return descriptions, resumeCount, err
			}
		}
		for _, n := range s.nodes {
			n.isRetired = false
			s.startNode(n)
		}
		if s.requireRecovery(); s.checker.violation != nil {
			break
		}
	}
	return descriptions, resumeCount, s.checker.violation
}

func TestNoMixOfDisastersChangesTheSupplyOfVersion4(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			descriptions, resumeCount, err := runMixedDisasters(seed)
			require.NoError(t, err, "disasters %v", descriptions)
			t.Logf("%d resumes after the disasters %v", resumeCount, descriptions)
		})
	}
}

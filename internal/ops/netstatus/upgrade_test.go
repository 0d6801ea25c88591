package netstatus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestDrainNeedsUpgradedNodesAndDeliveredMessages(t *testing.T) {
	stallDelivery := func(survey *Survey, nodeCount int) {
		for index := range nodeCount {
			getPartition(survey, index).Ledger = &cairnv1.LedgerStatus{OldestUndeliveredMs: 60_000, OldestSender: 7}
		}
	}
	// Node 1 has room for 128 MiB.
	setState := func(survey *Survey, chainCount, paymentsPerSecond uint64) {
		survey.OutcomeRetention, survey.Nodes[1].Status.MaxLiveHeapBytes = 100*time.Second, 128<<20
		for index, report := range survey.Nodes {
			report.Status.StartTimeMs = report.Status.TimeMs - 1000
			getPartition(survey, index).Ledger = &cairnv1.LedgerStatus{ChainCount: chainCount}
			getPartition(survey, index).Traffic = &cairnv1.TrafficStatus{Credits: paymentsPerSecond}
		}
	}
	for name, test := range map[string]struct {
		alter    func(*Survey)
		expected string
	}{
		"healthy":              {func(*Survey) {}, ""},
		"one member is down":   {func(s *Survey) { s.Nodes[0].Status = nil }, ""},
		"two members are down": {func(s *Survey) { s.Nodes[0].Status, s.Nodes[1].Status = nil, nil }, "no quorum"},
		"one released build":   {func(s *Survey) { s.Nodes[2].Status.MaxProtocolVersion = protocol.Version3 }, "lack protocol version 4: node-2"},
		"one report of a wait": {func(s *Survey) { stallDelivery(s, 1) }, ""},
		"state that fits":      {func(s *Survey) { setState(s, 100_000, 5000) }, ""},
		"too many chains":      {func(s *Survey) { setState(s, 1_000_000, 0) }, "node-1 needs 413 MiB, and has room for 128 MiB"},
		"too many outcomes":    {func(s *Survey) { setState(s, 100_000, 10_000) }, "raise memory_limit first"},
		"stalled delivery":     {func(s *Survey) { stallDelivery(s, 2) }, "from chain 7 has waited for 1m0s"},
	} {
		survey := newHealthySurvey(4)
		for _, report := range survey.Nodes {
			report.Status.MaxProtocolVersion = protocol.Version4
		}
		test.alter(survey)
		err := survey.CheckDrain(&protocol.EpochRecord{Epoch: 1, Members: survey.Committee.Members, ProtocolVersion: protocol.Version3, DrainSeconds: 30})
		if test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}

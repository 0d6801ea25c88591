package netstatus

import (
	"fmt"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxUndeliveredAge is the wait of a message from which a drain is unlikely to finish.
const maxUndeliveredAge = 5 * time.Second

// CheckDrain returns an error if the draining epoch of next would stop a node, or would pause payments and then be cancelled.
func (s *Survey) CheckDrain(next *protocol.EpochRecord) error {
	upgraded := next.DeriveUpgrade()
	var outdated []string
	for index := range s.Nodes {
		if report := &s.Nodes[index]; lacksVersion(report, upgraded) {
			outdated = append(outdated, report.Node.Name)
		}
	}
	if len(outdated) > 0 {
		return fmt.Errorf("upgrade these nodes first, whose builds lack protocol version %d: %s", upgraded.ProtocolVersion, strings.Join(outdated, ", "))
	}
	for partition := range s.PartitionCount {
		var oldest time.Duration
		var sender uint64
		stalledCount := 0
		for report, status := range s.iterateReplicas(partition) {
			age := time.Duration(status.Ledger.GetOldestUndeliveredMs()) * time.Millisecond
			if s.IsVoter(report, status) && age >= maxUndeliveredAge {
				oldest, sender, stalledCount = age, status.Ledger.GetOldestSender(), stalledCount+1
			}
		}
		if stalledCount > s.Committee.FaultLimit() {
			return fmt.Errorf(`a drain needs every message delivered, but one from chain %d has waited for %s: see "cairn delivery explain"`,
				sender, oldest.Round(time.Second))
		}
	}
	return s.CheckSuccessor(upgraded)
}

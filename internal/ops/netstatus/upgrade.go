package netstatus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// CheckDrain returns an error if the draining epoch of next would stop a node, or would pause payments and then be cancelled.
func (s *Survey) CheckDrain(next *protocol.EpochRecord) error {
	upgraded := next.DeriveUpgrade()
	var outdated []string
	for index := range s.Nodes {
		if report := &s.Nodes[index]; lacksVersion(report, upgraded) && !slices.Contains(outdated, report.Node.Name) {
			outdated = append(outdated, report.Node.Name)
		}
	}
	if len(outdated) > 0 {
		return fmt.Errorf("upgrade these nodes first, whose builds lack protocol version %d: %s", upgraded.ProtocolVersion, strings.Join(outdated, ", "))
	}
	for _, summary := range s.SummarizePartitions() {
		if age := time.Duration(summary.OldestUndeliveredMs) * time.Millisecond; age >= stallAge {
			return fmt.Errorf(`a drain needs every message delivered, but one from chain %d has waited for %s: see "cairn delivery explain"`,
				summary.OldestSender, age.Round(time.Second))
		}
	}
	return s.CheckSuccessor(upgraded)
}

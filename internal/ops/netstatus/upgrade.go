package netstatus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The live heap of a node under protocol version 4: its buffers, each chain with records, and each retained outcome with its index entry.
const baseHeapBytes, chainHeapBytes, outcomeHeapBytes = 32 << 20, 400, 80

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
	if err := s.checkMemoryLimits(); err != nil {
		return err
	}
	return s.CheckSuccessor(upgraded)
}

// checkMemoryLimits returns an error if a node has no room for the state of version 4, which unlike a cache cannot shrink.
func (s *Survey) checkMemoryLimits() error {
	outcomesPerPartition := uint64(s.measurePaymentRate() * s.OutcomeRetention.Seconds() / float64(s.PartitionCount))
	var objections []string
	for _, report := range s.Nodes {
		neededBytes, availableBytes := uint64(baseHeapBytes), report.Status.GetMaxLiveHeapBytes()
		for _, status := range report.Status.GetPartitions() {
			neededBytes += chainHeapBytes*status.Ledger.GetChainCount() + outcomeHeapBytes*outcomesPerPartition
		}
		if availableBytes > 0 && neededBytes > availableBytes {
			objections = append(objections, fmt.Sprintf("%s needs %s, and has room for %s",
				report.Node.Name, humanize.IBytes(neededBytes), humanize.IBytes(availableBytes)))
		}
	}
	if len(objections) == 0 {
		return nil
	}
	return fmt.Errorf("raise memory_limit first, because protocol version %d keeps every chain and outcome in memory: %s",
		protocol.Version4, strings.Join(objections, "; "))
}

// measurePaymentRate returns the network's payments per second. Each partition has the median of its nodes' means since their starts.
func (s *Survey) measurePaymentRate() (total float64) {
	for partition := range s.PartitionCount {
		var rates []float64
		for report, status := range s.iterateReplicas(partition) {
			uptime := time.Duration(report.Status.TimeMs-report.Status.StartTimeMs) * time.Millisecond
			rates = append(rates, float64(status.Traffic.GetCredits())/max(uptime, time.Second).Seconds())
		}
		if slices.Sort(rates); len(rates) > 0 {
			total += rates[len(rates)/2]
		}
	}
	return total
}

// Package fault describes the faults that tests inject into a node, and decides
// when each one occurs. Storage, the transport and its wrapper in node/host
// consult it. The package imports only protocol.
package fault

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Settings lists the faults that are active on one node. The zero value
// injects nothing.
type Settings struct {
	// DiskFull makes every file system write fail with ENOSPC.
	DiskFull bool `json:"disk_full,omitempty"`
	// FailWrites fails writes at the store and log interfaces. With a chain, it
	// fails only the saves of that chain.
	FailWrites Rule `json:"fail_writes,omitzero"`
	// AppliedFraction is the fraction of the FailWrites failures in which the
	// write takes effect although it reports an error.
	AppliedFraction float64 `json:"applied_fraction,omitempty"`
	// FileSystem holds the faults below the store and the log.
	FileSystem FileSystemSettings `json:"file_system,omitzero"`
	// HoldDelivery drops cross-chain deliveries, within a partition too.
	HoldDelivery bool `json:"hold_delivery,omitempty"`
	// CorruptSnapshots alters the snapshot data that the node serves.
	CorruptSnapshots Rule `json:"corrupt_snapshots,omitzero"`
	// AdmitForgeries makes admission accept every signature, so that the node proposes forged operations.
	// Its check of other leaders' proposals is unchanged for the operations that it has not admitted.
	AdmitForgeries bool `json:"admit_forgeries,omitempty"`
	// WallClockOffset is added to each reading of the wall clock.
	WallClockOffset time.Duration `json:"wall_clock_offset_ns,omitempty"`
	// CutPeers lists the peers with which the node exchanges no messages.
	CutPeers []protocol.PublicKey `json:"cut_peers,omitempty"`
}

// Rule selects events at random, optionally only those of one chain.
type Rule struct {
	// Probability is in the range [0, 1]. Zero disables the rule.
	Probability float64 `json:"probability,omitempty"`
	// Chain, if set, limits the rule to the events of that chain.
	Chain *protocol.ChainID `json:"chain,omitempty"`
}

// MarshalJSON writes Chain as a number, the form that every release reads in a fault file and on its admin listener.
func (r Rule) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Probability float64 `json:"probability,omitempty"`
		Chain       *uint64 `json:"chain,omitempty"`
	}{r.Probability, (*uint64)(r.Chain)})
}

// FileSystemSettings holds the probability of each file system fault per call.
type FileSystemSettings struct {
	// WriteError fails a write with EIO.
	WriteError float64 `json:"write_error,omitempty"`
	// ShortWrite stores a prefix of the data and reports an error.
	ShortWrite float64 `json:"short_write,omitempty"`
	// SyncError fails an fsync with EIO.
	SyncError float64 `json:"sync_error,omitempty"`
	// CorruptRead alters the bytes that a read returns.
	CorruptRead float64 `json:"corrupt_read,omitempty"`
	// Latency delays every write and fsync.
	Latency time.Duration `json:"latency_ns,omitempty"`
}

// Validate reports the first setting that is out of range.
func (s *Settings) Validate() error {
	for _, field := range []struct {
		name  string
		value float64
	}{
		{"fail_writes.probability", s.FailWrites.Probability},
		{"applied_fraction", s.AppliedFraction},
		{"corrupt_snapshots.probability", s.CorruptSnapshots.Probability},
		{"file_system.write_error", s.FileSystem.WriteError},
		{"file_system.short_write", s.FileSystem.ShortWrite},
		{"file_system.sync_error", s.FileSystem.SyncError},
		{"file_system.corrupt_read", s.FileSystem.CorruptRead},
	} {
		if inRange := field.value >= 0 && field.value <= 1; !inRange {
			return fmt.Errorf("%s is %v, expected a value from 0 to 1", field.name, field.value)
		}
	}
	if s.FileSystem.Latency < 0 {
		return fmt.Errorf("file_system.latency_ns is %d, expected at least 0", s.FileSystem.Latency)
	}
	return nil
}

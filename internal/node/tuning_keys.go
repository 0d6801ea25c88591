package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// BatchIntervalKey is the key of replica.Options.BatchInterval in the [tuning] section.
const BatchIntervalKey = "replica.batch_interval"

// ListKeys returns the keys of the [tuning] section, each bound to its field of t. A field belongs
// here only if an operator has a reason to set it, which docs/reference/configuration.md gives.
func (t *Tuning) ListKeys() []config.TuningKey {
	options := &t.Replica
	return []config.TuningKey{
		{Name: BatchIntervalKey, Field: &options.BatchInterval, AllowsZero: true},
		{Name: "replica.max_channel_backlog", Field: &options.MaxChannelBacklog},
		{Name: "replica.log_scrub_interval", Field: &options.LogScrubInterval},
		{Name: "replica.log_scrub_bytes_per_second", Field: &options.LogScrubBytesPerSecond},
		{Name: "replica.consensus.round_timeout", Field: &options.Consensus.RoundTimeout},
		{Name: "replica.consensus.margin_wait", Field: &options.Consensus.MarginWait, AllowsZero: true},
		{Name: "replica.proposals.split_min_operations", Field: &options.Proposals.SplitMinOperations, AllowsZero: true},
		{Name: "replica.proposals.broadcast_round_trip_per_member", Field: &options.Proposals.BroadcastRoundTripPerMember, AllowsZero: true},
		{Name: "replica.ledger.cache_bytes", Field: &options.Ledger.CacheBytes, AllowsZero: true},
		{Name: "replica.state_sync.serve_bytes_per_second", Field: &options.StateSync.ServeBytesPerSecond, AllowsZero: true},
		{Name: "peer.dial_timeout", Field: &t.Peer.DialTimeout},
		{Name: "peer.ack_timeout", Field: &t.Peer.AckTimeout, AllowsZero: true},
		{Name: "storage.reserve_bytes", Field: &t.Storage.ReserveBytes, AllowsZero: true},
		{Name: "storage.page_cache_bytes", Field: &t.Storage.PageCacheBytes, AllowsZero: true},
		{Name: "runtime.min_free_disk_bytes", Field: &t.Runtime.MinFreeDiskBytes, AllowsZero: true},
		{Name: "runtime.huge_page_bytes", Field: &t.Runtime.HugePageBytes, AllowsZero: true},
		{Name: "runtime.store_scrub_bytes_per_second", Field: &t.Runtime.StoreScrubBytesPerSecond},
	}
}

// removedTuningKeys lists the keys of earlier releases by what replaces them.
var removedTuningKeys = []config.RemovedKeys{
	{Replacement: "set it for all members with `cairn committee propose --leader-term`", Names: []string{"replica.consensus.term"}},
	{Replacement: "set memory_limit instead", Names: []string{"runtime.gc_percent", "runtime.go_memory_bytes", "runtime.max_live_heap_bytes"}},
	{Replacement: "it follows from the number of cores, which the variable GOMAXPROCS limits", Names: []string{
		"runtime.threads", "runtime.compute_slots", "runtime.restore_slots",
	}},
	{Replacement: "set replica.state_sync.serve_bytes_per_second to limit what joiners download", Names: []string{
		"runtime.upload_slots", "replica.state_sync.busy_serve_bytes_per_second",
	}},
	{Replacement: "it is now automatic; for slow hosts, set replica.consensus.round_timeout", Names: []string{
		"replica.censorship_timeout", "replica.consensus.activity_window", "replica.consensus.heartbeat_interval",
		"replica.consensus.max_round_timeout", "replica.consensus.report_interval", "replica.consensus.retransmit_interval",
	}},
	{Replacement: "it is now automatic, so delete the key", Names: []string{
		"runtime.sibling_timeout", "runtime.time_slice", "runtime.download_slots", "storage.segment_bytes",
		"peer.queue_bytes", "peer.handshake_timeout", "peer.max_redial_delay", "peer.idle_timeout", "peer.warm_up_bytes",
		"replica.idle_interval", "replica.maintenance_interval", "replica.fetch_timeout", "replica.fetch_bytes",
		"replica.max_batch_operations", "replica.max_batch_messages", "replica.max_pending_operations", "replica.max_pending_bytes",
		"replica.delivery.retry_interval", "replica.delivery.retention",
		"replica.consensus.max_idle", "replica.consensus.short_fence_grace", "replica.consensus.long_fence_grace",
		"replica.proposals.split_spare_voters", "replica.proposals.relay_min_total_bytes", "replica.proposals.relay_wait",
		"replica.ledger.max_batch_bytes", "replica.ledger.max_batch_checkpoints",
		"replica.ledger.repair_retry_interval", "replica.ledger.repair_step_batches",
		"replica.state_sync.chunk_bytes", "replica.state_sync.chunk_timeout", "replica.state_sync.offer_interval",
		"replica.state_sync.lease_duration", "replica.state_sync.max_lease_age", "replica.state_sync.share_restored_pivots",
	}},
}

// validate reports every key that contradicts a fixed interval.
func (t *Tuning) validate() error {
	timing := &t.Replica.Consensus
	return errors.Join(
		checkShorter(BatchIntervalKey, t.Replica.BatchInterval, "the time that voters wait for a proposal", consensus.MaxIdle),
		checkShorter("the heartbeat interval", timing.HeartbeatInterval, "replica.consensus.round_timeout", timing.RoundTimeout),
		checkShorter("replica.consensus.round_timeout", timing.RoundTimeout, "the limit of its backoff", timing.MaxRoundTimeout),
	)
}

func checkShorter(name string, value time.Duration, limitName string, limit time.Duration) error {
	if value >= limit {
		return fmt.Errorf("%s is %s, expected less than %s (%s)", name, value, limitName, limit)
	}
	return nil
}

package node

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/version"
)

func (n *node) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{n})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// collector converts the status snapshots to metrics at each scrape, so that the
// protocol code needs no metrics library.
type collector struct{ node *node }

// Describe sends nothing, because the set of metrics grows while the node starts.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	n, sink := c.node, metricSink{output: output}
	sink.withLabel("version", version.Get()).add("build_info", "Always 1.", 1)
	sink.addFlag("ready", "Whether /readyz succeeds.", n.GetStatus().Ready)
	sink.addFlag("archive", "Whether the node is an archive.", n.config.Archive)
	sink.add("memory_limit_bytes", "memory_limit, or the container's limit if that is lower.", float64(n.config.MemoryLimit))
	for kind := range warningKindCount {
		sink.withLabel("kind", warningNames[kind]).addFlag("warning", "Whether the node has a problem of this kind.", n.warnings.getWarning(kind) != nil)
	}
	sink.addFlag("storage_failed", "Whether a disk error has stopped the store or a batch log.", n.hasStorageFailure())
	sink.add("store_repairs_total", "Corrupt stores that the running node has set aside to rebuild them.", float64(n.repairCount))
	sink.add("store_scrubs_total", "Complete scrubs of the store that found no damaged file.", float64(n.storeScrub.passCount.Load()))
	sink.add("store_scrubbed_bytes_total", "Data that scrubs of the store have read.", float64(n.storeScrub.byteCount.Load()))
	committee := n.verifier.LatestEpoch()
	sink.add("committee_members", "Size of the latest committee.", float64(len(committee.Members)))
	sink.add("quorum_members", "Votes that a certificate needs.", float64(committee.Quorum()))
	sink.add("margin_members", "Votes that the durability margin needs.", float64(committee.Margin()))
	sink.addFlag("archives_configured", "Whether the nodes file lists an archive.",
		slices.ContainsFunc(n.addresses.listNodes(), func(entry netdir.Node) bool { return entry.Archive }))
	n.collectAccess(sink)
	n.collectTiming(sink)
	set := n.replicas.Load()
	if set == nil {
		return
	}
	if usage, err := set.directory.MeasureUsage(); err == nil {
		sink.add("disk_free_bytes", "Free space in the file system of data_directory.", float64(usage.AvailBytes))
		sink.add("disk_size_bytes", "Size of the file system of data_directory.", float64(usage.TotalBytes))
	}
	sink.add("page_cache_bytes", "Memory that holds pages of cold channels.", float64(set.directory.Store.PageCache.MeasureBytes()))
	collectTransport(sink, set.transport.Status())
	for id, hosted := range set.partitions {
		status, sink := hosted.replica.Status(), sink.withLabel("partition", strconv.Itoa(int(id)))
		sink.add("loop_busy_seconds_total", "Time that the partition spent in its event loop and executing batches.",
			(hosted.loop.BusyTime() + hosted.replica.ExecutionTime()).Seconds())
		collectReplica(sink, status)
		collectRecentTimes(sink, hosted.replica.Timing().GetRecent())
		if status.Applied != nil {
			sink.add("batch_age_seconds", "Age of the latest applied batch.", hosted.replica.MeasureAge(status.Applied).Seconds())
		}
		collectLedger(sink, status)
		collectConsensus(sink, &status.Consensus)
		collectRestore(sink, &status.Restore)
		collectTraffic(sink, &status.Traffic)
		if !n.config.Archive {
			sink.add("unarchived_batches", "Batches that too few archives have stored.", float64(status.LastLogHeight-status.ArchivedHeight))
		}
	}
}

func (n *node) hasStorageFailure() bool {
	return n.warnings.getWarning(warningStorage) != nil || slices.ContainsFunc(n.listPartitions(), func(hosted hostedPartition) bool {
		err := hosted.replica.Status().Err
		return errors.As(err, new(syscall.Errno)) || errors.Is(err, storage.ErrInjected)
	})
}

// hasFullDisk reports whether a lack of space has caused the storage failure.
func (n *node) hasFullDisk() bool {
	return errors.Is(n.warnings.getWarning(warningStorage), syscall.ENOSPC) ||
		slices.ContainsFunc(n.listPartitions(), func(hosted hostedPartition) bool {
			return errors.Is(hosted.replica.Status().Err, syscall.ENOSPC)
		})
}

func collectTransport(sink metricSink, status peer.Status) {
	sink.add("peer_connections", "Open connections with other nodes.", float64(status.Connections))
	sink.add("peer_dial_failures_total", "Failed outbound connections.", float64(status.DialFailures))
	sink.add("peer_handshake_failures_total", "Failed inbound connections.", float64(status.HandshakeFailures))
	for index, lane := range status.Lanes {
		sink := sink.withLabel("lane", peer.Lane(index).String())
		sink.add("peer_sent_messages_total", "Messages sent to other nodes.", float64(lane.SentMessages))
		sink.add("peer_sent_bytes_total", "Payload bytes sent to other nodes.", float64(lane.SentBytes))
		sink.add("peer_received_messages_total", "Messages received from other nodes.", float64(lane.ReceivedMessages))
		sink.add("peer_received_bytes_total", "Payload bytes received from other nodes.", float64(lane.ReceivedBytes))
		sink.add("peer_dropped_messages_total", "Messages with no route, no connection or a full queue.", float64(lane.DroppedMessages))
	}
}

func collectReplica(sink metricSink, status *replica.Status) {
	for _, phase := range []replica.Phase{
		replica.PhaseStarting, replica.PhaseRestoring, replica.PhaseReplaying, replica.PhaseFenced, replica.PhaseReady, replica.PhaseStale, replica.PhaseStopped,
	} {
		sink.withLabel("phase", string(phase)).addFlag("partition_phase", "Whether the partition is in this phase.", status.Phase == phase)
	}
	sink.addFlag("partition_error", "Whether the partition is stopped or needs an operator.", status.Err != nil)
	sink.add("applied_height", "Height of the latest applied batch.", float64(status.AppliedHeight))
	sink.add("log_missing_batches", "Batches that the log must have and cannot read.", float64(status.MissingRanges.CountBatches()))
	sink.add("log_intact_batches", "Batches of the log that count as a copy of history.", float64(status.IntactRanges.CountBatches()))
	sink.add("log_first_height", "Height of the first batch on disk.", float64(status.FirstLogHeight))
	sink.add("pending_operations", "Admitted operations that are not yet certified.", float64(status.PendingOperations))
	sink.add("forged_proposals_total", "Proposals that the node rejected for an invalid signature of an operation.", float64(status.ForgedProposals))
	sink.add("equivocations_total", "Conflicting proposals and votes received.", float64(status.Equivocations))
}

func collectLedger(sink metricSink, status *replica.Status) {
	chains, delivery := &status.Ledger, &status.Delivery
	sink.add("chains", "Chains in the partition.", float64(chains.ChainCount))
	sink.add("loaded_chains", "Chains in memory.", float64(chains.LoadedChains))
	sink.add("chain_cache_bytes", "Estimated memory of the loaded chains.", float64(chains.ResidentBytes))
	unavailableCounts := map[engine.ChainState]int{engine.StateRestoring: 0, engine.StateRefused: 0, engine.StateStopped: 0}
	for _, chain := range status.UnavailableChains {
		unavailableCounts[chain.State]++
	}
	for state, count := range unavailableCounts {
		sink.withLabel("state", state.String()).add("unavailable_chains", "Single chains that the node neither serves nor signs for.", float64(count))
	}
	sink.add("uncovered_chains", "Chains with a change that no checkpoint covers.", float64(chains.UncoveredChains))
	sink.addAge("oldest_uncovered_age_seconds", "Age of the oldest change that no checkpoint covers.", chains.OldestUncovered)
	sink.add("queued_saves", "Checkpoints and savepoints that wait for the store.", float64(chains.QueuedSaves))
	sink.add("savepoint_height", "Height of the latest durable savepoint.", float64(chains.SavepointHeight))
	sink.add("idempotency_keys", "Idempotency keys in use.", float64(chains.IdempotencyKeys))
	sink.add("idempotency_key_budget_ratio", "Share of the partition's budget that the idempotency keys use.", chains.KeyBudgetShare)
	sink.add("outbox_messages", "Undelivered messages of the running chains.", float64(chains.OutboxMessages))
	sink.add("rebuilt_outbox_messages", "Messages that the latest restore rebuilt from checkpoints.", float64(chains.RebuiltOutboxMessages))
	sink.addAge("oldest_undelivered_age_seconds", "Age of the oldest message whose ack is overdue, or that has been parked for over a second.", delivery.OldestUndelivered)
	sink.add("parked_messages", "Messages in the inbox, which no block has consumed yet.", float64(status.Inbox.ParkedMessages))
	sink.add("stream_gap_messages", "Unacknowledged messages that the node lacks after a restore, and must fetch.", float64(delivery.GapMessages))
	sink.add("inbox_deliveries", "Verified deliveries that wait for a batch.", float64(delivery.InboxDeliveries))
	for proof, count := range map[string]uint64{"batch": delivery.BatchRetries, "checkpoint": delivery.CheckpointRetries} {
		sink.withLabel("proof", proof).add("delivery_retries_total", "Deliveries that were sent again.", float64(count))
	}
}

func collectConsensus(sink metricSink, status *consensus.Status) {
	sink.add("epoch", "Epoch of the committee that certifies the next batch.", float64(status.Epoch))
	sink.add("certified_height", "Height of the highest known certificate.", float64(status.CertifiedHeight))
	sink.addFlag("member", "Whether the node's key is in the committee.", status.Member)
	sink.addFlag("voting", "Whether the node has passed its signing fence and votes.", status.Voting)
	sink.add("active_members", "Members that the latest header records as voting.", float64(len(status.ActiveMembers)))
	sink.addFlag("margin_missed", "Whether certificates lack the durability margin.", status.MarginMissed)
	sink.add("split_proposals_total", "Proposals of the node whose voters each checked half of the owner signatures.", float64(status.Counters.SplitProposals))
	sink.add("relayed_proposals_total", "Proposals that the node sent through forwarding voters.", float64(status.Counters.TreeProposals))
	sink.add("relay_fallbacks_total", "Proposals that the node requested from the leader because a forwarding voter or a draft failed.", float64(status.Counters.TreeFallbacks))
	sink.add("drafted_proposals_total", "Proposals that the node sent as a draft and a header.", float64(status.Counters.DraftedProposals))
	sink.add("failed_rebuilds_total", "Proposals that the node requested because their draft gave it another batch.", float64(status.Counters.FailedRebuilds))
	sink.add("margin_misses_total", "Certificates that the node collected without the durability margin.", float64(status.Counters.MarginMisses))
	sink.add("round_timeouts_total", "Rounds in which the node timed out.", float64(status.Counters.Timeouts))
	sink.add("round_changes_total", "Rounds entered through a timeout certificate.", float64(status.Counters.RoundChanges))
	sink.add("invalid_messages_total", "Rejected consensus messages.", float64(status.Counters.InvalidMessages))
}

func collectRestore(sink metricSink, progress *engine.RestoreProgress) {
	sink.add("restore_size_bytes", "Size of the snapshots of the latest restore.", float64(progress.TotalBytes))
	sink.add("restore_reused_bytes", "Data of the latest restore that the store already had.", float64(progress.ReusedBytes))
	sink.add("restore_downloaded_bytes_total", "Verified snapshot data from peers.", float64(progress.DownloadedBytes))
	var invalidCount uint64
	for _, count := range progress.InvalidItems {
		invalidCount += count
	}
	sink.add("restore_invalid_items_total", "Snapshot items from peers that failed verification.", float64(invalidCount))
}

func collectTraffic(sink metricSink, traffic *replica.Traffic) {
	for result, count := range map[string]uint64{"applied": traffic.AppliedOperations, "declined": traffic.DeclinedOperations} {
		sink.withLabel("result", result).add("operations_total", "Certified operations.", float64(count))
	}
	sink.add("credits_total", "Payments that reached their final recipient.", float64(traffic.Credits))
	sink.add("refunds_total", "Payments that returned to their payer.", float64(traffic.Refunds))
	sink.add("checkpoints_total", "Certified checkpoint blocks.", float64(traffic.Checkpoints))
	var bounds []time.Duration
	for _, boundMs := range replica.LatencyBoundsMs {
		bounds = append(bounds, time.Duration(boundMs)*time.Millisecond)
	}
	sink.addHistogram("settlement_seconds", "Time from the timestamp in a payment's operation ID until the node applied its credit.",
		bounds, traffic.LatencyCounts[:], float64(traffic.LatencySumMs)/1000)
}

// metricSink emits metrics that share some labels.
type metricSink struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s metricSink) withLabel(name, value string) metricSink {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, s.labels)
	return metricSink{s.output, labels}
}

// add emits a counter if name ends in _total, and otherwise a gauge.
func (s metricSink) add(name, help string, value float64) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	s.output <- prometheus.MustNewConstMetric(s.describeMetric(name, help), valueType, value)
}

// addHistogram takes one more element in counts than in bounds, for the durations above the last bound.
func (s metricSink) addHistogram(name, help string, bounds []time.Duration, counts []uint64, sumSeconds float64) {
	buckets, cumulativeCount := map[float64]uint64{}, uint64(0)
	for index, bound := range bounds {
		cumulativeCount += counts[index]
		buckets[bound.Seconds()] = cumulativeCount
	}
	s.output <- prometheus.MustNewConstHistogram(s.describeMetric(name, help), cumulativeCount+counts[len(bounds)], sumSeconds, buckets)
}

func (s metricSink) describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("cairn_"+name, help, nil, s.labels)
}

func (s metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.add(name, help, value)
}

// addAge emits the time since timestamp, or 0 if timestamp is 0.
func (s metricSink) addAge(name, help string, timestamp protocol.Timestamp) {
	age := 0.0
	if timestamp != 0 {
		age = max(0, time.Since(timestamp.Time()).Seconds())
	}
	s.add(name, help, age)
}

package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// tuningMinimums holds the keys whose lowest value is not 1 or, for a duration, 1 ms.
// Elsewhere a zero would make a loop spin or a queue admit nothing.
var tuningMinimums = map[string]int64{
	"runtime.huge_page_bytes":                           0,
	"runtime.min_free_disk_bytes":                       0,
	"runtime.time_slice":                                0,
	"storage.reserve_bytes":                             0,
	"storage.page_cache_bytes":                          0,
	"peer.ack_timeout":                                  0,
	"peer.warm_up_bytes":                                0,
	"replica.batch_interval":                            0,
	"replica.max_batch_operations":                      2, // Signatures are checked half a batch at a time.
	"replica.max_pending_operations":                    2, // Clients may fill half of the mempool.
	"replica.consensus.margin_wait":                     0,
	"replica.proposals.split_min_operations":            0,
	"replica.proposals.split_spare_voters":              0,
	"replica.proposals.relay_min_total_bytes":           0,
	"replica.proposals.broadcast_round_trip_per_member": 0,
	"replica.ledger.cache_bytes":                        0,
	"replica.state_sync.chunk_bytes":                    2 << 10, // The smallest size that the simulator covers.
	"replica.state_sync.serve_bytes_per_second":         0,

	"replica.state_sync.busy_serve_bytes_per_second": 0,
}

// removedTuningKeys maps each key of an earlier release to what replaces it.
var removedTuningKeys = map[string]string{
	"replica.consensus.term":     "set it for all members with `cairn committee propose --leader-term`",
	"replica.consensus.max_idle": "every member waits " + consensus.MaxIdle.String(),
}

// validate reports every setting that is below its minimum or contradicts another.
func (t *Tuning) validate() error {
	options, timing := &t.Replica, &t.Replica.Consensus
	err := errors.Join(
		config.CheckTuningMinimums(*t, tuningMinimums),
		checkShorter("replica.batch_interval", options.BatchInterval, "the time that voters wait for a proposal", consensus.MaxIdle),
		checkShorter("replica.idle_interval", options.IdleInterval, "the time that voters wait for a proposal", consensus.MaxIdle),
		checkShorter("replica.consensus.heartbeat_interval", timing.HeartbeatInterval, "replica.consensus.round_timeout", timing.RoundTimeout),
		checkShorter("replica.consensus.round_timeout", timing.RoundTimeout, "replica.consensus.max_round_timeout", timing.MaxRoundTimeout),
		checkShorter("replica.state_sync.offer_interval", options.StateSync.OfferInterval, "replica.state_sync.lease_duration", options.StateSync.LeaseDuration),
	)
	if err != nil {
		return fmt.Errorf("tuning: %w", err)
	}
	return nil
}

func checkShorter(key string, value time.Duration, limitKey string, limit time.Duration) error {
	if value >= limit {
		return fmt.Errorf("%s is %s, expected less than %s (%s)", key, value, limitKey, limit)
	}
	return nil
}

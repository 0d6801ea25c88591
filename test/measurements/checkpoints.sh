#!/usr/bin/env bash
# checkpoints.sh [PAYMENT_RATE] prints the settlement latency of 4 validators with 250,000 chains,
# first without requests and then while a client keeps requesting checkpoints of all chains.
source "$(dirname "$0")/common.sh"
payment_rate=${1:-15000}

# measure_latency LABEL DURATION
measure_latency() {
	cairn load --rate "$payment_rate" --clients 4 --duration "$2" --json | jq -c "{phase: \"$1\", p50_ms, p99_ms, failed}"
}

cairn localnet up --validators 4 --partitions 2 --chains 250000 --memory-limit 6GiB --prune >&2
measure_latency warm-up 20s >&2
measure_latency usual 15s
measure_latency requested 20s &
load_id=$!
while kill -0 $load_id 2>/dev/null; do time_command checkpoint_all_ms chain checkpoint --all; done
wait $load_id

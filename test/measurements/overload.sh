#!/usr/bin/env bash
# Usage: overload.sh CAPACITY [LOCALNET_FLAG...]
# Offers half of CAPACITY payments/s throughout, and twice CAPACITY from second 15 to second 45,
# to 4 validators of one core each. It needs Linux for the peak memory.
source "$(dirname "$0")/common.sh"
capacity=$1

cairn localnet up --validators 4 --chains 25000 --initial-balance 1000000000 --relay-chains 3,17 --prune \
	--cores-per-node 1 --memory-limit 1GiB "${@:2}" >&2
start=$((EPOCHSECONDS + 3))
load=(cairn load --series --json --fail-on-overload --clients "${CLIENT_COUNT:-4}")
"${load[@]}" --rate $((capacity / 2)) --duration 60s --start-at "$(date -Is -d @$start)" \
	--history steady.jsonl >steady.json &
"${load[@]}" --rate $((capacity * 3 / 2)) --duration 30s --start-at "$(date -Is -d @$((start + 15)))" \
	--history excess.jsonl >excess.json
wait $!
peak_memory_mib=$(for file in "$CAIRN_NETWORK"/nodes/*/node.pid; do
	awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(<"$file")/status"
done | sort -n | tail -n 1)
cairn audit --history steady.jsonl --history excess.jsonl >&2
jq -c --slurpfile excess excess.json --argjson peak_memory_mib "$peak_memory_mib" '{
	settled_per_second: ([.seconds[15:45][], $excess[0].seconds[:30][] | .settled] | add / 30 | round),
	overload_p99_ms: ([.seconds[15:45][].p99_ms] | max),
	recovery_seconds: (([.seconds[45:][] | .failed > 0 or .p99_ms > 500] | rindex(true) // -1) + 1),
	$peak_memory_mib,
	failures: [.failures, $excess[0].failures]
}' steady.json

#!/usr/bin/env bash
# Usage: failover.sh VALIDATOR_COUNT RATE [LOCALNET_FLAG...]
# Alternately kills and pauses a leader under RATE payments/s, and prints the slowest payment of each
# fault. The leader stays down, so VALIDATOR_COUNT must tolerate FAULT_COUNT faults (default 6).
source "$(dirname "$0")/common.sh"
validator_count=$1 rate=$2 fault_count=${FAULT_COUNT:-6} warm_up_seconds=8 period_seconds=5
faults=(kill pause)

cairn localnet up --validators "$validator_count" --chains 5000 --initial-balance 1000000000 --relay-chains 3,17 --prune "${@:3}" >&2
start=$((EPOCHSECONDS + 3))
cairn load --rate "$rate" --duration $((warm_up_seconds + period_seconds * fault_count))s --start-at "$(date -Is -d @$start)" \
	--clients "$validator_count" --read-interval 1s --history history.jsonl --series --json >load.json &
for ((index = 0; index < fault_count; index++)); do
	second=$((warm_up_seconds + period_seconds * index)) fault=${faults[index % 2]}
	while ((EPOCHSECONDS < start + second)); do sleep 0.05; done
	leader=$(cairn status --json | jq -r '.partitions[0].leader')
	cairn localnet fault "$fault" --validators "${leader#validator-}" >&2
	echo "{\"fault\": \"$fault\", \"second\": $((EPOCHSECONDS - start))}" >>faults.json
	if [[ $fault == pause ]]; then
		sleep 2
		cairn localnet fault kill --validators "${leader#validator-}" >&2 # "cairn status" would wait for a paused node.
	fi
done
wait $!
cairn audit --history history.jsonl >&2
jq -c --slurpfile faults faults.json --argjson warm_up $warm_up_seconds '
	def list_slowest($kind): [($faults[] | select(.fault == $kind).second) as $second | [.seconds[$second - 1:$second + 3][].max_ms] | max | round];
	{
		normal_p50_ms: ([.seconds[3:$warm_up - 1][].p50_ms] | max | round),
		normal_max_ms: ([.seconds[3:$warm_up - 1][].max_ms] | max | round),
		killed_ms: list_slowest("kill"),
		paused_ms: list_slowest("pause"),
		failed
	}' load.json

#!/usr/bin/env bash
# Runs "cairn bench" with each validator confined to its own cores, and the load generator to the remaining ones.
# Usage: pinned.sh VALIDATOR_COUNT CORES_PER_NODE rejoin|capacity [flags of "cairn bench"]
# It measures the running local network in CAIRN_NETWORK, an absolute path, if that is set.
set -euo pipefail
validator_count=$1 cores_per_node=$2
first_generator_core=$((validator_count * cores_per_node)) core_count=$(nproc)
if ((first_generator_core >= core_count)); then
	echo "the validators need $first_generator_core cores and the load generator one more, but there are $core_count" >&2
	exit 2
fi
network_flags=(--validators "$validator_count" --cores-per-node "$cores_per_node")
[ -z "${CAIRN_NETWORK:-}" ] || network_flags=(--network "$CAIRN_NETWORK")
taskset -c "$first_generator_core-$((core_count - 1))" cairn bench "${@:3}" "${network_flags[@]}" &
bench_id=$!
trap 'kill $bench_id 2>/dev/null || true' EXIT

# list_nodes prints the ID and arguments of the processes of CAIRN_NETWORK, or else of the benchmark's own.
list_nodes() {
	if [ -n "${CAIRN_NETWORK:-}" ]; then pgrep -af "$CAIRN_NETWORK/nodes/"; else pgrep -aP $bench_id; fi
}

# Each process is pinned twice, because a thread can start during the first call.
declare -A pin_counts
while kill -0 $bench_id 2>/dev/null; do
	while read -r process_id arguments; do
		if ((${pin_counts[$process_id]:-0} < 2)) && [[ $arguments =~ validator-([0-9]+)-node ]]; then
			first_core=$((BASH_REMATCH[1] * cores_per_node))
			taskset -apc "$first_core-$((first_core + cores_per_node - 1))" "$process_id" >/dev/null || continue
			pin_counts[$process_id]=$((${pin_counts[$process_id]:-0} + 1))
		fi
	done < <(list_nodes)
	sleep 0.05
done
wait $bench_id

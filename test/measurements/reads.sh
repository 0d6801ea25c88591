#!/usr/bin/env bash
# Usage: reads.sh RATE CORE_COUNT [FIRST_CORE [DELAY_SECONDS [ARGUMENT...]]]
# Prints the latency of balance reads and payment lookups, in milliseconds, on a validator with
# 250,000 chains. Of the cores, it gets a half, and the load and the reads a quarter each.
# DELAY_SECONDS adds to the age of the payments. Further arguments are passed to "cairn localnet up".
# MEASUREMENTS may name this package's compiled test binary.
package=$(cd "$(dirname "$0")" && pwd)
source "$package/common.sh"
rate=$1 quarter=$(($2 / 4)) first_core=${3:-0} delay_seconds=${4:-0}

# run_on_quarters START END COMMAND... runs COMMAND on the quarters in [START, END) of the cores.
run_on_quarters() { taskset -c "$((first_core + $1 * quarter))-$((first_core + $2 * quarter - 1))" "${@:3}"; }

[ -n "${MEASUREMENTS:-}" ] || go -C "$package" test -c -o "${MEASUREMENTS:=$work_directory/measurements.test}"
run_on_quarters 0 2 cairn localnet up --validators 1 --chains 250000 --partitions 8 --relay-chains 3,17 \
	--initial-balance 1000000000 --cores-per-node $((2 * quarter)) --memory-limit 4GiB "${@:5}" >&2
run_on_quarters 2 3 cairn load --rate "$rate" --duration $((85 + delay_seconds))s --top-merchant-share 0.5 \
	--history history.jsonl --json >load.json &
sleep 20
export CAIRN_HISTORY=settled.jsonl
head -n -1 history.jsonl >"$CAIRN_HISTORY"
sleep "$delay_seconds"
for arguments in "Reads/API -test.benchtime 35s" "Reads/CLI -test.benchtime 10s"; do
	run_on_quarters 3 4 "$MEASUREMENTS" -test.bench $arguments | tee output.txt >&2
	awk '/p99-ms/ { print "calls", $2; for (i = 3; i < NF; i += 4) { sub(/-p50-ms/, "", $(i + 1)); print $(i + 1), $i, $(i + 2) } }' output.txt
done
[ ! -s load.json ] || echo "the load ended before the last call"
wait $!
jq -c '{failed, p50_ms, p99_ms}' load.json

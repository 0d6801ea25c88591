#!/usr/bin/env bash
# Replaces all 7 validators under load, one every 10 s, and compares the worst window's p99
# with the p99 of a steady load. Arguments are passed to "cairn localnet up".
source "$(dirname "$0")/common.sh"

cairn localnet up --validators 7 --chains 2000 --relay-chains 3,17 --archives 1 "$@" >&2
cairn load --rate 500 --duration 35s --history history.jsonl --json >steady.json
cairn load --rate 500 --duration 75s --history history.jsonl --series --json >replacement.json &
load_process=$!
sleep 2
for validator in 0 1 2 3 4 5 6; do
	sleep 10 &
	cairn localnet fault replace --validators "$validator" >&2
	wait $!
done
wait "$load_process"
cairn audit --history history.jsonl >&2
jq -c --slurpfile steady steady.json '{
	failed: (.failed + $steady[0].failed),
	steady_p99_ms: $steady[0].p99_ms,
	worst_window_p99_ms,
	worst_second_p99_ms: ([.seconds[].p99_ms] | max),
	max_ms
}' replacement.json

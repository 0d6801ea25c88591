#!/usr/bin/env bash
# Sends 1,000 payments/s among a fixed set of sender-recipient pairs for $1 minutes, audits them
# and verifies the archive. For each 5 minutes it prints the validators' memory and disk use in
# MiB, from a sample every 10 s. Further arguments are passed to "cairn localnet up".
source "$(dirname "$0")/common.sh"

duration_seconds=$((${1:-30} * 60))
awk -v count=$((duration_seconds * 1000)) 'BEGIN {
	srand()
	print "offset_ms,sender,recipient,amount,via"
	for (offset = 0; offset < count; offset++) {
		sender = 1000 + int(rand() * 4000)
		pair = int(rand() * 5)
		recipient = 20 + (sender * 7 + pair * 131) % (10 * 3^pair)
		printf "%d,%d,%d,%d,%s\n", offset, sender, recipient, 1 + rand() * 100, (pair == 4 && sender % 2) ? 3 : ""
	}
}' >trace.csv
cairn localnet up --validators 4 --chains 5000 --initial-balance 1000000000 --relay-chains 3 --archives 1 --json "${@:2}" |
	jq -r '.nodes[] | select(.archive | not) | "\(.pid) \(.directory)/data"' >validators.txt

# measure_kibibytes prints the disk space of its arguments. A node can delete a file during the scan.
measure_kibibytes() { (du -skc "$@" 2>/dev/null || true) | awk 'END { print $1 }'; }

cairn load --trace trace.csv --history history.jsonl >&2 &
load_process=$!
for ((SECONDS = 0; SECONDS < duration_seconds; )); do
	window=$((SECONDS / 300))
	while read -r process_id data; do
		echo "$window $(ps -o rss= -p "$process_id") $(measure_kibibytes "$data"/log-*) $(measure_kibibytes "$data/store") $(measure_kibibytes "$data")"
	done <validators.txt >>samples.txt
	sleep 10
done
wait "$load_process"
cairn audit --history history.jsonl >&2
cairn archive verify --config "$CAIRN_NETWORK/nodes/archive-0-node-0/config.toml" --scratch-directory . >&2
jq -Rnc '[inputs | [splits(" +") | tonumber]] | group_by(.[0])[] | transpose | {from_minute: (.[0][0] * 5)} + ({
	mean_resident: (.[1] | add / length),
	peak_resident: (.[1] | max),
	peak_logs: (.[2] | max),
	peak_store: (.[3] | max),
	peak_data_directory: (.[4] | max)
} | map_values(. / 1024 | round))' samples.txt

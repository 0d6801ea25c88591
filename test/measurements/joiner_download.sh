#!/usr/bin/env bash
# joiner_download.sh [PAYMENT_RATE] prints the bytes that a wiped validator downloads after 2 and after 20 million
# payments, once their outcomes have expired. Senders and recipients are uniform, so almost every pair is new.
source "$(dirname "$0")/common.sh"
payment_rate=${1:-10000}
retention_seconds=300
credited_count=0

# pay_until COUNT repeats loads of a million payments, each with a new seed.
pay_until() {
	while ((credited_count < $1)); do
		cairn load --rate "$payment_rate" --duration "$((1000000 / payment_rate + 1))s" --clients 2 --merchants 125000 --skew 0 --json >load.json
		jq -c '{credited, failed, p50_ms, p99_ms}' load.json >&2
		credited_count=$((credited_count + $(jq .credited load.json)))
	done
}

measure_download() {
	sleep $((retention_seconds + 20))
	cairn localnet fault wipe --validators 3 >&2
	cairn localnet wait >&2
	local address
	address=$(cairn localnet list --json | jq -r '.nodes[3].addresses.api')
	curl -sS -H 'Content-Type: application/json' -d '{}' "http://$address/cairn.v1.CairnService/GetStatus" |
		jq -c "{payments: $credited_count, downloaded_bytes: [.status.partitions[].restore.downloadedBytes | tonumber] | add}"
}

cairn localnet up --validators 4 --chains 250000 --memory-limit 3GiB --prune --outcome-retention "${retention_seconds}s" >&2
pay_until 2000000
measure_download
pay_until 20000000
measure_download
cairn audit --state-only >&2

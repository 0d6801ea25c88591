#!/usr/bin/env bash
# upgrade.sh [PAYMENT_RATE [CLIENT_COUNT]] upgrades the running test network in CAIRN_NETWORK from protocol version 3 to 4 under load.
# It prints the pause, which is the longest settlement from 5 s before the submission on, and fails if a payment has expired or failed, or the audit does. cairn and jq must be on the PATH.
set -euo pipefail
payment_rate=${1:-30000} client_count=${2:-40}
# After one checkpoint interval, as many chains lack a checkpoint as in a steady state.
warmup_seconds=35 load_seconds=75
work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; rm -rf "$work_directory"' EXIT
cd "$work_directory"

cairn committee propose --protocol-version 4 --output upgrade.json >&2
for key in $(grep ^governance_keys "$CAIRN_NETWORK/keyring.toml" | grep -oE '[0-9a-f]{64}'); do
	(umask 077 && echo "$key" >governance.key)
	cairn committee sign upgrade.json --key governance.key >/dev/null
done
cairn load --rate "$payment_rate" --clients "$client_count" --duration "${load_seconds}s" --series --json >load.json &
load_id=$!
sleep "$warmup_seconds"
cairn committee submit upgrade.json >&2
wait "$load_id"
cairn audit --state-only >&2
jq -r --argjson first $((warmup_seconds - 5)) '"pause \([.seconds[$first:][].max_ms] | max / 1000) s; in the whole run, p99 \(.p99_ms / 1000) s, longest \(.max_ms / 1000) s; \(.credited) of \(.submitted) payments credited, \(.failed) expired or failed \(.failures)"' load.json
jq -e '.credited == .submitted' load.json >/dev/null

#!/usr/bin/env bash
# aged-upgrade.sh [DIVISOR [START_SECONDS]] runs upgrade.sh on four local validators that have the channels of one week at 3,000 payments/s.
# DIVISOR reduces the 250,000 chains, that past and the load of 30,000 payments/s alike. The past ends START_SECONDS from now, which
# should be about when the nodes are ready. Without a divisor it needs 24 cores, 48 GB of memory and 30 GB in TMPDIR.
set -euo pipefail
divisor=${1:-1} start_seconds=${2:-120}
work_directory=$(mktemp -d)
export CAIRN_NETWORK=$work_directory/network
trap 'cairn localnet down >&2; rm -rf "$work_directory"' EXIT

# A past of version 3 lasts at most a day, so it has seven times the rate.
cairn localnet up --protocol-version 3 --partitions 6 --chains $((250000 / divisor)) --relay-chains "$(seq -s, 1 16)" --initial-balance 1000000000 \
	--past-load 24h --past-rate $((21000 / divisor)) --past-load-offset "${start_seconds}s" \
	--prune --memory-limit $((10240 / divisor + 512))MiB --cores-per-node 6 --launch-window 30m --timeout 30m >&2
echo "ready after $SECONDS s, with $(du -sm "$CAIRN_NETWORK" | awk '{ print int($1 / 4) }') MiB on each validator"
"$(dirname "$0")/upgrade.sh" $((30000 / divisor)) 8

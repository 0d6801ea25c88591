#!/usr/bin/env bash
# Usage: channels.sh RATE [PAST_PAYMENT_COUNT]
# Opens the channels of PAST_PAYMENT_COUNT payments from each of 250,000 chains, and then
# measures a rejoin at RATE payments/s. The default of 800 is about two hours at 30,000/s.
package=$(cd "$(dirname "$0")" && pwd)
source "$package/common.sh"
seed=$RANDOM

cairn localnet up --validators 4 --chains 250000 --partitions 6 --relay-chains "$(seq -s, 1 16)" \
	--initial-balance 1000000000 --cores-per-node 4 --memory-limit 10GB --prune >&2
go -C "$package" test -timeout 0 -bench OpenChannels -benchtime 1x -seed "$seed" -past-payments "${2:-800}" >&2
cairn chain checkpoint --all >&2
cairn localnet fault stop >&2
cairn localnet fault start >&2
cairn localnet wait --drained --timeout 200s >&2
cairn bench rejoin --network "$CAIRN_NETWORK" --seed "$seed" --rate "$1" --wipe-after 60s --timeout 100s --json

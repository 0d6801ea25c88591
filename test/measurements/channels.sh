#!/usr/bin/env bash
# Usage: channels.sh create DIRECTORY [PAST_PAYMENT_COUNT [LOCALNET_FLAG...]]
#        channels.sh rejoin|capacity DIRECTORY [BENCH_FLAG...]
# The first form saves a network of 250,000 chains, each with the channels of PAST_PAYMENT_COUNT
# payments. The default of 800 is about two hours at 30,000/s. The second starts a copy of it,
# warms its caches for 30 s, and runs "cairn bench" with each validator pinned to 4 cores.
package=$(cd "$(dirname "$0")" && pwd) saved_directory=$(realpath "$2")
source "$package/common.sh"

if [ "$1" = create ]; then
	cairn localnet up --validators 4 --chains 250000 --partitions 6 --relay-chains "$(seq -s, 1 16)" \
		--initial-balance 1000000000 --cores-per-node 4 --memory-limit 4GiB --prune "${@:4}"
	echo "$RANDOM" >"$CAIRN_NETWORK/load-seed"
	go -C "$package" test -timeout 0 -bench OpenChannels -benchtime 1x -seed "$(<"$CAIRN_NETWORK/load-seed")" -past-payments "${3:-800}"
	cairn chain checkpoint --all
	sleep 15 # A savepoint must follow the checkpoints.
	cairn localnet fault stop
	mkdir "$saved_directory"
	cp -a "$CAIRN_NETWORK/." "$saved_directory"
	exit
fi

cp -a "$saved_directory" "$CAIRN_NETWORK"
sync -f "$CAIRN_NETWORK"
seed=$(<"$CAIRN_NETWORK/load-seed") # It selects the merchants.
cairn localnet fault start >&2
cairn localnet wait --drained --timeout 200s >&2
cairn load --seed "$seed" --rate 10000 --duration 30s >&2
"$package/pinned.sh" 4 4 "$1" --seed "$seed" "${@:3}"

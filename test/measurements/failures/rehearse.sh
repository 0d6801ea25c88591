#!/usr/bin/env bash
# rehearse.sh runs every scenario of check_failure.py on four loopback hosts, in about two minutes.
# It needs root, to mount a small file system that it can fill. SIGKILL replaces the power loss, and drops no unsynced write.
set -euo pipefail
script_directory=$(realpath "$(dirname "$0")")
hosts=(127.0.0.{42..45}) first_port=${FIRST_PORT:-9400}
work_directory=$(mktemp -d)
export CAIRN_NETWORK=$work_directory/network
small_disk=$work_directory/data/validator-3-node-0
supervisors=()
trap 'kill "${supervisors[@]}"; wait; umount --lazy "$small_disk"; rm -rf "$work_directory"' EXIT
cd "$work_directory"

start_supervisors() {
	supervisors=()
	for host in "${hosts[@]}"; do
		cairn deploy run --host "$host" 2>>supervisors.log &
		supervisors+=($!)
	done
}

run_on_hosts() {
	for host in "${hosts[@]}"; do "$script_directory/host.sh" "$1" "$host:$((first_port + 2))"; done
}

# start_check SCENARIO LINE starts a check in the background, and returns once it has printed LINE.
start_check() {
	python3 -B "$script_directory/check_failure.py" "$1" --output-directory output --rate 1000 --clients 4 --duration 40 --restart-delay 12 \
		> >(tee "$1.log") &
	check_id=$!
	until grep -qs "$2" "$1.log"; do
		kill -0 "$check_id"
		sleep 0.2
	done
}

mkdir -p "$small_disk"
mount -t tmpfs -o size=2g tmpfs "$small_disk"
printf '%s\n' "${hosts[@]}" >hosts.txt
cairn deploy generate --hosts hosts.txt --first-port "$first_port" --test-network --chains 8000 --initial-balance 1000000000 \
	--relay-chains 1,2 --state-bytes 20MB --prune --memory-limit 1GiB --data-root "$work_directory/data"
start_supervisors
until cairn status --check &>/dev/null; do sleep 0.2; done

run_on_hosts hold
python3 -B "$script_directory/check_failure.py" f1-wipe --output-directory output
start_check f1-deliver "waiting for the release"
run_on_hosts release
wait "$check_id"

start_check f2 "the load has started"
sleep 5
"$script_directory/host.sh" fill "$small_disk" 8
wait "$check_id"

start_check power "the load has started"
sleep 5
kill -KILL "${supervisors[@]}" $(cat "$CAIRN_NETWORK"/nodes/*/node.pid)
sleep 3
start_supervisors
wait "$check_id"

#!/usr/bin/env bash
# slow_link.sh MBIT ROUND_TRIP [PAYMENT_RATE [CONGESTION_CONTROL]] wipes one of 7 validators three times behind a slow
# link, and compares the time until it is ready with the 20 s that the link needs for the records.
# Further arguments are passed to "cairn localnet up".
# It needs root, ip, curl and go, and runs in two new network namespaces that have no other route.
source_directory=$(realpath "$(dirname "$0")")
source "$source_directory/common.sh"
megabits=$1 round_trip=$2 payment_rate=${3:-0} congestion_control=${4:-cubic}
link_seconds=20
state_bytes=$((megabits * 125000 * link_seconds))
namespaces=("cairn-sources-$$" "cairn-joiner-$$")
run_on_sources() { ip netns exec "${namespaces[0]}" "$@"; }
run_on_joiner() { ip netns exec "${namespaces[1]}" "$@"; }
count_link_bytes() { run_on_joiner cat /sys/class/net/link1/statistics/rx_bytes; }
remove_network() {
	cairn localnet down >&2 || true
	jobs -pr | xargs -r kill
	for namespace in "${namespaces[@]}"; do ip netns delete "$namespace"; done
	rm -rf "$work_directory"
}
trap remove_network EXIT

go -C "$source_directory" build -o "$work_directory" ./slowlink
for namespace in "${namespaces[@]}"; do ip netns add "$namespace"; done
# A relay that waits for a core would send bursts, which its own queue drops.
ip netns exec "${namespaces[0]}" nice -n -20 ./slowlink -mbit "$megabits" -round-trip "$round_trip" &
until run_on_sources ip link set link1 netns "${namespaces[1]}" 2>/dev/null; do
	kill -0 $!
	sleep 0.1
done
for side in 0 1; do
	ip -netns "${namespaces[side]}" -batch - <<-EOF
		link set lo up
		link set link$side up
		address add 192.0.2.$((1 + side)) dev link$side
		route add 192.0.2.$((2 - side)) dev link$side congctl $congestion_control
	EOF
	ip netns exec "${namespaces[side]}" sysctl -q net.ipv4.tcp_slow_start_after_idle=0
done

# The peer listeners move from loopback to the link, and the last validator to its far end.
run_on_sources cairn localnet up --validators 7 --partitions 4 --chains 1000 --state-bytes "$state_bytes" --memory-limit 4GiB --prune "${@:5}" >&2
run_on_sources cairn load --rate 20 --duration 2s >&2
cairn localnet fault stop --validators 0,1,2,3,4,5,6 >&2
for validator in 0 1 2 3 4 5 6; do
	address=$(jq -r ".nodes[$validator].addresses.peer" network/localnet.json)
	sed -i "s/$address/192.0.2.$((1 + validator / 6)):${address#*:}/" network/nodes.toml "network/nodes/validator-$validator-node-0/config.toml"
done
run_on_sources cairn localnet fault start --validators 0,1,2,3,4,5 >&2
run_on_joiner cairn localnet fault start --validators 6 >&2
run_on_joiner cairn localnet wait --validators 6 >&2
if ((payment_rate > 0)); then
	ip netns exec "${namespaces[0]}" cairn load --rate "$payment_rate" --duration 10m >&2 &
fi

# The joiner's traffic while it only follows the load gives the spare rate of the link.
sleep 10
start_bytes=$(count_link_bytes)
sleep 5
load_share=$(jq -n "($(count_link_bytes) - $start_bytes) / 5 / ($megabits * 125000)")

joiner_log=network/nodes/validator-6-node-0/node.log
readiness_url=http://$(jq -r '.nodes[6].addresses.admin' network/localnet.json)/readyz
for _ in 1 2 3; do
	: >"$joiner_log"
	start_bytes=$(count_link_bytes) start_time=$EPOCHREALTIME
	run_on_joiner cairn localnet fault wipe --validators 6 >&2
	: >readiness.txt
	deadline=$((SECONDS + 120))
	until run_on_joiner curl --silent --noproxy '*' --fail-with-body "$readiness_url" >>readiness.txt; do
		((SECONDS < deadline))
		sleep 0.2
	done
	jq -nc "{
		mbit: $megabits, round_trip: \"$round_trip\",
		time_ratio: (($EPOCHREALTIME - $start_time) / $link_seconds * 100 | round / 100),
		load_share: ($load_share * 100 | round / 100),
		spare_time_ratio: (($EPOCHREALTIME - $start_time) / $link_seconds * (1 - $load_share) * 100 | round / 100),
		bytes_ratio: (($(count_link_bytes) - $start_bytes) / $state_bytes * 100 | round / 100),
		halt_reports: $(grep -c halted readiness.txt)
	}"
	uniq readiness.txt | cat "$joiner_log" - >&2
done

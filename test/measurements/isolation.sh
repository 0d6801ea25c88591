#!/usr/bin/env bash
# Usage: isolation.sh CASE RATE [LOCALNET_FLAG...]
# Measures the settlement of RATE payments/s, a tenth of them through relay 3, beside one disturbance, and the peak memory of
# the 4 validators. It runs for SECONDS_OF_LOAD (default 40), and needs Linux. CASE is one of:
#   none
#   stopped-recipient    2,000 payments/s go to a chain that every validator has stopped.
#   stopped-subscriber   2,000 payments/s go through relay 5, whose subscriber every validator has stopped.
#   payroll              A payroll of 10,000 legs starts every 5 s, alternately direct and through relay 3.
#   subscribers          500 payments/s go through relay 5, which has 64 subscribers.
#   subscribed-payroll   A payroll of 10,000 legs goes through that relay, and so causes 640,000 events.
source "$(dirname "$0")/common.sh"
case_name=$1 rate=$2 seconds=${SECONDS_OF_LOAD:-40} stopped_chain=100

# write_trace RATE RECIPIENT RELAY RELAY_SHARE prints payments between the chains from 1000 on. An empty RECIPIENT means a random one.
write_trace() {
	awk -v rate="$1" -v recipient="$2" -v relay="$3" -v share="$4" -v seconds="$seconds" 'BEGIN {
		srand(rate)
		print "offset_ms,sender,recipient,amount,via"
		for (row = 0; row < rate * seconds; row++)
			printf "%d,%d,%d,1,%s\n", row * 1000 / rate, 3000 + rand() * 22000, recipient ? recipient : 1000 + rand() * 2000, rand() < share ? relay : ""
	}'
}

subscribe_chains() {
	cairn chain subscribers policy 5 open
	seq $stopped_chain $((stopped_chain + $1 - 1)) | xargs -P 8 -I ID cairn chain subscribe ID 5
}

stop_chain() {
	cairn localnet fault fail-writes --validators 0,1,2,3 --chain $stopped_chain
	cairn chain checkpoint $stopped_chain --timeout 10s || true
	until [[ $(cairn chain show $stopped_chain 2>&1) == *"stopped until restart"* ]]; do sleep 0.5; done
}

# pay_payrolls COUNT RELAY... takes the relays in turn. An empty one means none.
pay_payrolls() {
	local index relays=("${@:2}")
	for ((index = 0; index < $1; index++)); do
		{ echo recipient,amount,via && seq -f "%.0f,1,${relays[index % ${#relays[@]}]}" 3000 12999; } >payroll.csv
		while ((EPOCHSECONDS < start + 5 * (index + 1))); do sleep 0.05; done
		time_command "payroll via '${relays[index % ${#relays[@]}]}', ms:" payroll payroll.csv --from 200
	done
}

# Refusals are expected once a chain is congested.
run_disturbing_load() {
	"${load[@]}" --trace disturbance.csv --timeout 5s "$@" | jq -c '{disturbing_load: {sent, credited, failures, p99_ms}}' || true
}

cairn localnet up --validators 4 --chains 25000 --initial-balance 1000000000 --relay-chains 3,5 --prune "${@:3}" >&2
write_trace "$rate" '' 3 0.1 >others.csv
case $case_name in
none | payroll) ;;
stopped-recipient) stop_chain && write_trace 2000 $stopped_chain '' 0 >disturbance.csv ;;
stopped-subscriber) subscribe_chains 1 && stop_chain && write_trace 2000 '' 5 1 >disturbance.csv ;;
subscribers | subscribed-payroll) subscribe_chains 64 && write_trace 500 '' 5 1 >disturbance.csv ;;
*) echo "unknown case $case_name" && exit 2 ;;
esac >&2

start=$((EPOCHSECONDS + 4))
load=(cairn load --json --clients 4 --start-at "$(date -Is -d @$start)")
"${load[@]}" --trace others.csv --series >others.json &
case $case_name in
stopped-recipient) run_disturbing_load --wait sent ;;
stopped-subscriber | subscribers) run_disturbing_load ;;
payroll) pay_payrolls $((seconds / 5 - 1)) '' 3 ;;
subscribed-payroll) pay_payrolls 1 5 ;;
esac >&2
wait $!
peak_memory_mib=$(for file in "$CAIRN_NETWORK"/nodes/*/node.pid; do
	awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(<"$file")/status"
done | sort -n | tail -n 1)
jq -c --arg case "$case_name" --argjson peak_memory_mib "$peak_memory_mib" \
	'{$case, credited, failed, p50_ms, p99_ms, worst_second_p99_ms: ([.seconds[].p99_ms] | max), $peak_memory_mib}' others.json

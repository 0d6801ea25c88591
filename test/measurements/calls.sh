#!/usr/bin/env bash
# Usage: calls.sh CHAIN_COUNT RATE
# Times commands and API calls under load, and prints milliseconds. Half of the payments
# go to one merchant. Further arguments are passed to "cairn localnet up".
package=$(cd "$(dirname "$0")" && pwd)
source "$package/common.sh"
chain_count=$1 rate=$2

# time_web prints the milliseconds from the start of "cairn web" to its first overview, and for each later document.
time_web() {
	local start=${EPOCHREALTIME/./} url document
	coproc { exec cairn web --listen 127.0.0.1:0; }
	read -r url <&"${COPROC[0]}"
	for document in overview chains/20 chains/20/delivery; do
		curl -sSfo /dev/null "${url}data/$document" || break
		echo "web-$document $(((${EPOCHREALTIME/./} - start) / 1000))"
		start=${EPOCHREALTIME/./}
	done
	kill "$COPROC_PID"
}

go -C "$package" test -c -o "$work_directory/calls.test"
time_command localnet-up localnet up --validators 4 --archives 1 --chains "$chain_count" --relay-chains 3,17 \
	--initial-balance 1000000000 --cores-per-node 4 --memory-limit 4GiB "${@:3}"
cairn load --rate "$rate" --duration 110s --top-merchant-share 0.5 --history history.jsonl --series --json >load.json &
load_process=$!
sleep 30
./calls.test -test.bench Calls -test.benchtime 5x >calls.txt &
calls_process=$!

time_command pay pay --from 20 --to 21 --amount 1 --json
time_command receipt receipt --from 20 --id "$(jq -r .id output.txt)" --output receipt.json
time_command receipt-verify receipt verify receipt.json
time_command version version
time_command completion completion bash
time_command node-tuning node tuning
time_command localnet-list localnet list
time_command localnet-wait localnet wait --all
time_command status status
time_command doctor doctor
time_command committee-show committee show
time_command delivery-explain delivery explain --chain 20
for command in show outbox checkpoint change-owner; do time_command "$command" chain "$command" 17; done
time_command open chain open "$chain_count"
time_command record-set chain record set 20 name value
time_command record-get chain record get 20 name
time_command record-list chain record list 20
time_command record-delete chain record delete 20 name
time_command subscribe chain subscribe 20 21
time_command publish chain publish 21 event
time_command unsubscribe chain unsubscribe 20 21
time_command watch chain watch 20 --cursor 0 --follow=false
time_command watch-partition chain watch --partition 0 --cursor 0 --follow=false
echo "watch-partition-rows $(wc -l <output.txt)"
time_web
time_command statement statement 20
{ echo recipient,amount && seq -f %g,1 100 999; } >payroll.csv
time_command payroll payroll payroll.csv --from 20
wait "$calls_process" || { cat calls.txt >&2 && exit 1; }
awk '/p99-ms/ { print $1, $3, $5 }' calls.txt
time_command checkpoint-all chain checkpoint --all
[ ! -s load.json ] || echo "the load ended before the last call"

wait "$load_process"
jq -c '{failed, worst_window_p99_ms}' load.json
time_command load-merge load merge $(yes load.json | head -n 40)
merchant=$(head -n 2000 history.jsonl | jq -rs 'map(.payment.recipient // empty) | group_by(.) | max_by(length)[0]')
time_command merchant-statement statement "$merchant"
echo "merchant-statement-rows $(wc -l <output.txt)"
time_command audit audit --history history.jsonl
time_command audit-at audit --at "$(date -u -d '1 minute ago' +%FT%TZ)"
time_command audit-state-only audit --state-only --history history.jsonl
time_command archive-verify archive verify --config "$CAIRN_NETWORK/nodes/archive-0-node-0/config.toml"
time_command localnet-stop localnet fault stop --validators 3
config=$CAIRN_NETWORK/nodes/validator-3-node-0/config.toml
time_command inspect inspect --config "$config"
time_command snapshot-export snapshot export snapshot.bin --config "$config"
echo "snapshot-bytes $(wc -c <snapshot.bin)"
time_command snapshot-verify snapshot verify snapshot.bin --config "$config"
time_command prune prune --config "$config"
sed 's/^partitions = .*/partitions = [1]/' "$config" >"$config.reduced"
time_command drop drop --partition 0 --config "$config.reduced"
rm -r "$(dirname "$config")/data"
time_command snapshot-import snapshot import snapshot.bin --config "$config"
time_command localnet-down localnet down

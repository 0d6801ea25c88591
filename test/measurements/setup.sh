#!/usr/bin/env bash
# Usage: setup.sh CHAIN_COUNT [FIRST_PORT]
# Times the commands that launch, deploy and govern a network of CHAIN_COUNT chains, and the
# opening of as many again. It prints milliseconds, and needs 20 free ports from FIRST_PORT.
source "$(dirname "$0")/common.sh"
chain_count=$1 first_port=${2:-7400}
trap 'kill $(jobs -p); wait; rm -rf "$work_directory"' EXIT

# time_readiness NAME ADMIN_PORT... prints NAME and the milliseconds until the nodes are ready.
time_readiness() {
	local start=${EPOCHREALTIME/./} port
	for port in "${@:2}"; do
		until curl -sfo /dev/null "http://127.0.0.1:$port/readyz"; do sleep 0.02; done
	done
	echo "$1 $(((${EPOCHREALTIME/./} - start) / 1000))"
}

time_command keygen keygen authority.key
key=$(<output.txt)
for index in 0 1 2 3 4; do time_command init init "v$index" --name "v$index" --port $((first_port + 3 * index)); done
{ echo id,owner,balance && seq -f "%.0f,${key%.*},100" "$chain_count"; } >accounts.csv
time_command genesis genesis --output network --name measurement --currency EUR --accounts accounts.csv --total $((100 * chain_count)) \
	--governance-keys "$key" --governance-threshold 1 --registrar-key "$key" v{0,1,2,3}/entry.toml
cp network/{genesis.json,accounts.bin,nodes.toml} v0/
time_command doctor-config doctor --config v0/config.toml

echo 127.0.0.1 >hosts.txt
time_command deploy-generate deploy generate --hosts hosts.txt --first-port "$first_port"
for index in 0 1 2 3; do cp "v$index/node.key" "network/nodes/validator-$index-node-0/"; done
cairn deploy run --host 127.0.0.1 >&2 &
time_readiness deploy-run $(seq $((first_port + 2)) 3 $((first_port + 11)))
time_command doctor-network doctor

(umask 077 && echo "registrar_key = '$(<authority.key)'" >network/keyring.toml)
{ echo id,owner && seq -f "%.0f,$key" $((chain_count + 1)) $((2 * chain_count)); } >chains.csv
time_command open-file chain open --file chains.csv
time_command open-file-again chain open --file chains.csv

cat v4/entry.toml >>network/nodes.toml
cp network/{genesis.json,nodes.toml} v4/
cairn node --config v4/config.toml 2>v4/node.log &
time_readiness new-node $((first_port + 14))
time_command committee-propose committee propose --replace "v3:v4=$(grep -oE '[0-9a-f]{64}' v4/entry.toml)" --output change.json
time_command committee-sign committee sign change.json --key authority.key
time_command committee-show committee show change.json
time_command committee-submit committee submit change.json
time_command lost-disk-propose lost-disk propose --validator v4 --output statement.json
time_command lost-disk-sign lost-disk sign statement.json --key authority.key
time_command lost-disk-submit lost-disk submit statement.json --admin "127.0.0.1:$((first_port + 2))"

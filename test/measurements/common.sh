# Sourced by each measurement. It provides a temporary directory as the working directory,
# and stops and deletes the network in it on exit. cairn and jq must be on the PATH.
set -euo pipefail

work_directory=$(mktemp -d)
export CAIRN_NETWORK=$work_directory/network
trap 'cairn localnet down >&2; rm -rf "$work_directory"' EXIT
cd "$work_directory"

# time_command NAME ARGUMENT... runs one cairn command, with its output in output.txt,
# and prints NAME and the milliseconds.
time_command() {
	local start=${EPOCHREALTIME/./}
	cairn "${@:2}" >output.txt
	echo "$1 $(((${EPOCHREALTIME/./} - start) / 1000))"
}

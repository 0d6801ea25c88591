# Sourced by each measurement. It provides a temporary directory as the working directory,
# and stops and deletes the network in it on exit. cairn and jq must be on the PATH.
set -euo pipefail

work_directory=$(mktemp -d)
export CAIRN_NETWORK=$work_directory/network
trap 'cairn localnet down >&2; rm -rf "$work_directory"' EXIT
cd "$work_directory"

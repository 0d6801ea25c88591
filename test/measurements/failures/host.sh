#!/usr/bin/env bash
# Injects a failure for check_failure.py on a validator's host.
#   host.sh hold|release [ADMIN_ADDRESS]   holds or releases delivery on one node
#   host.sh fill DIRECTORY [SECONDS]       keeps the file system of DIRECTORY full, for 20 s by default
set -euo pipefail

put_faults() {
	curl --silent --show-error --fail --noproxy '*' --output /dev/null --request PUT \
		--header 'Content-Type: application/json' --data "$1" "http://${2:-127.0.0.1:7402}/faults"
}

case ${1:-} in
hold) put_faults '{"hold_delivery": true}' "${2:-}" ;;
release) put_faults '{}' "${2:-}" ;;
fill)
	filler=$(mktemp --directory "$2/filler.XXXXXX")
	trap 'rm -rf "$filler"' EXIT
	fallocate --length $(($(df --output=avail --block-size=1 "$2" | tail -1) - (32 << 20))) "$filler/large"
	# The second file takes the rest, and any space that the node frees.
	end=$((SECONDS + ${3:-20}))
	while ((SECONDS < end)); do cat /dev/zero >>"$filler/small" 2>/dev/null || sleep 0.05; done
	;;
*)
	echo "unknown action \"${1:-}\", expected hold, release or fill" >&2
	exit 2
	;;
esac

#!/usr/bin/env bash
# Runs every fuzzer of the module. Usage: fuzz.sh FUZZ_TIME, a duration or a count such as 5000x.
set -euo pipefail
cd "$(dirname "$0")/.."
export GO="${GO:-go}" FUZZ_TIME="${1:?usage: fuzz.sh FUZZ_TIME}"

run_fuzzer() {
	local file="$1" name="$2" output
	if ! output=$("$GO" test "$(dirname "$file")" -run '^$' -fuzz "^$name\$" -fuzztime "$FUZZ_TIME" -fuzzminimizetime 100x -parallel 2 2>&1); then
		echo "$output" >&2
		return 1
	fi
	echo "ok $file $name"
}
export -f run_fuzzer

core_count=$(getconf _NPROCESSORS_ONLN)
grep -rE --include='*_test.go' -o '^func Fuzz[A-Za-z0-9]+' . | sed 's/:func / /' |
	xargs -L 1 -P $(((core_count + 1) / 2)) bash -euc 'run_fuzzer "$@"' run_fuzzer

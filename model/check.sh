#!/usr/bin/env bash
# Checks consensus.pml exhaustively under each fault, and confirms that Spin
# finds a violation when a rule is removed. Needs spin and a C compiler.
# Four searches run at a time, each within 2 GB.
# Usage: check.sh [PATTERN], where PATTERN is a regular expression that selects cases.
set -euo pipefail

model_path="$(cd "$(dirname "$0")" && pwd)/consensus.pml"
build_directory="$(mktemp -d)"
trap 'rm -rf "$build_directory"' EXIT

# check_model EXPECTED DEFINITION... fails unless the search ends with EXPECTED:
# "safe", "double-vote", "fork" or "unexecuted".
check_model() {
	local expected="$1" actual="incomplete"
	shift
	cd "$(mktemp -d -p "$build_directory")"
	cp "$model_path" .
	spin "${@/#/-D}" -a consensus.pml
	"${CC:-cc}" -O2 -w -DSAFETY -DNOREDUCE -DREVERSE -DMEMLIM=2000 -o pan pan.c
	./pan -n -w24 >report.txt
	if grep -q 'assertion violated.*earlier_rounds' report.txt; then
		actual="double-vote"
	elif grep -q 'assertion violated.*certified_value' report.txt; then
		actual="fork"
	elif grep -q 'assertion violated.*executing_signers' report.txt; then
		actual="unexecuted"
	elif grep -q 'errors: 0' report.txt && ! grep -Eq 'Search not completed|depth too small' report.txt; then
		actual="safe"
	fi
	printf '%-80s %-12s %9s states %4d s\n' "$*" "$actual" \
		"$(awk '/states, stored/ { print $1 }' report.txt)" "$SECONDS"
	if [[ "$actual" != "$expected" ]]; then
		echo "$*: expected $expected" >&2
		grep -v '^Depth=' report.txt >&2
		return 1
	fi
}
export -f check_model
export model_path build_directory

grep -E "${1:-.}" <<'CASES' | xargs -L 1 -P 4 bash -euc 'check_model "$@"' check_model
safe HEIGHTS=2 ROUNDS=2 WIPE=3 NO_RECORD
safe HEIGHTS=2 ROUNDS=2 WIPE=1 NO_MARGIN NO_RECORD
safe HEIGHTS=2 ROUNDS=2 ROLLBACK NO_MARGIN NO_RECORD
safe HEIGHTS=2 ROUNDS=2 BYZANTINE NO_MARGIN NO_RECORD
safe HEIGHTS=1 ROUNDS=3 WIPE=3 NO_RECORD
safe HEIGHTS=1 ROUNDS=3 WIPE=2 NO_MARGIN NO_RECORD
safe HEIGHTS=1 ROUNDS=3 WIPE=1 NO_MARGIN NO_RECORD
safe HEIGHTS=1 ROUNDS=3 ROLLBACK NO_MARGIN NO_RECORD
safe HEIGHTS=1 ROUNDS=3 BYZANTINE NO_MARGIN NO_RECORD
safe HEIGHTS=3 ROUNDS=1 WIPE=3 NO_RECORD
safe HEIGHTS=3 ROUNDS=1 WIPE=2 NO_MARGIN NO_RECORD
safe HEIGHTS=3 ROUNDS=1 ROLLBACK NO_MARGIN NO_RECORD
safe HEIGHTS=3 ROUNDS=1 BYZANTINE NO_MARGIN NO_RECORD
safe HEIGHTS=1 ROUNDS=3 BYZANTINE NO_MARGIN STOPPED_CHAIN NO_RECORD
unexecuted HEIGHTS=1 ROUNDS=3 BYZANTINE NO_MARGIN STOPPED_CHAIN NO_EXCLUSION_RULE NO_RECORD
double-vote HEIGHTS=1 ROUNDS=3 WIPE=1 NO_FENCE NO_RECORD
fork HEIGHTS=1 ROUNDS=2 WIPE=3 NO_FENCE FORK_ONLY NO_RECORD
fork HEIGHTS=1 ROUNDS=3 WIPE=3 NO_ADOPTION NO_RECORD
double-vote HEIGHTS=1 ROUNDS=3 WIPE=3 NO_MARGIN NO_RECORD
fork HEIGHTS=1 ROUNDS=3 WIPE=3 NO_MARGIN FORK_ONLY NO_RECORD
safe HEIGHTS=3 ROUNDS=1 WIPE=3
safe HEIGHTS=1 ROUNDS=3 WIPE=3 NO_MARGIN FORK_ONLY LOGGED_ONLY
fork HEIGHTS=1 ROUNDS=3 WIPE=3 NO_MARGIN FORK_ONLY LOGGED_ONLY NO_RECORD
CASES

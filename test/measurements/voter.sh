#!/usr/bin/env bash
# Usage: voter.sh OLD_CAIRN NEW_CAIRN [RECORD_FLAG...]
# Compares "cairn bench voter" of two builds. Each records its own stream with the same seed. They then replay it RUN_COUNT
# times (default 3), both at once, so that they meet the same machine. It needs about 12 idle cores, and a real disk under TMPDIR.
# The recorder of 0e0bb7a needs one more line, without which its leader hands over (journal/voter-gate.md):
#   sed -i 's/^\totherTips, mustResign :=/\tif l.config.Proposals.KeepsSharedTerms { return nil }\n&/' internal/replica/consensus/leadership.go
set -euo pipefail
declare -A builds=([old]=$(realpath "$1") [new]=$(realpath "$2"))
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

record_stream() { "${builds[$1]}" bench record --stream "$work_directory/$1" --seed 42 --warmup 35s "${@:2}" | sed "s/^/$1: /" >&2; }

replay_stream() {
	"${builds[$1]}" bench voter --stream "$work_directory/$1" --json |
		jq -c --arg build "$1" '{$build, cpu_us_per_payment, payments: .stream.payments, batches: (.votes / 2), peak_memory_bytes}'
}

run_both() {
	"$1" old "${@:2}" &
	"$1" new "${@:2}"
	wait $!
}

run_both record_stream "${@:3}"
for ((run = 0; run < ${RUN_COUNT:-3}; run++)); do run_both replay_stream; done

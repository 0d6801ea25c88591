# Log recovery, scrub and refill

## The problem

Four paths destroyed or miscounted history. The first three failed on real processes before the change.

| Path | Evidence |
|---|---|
| Recovery cut the last segment at its first invalid record. | The only archive never became ready again after one flipped bit in batch 1 (measured). The report gave 5.3 MB rewritten to 97 KB (from elsewhere). |
| A failed read during a replay started a new log generation. | After one flipped bit, a validator without archives held batches 73 to 242 instead of 1 to 242 (measured). |
| Validators pruned on one archive's last height. | With one of two archives stopped at batch 2, a validator's log started at batch 20 (measured). |
| A restore to a pivot beyond the log deleted the log. | Found by reading: a corrupt store after a long outage is enough. |

## Where salvaged batches live

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Split a damaged segment into valid files when it is found | A transient read error would rewrite a good file, and a scrub could not run on a full disk or a read-only log. |
| Overlay files with refilled batches | Every read needs a second lookup, and the released binary would ignore them. |
| Leave the file, index it with holes, and write only when a refill arrives | Chosen. A refill is an ordinary segment, so the format is unchanged. A repair leaves up to one segment of unread bytes. |

`Reset` no longer starts a generation. It discards only the batches from its argument, so a skip becomes a gap, which is
refilled or pruned like any other.

Wrong guess: after an invalid record, the scan tried the next record and then jumped to the next marker. The property test
found a batch that readers could read and the scan called missing. The scan now follows the record lengths as far as the next
marker. That matters because an archive that catches up writes megabytes per marker.

## Direction of a refill

The forward fetch authenticates by votes. A retired committee can sign any old height, and a forward refill would learn that
only at the gap's end, after storing forged batches. A backward refill checks each response against a stored parent hash
before it writes. The cost is a new message pair, and that the part of a gap below a batch which nobody has cannot be refilled.

Wrong guess: an archive without its first segment and its store stopped, because the replay got `ErrPruned`, which I had left fatal.

## What counts as intact after a start

A stored "verified" mark would survive the removal of a segment from a stopped node, which is the reported fault. So closed
segments are unverified at each start. They are read from the latest, because validators prune on recent ranges only. At
32 MiB/s a partition needs about 9 hours per TiB (estimated). Later passes read at 2 MiB/s. Neither rate was tuned by measurement.

The scrub checks checksums and heights, not hashes or votes. `archive verify` checks those.

## Two copies

The test network's quorum was first `min(2, max(archives, 1))`. `deploy generate` sets the archive count to 0 for production
layouts, which would have given them a quorum of 1. It is now 1 only with exactly one archive.

## Scratch space of `archive verify`

It never collected garbage. After 30 s at 200 payments/s its store had 1,811 keys, against 163 in the archive (measured).
It now collects after each savepoint.

## A gap that grows during its refill

`TestRefillCrossesASlowLinkWithoutRepeats` failed in 1 of 60 schedules that differ only by extra random draws. All figures are **measured** in virtual time.

| Bug | Effect | Fix |
|---|---|---|
| The scrub had found batches 7 and 8, but not yet 9, whose parent hash authenticates them. The failed local read counted as the source's refusal, so the next source was asked. | Each response was discarded until the scrub reached 9: 1.52 times the bytes. | The batch after the gap is read before the first request. |
| A gap grew downwards during a transfer. The refiller then asked every peer for the empty rest of the old gap, 9 to 8. | A delay of 2.2 s, in most schedules | An empty rest selects a new gap. |

All 60 schedules now transfer at most 1.02 times the bytes.

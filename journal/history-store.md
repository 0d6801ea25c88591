# The history store

## Problem

An archive kept about 500 B per payment on one disk, and one gap ended archiving (both from the operator's report).
The target was 250 B per payment in a directory or a bucket, with archives that can be wiped.

## Segment encoding

Measured on 8 segments with 199,955 payments: 250,000 chains, 6 partitions, 30,000 payments/s, one validator, 110 payments per batch.
Forty validators add 30 votes per batch, which is 18 B per payment (estimated).

| Encoding | B per payment |
|---|---|
| Certificates and bodies as logged | 311 |
| zstd, default level; better level | 267; 269 |
| zstd after XORing each block's link with the hash of the chain's previous block in the segment | 243 |
| The same with hashes and signatures zeroed in place and stored apart; cut out | 237; 233 |
| 22 columns with predictions (chosen) | 197 |

Wrong guess: I expected the masked links to suffice, and built that first. With 40 votes it gave 261 B. zstd pays about 3 B for each
match and cannot model small integers between random bytes. Of the 197 B, 169 are signatures, state hashes, first links and random ID bits.
Encoding takes 3.4 us per payment and decoding with hash checks 2.6 us (measured once, at a load average of 35).

Not built: dropping state hashes and recomputing them (47 B) would make every read a replay. Keeping only a segment's last
certificate (21 B) would change old receipts. Segments of 64 MiB would mask more links (up to 25 B, estimated), but one lookup would decode eight times as much.

The encoder and the decoder share one description of the body, so they cannot disagree about the order of fields. Every upload
decodes and verifies the object first, so an encoder bug stops uploads and loses nothing.

## Library

| Option | Verdict |
|---|---|
| `gocloud.dev/blob` | Not tried. Its S3 driver takes the AWS SDK's default credential chain, which queries the instance metadata address. |
| `minio-go` for S3, and `renameio` with directory syncs for files (chosen) | Credentials come only from the providers that are listed. The cost is that instance roles do not work. |

## What counts as a copy

Counting the store as one more holder beside the archives was rejected by reasoning: two archives and a failing store would satisfy a
quorum of two, and wiping both archives would then lose history. An archive now reports only what it has read back from all of its stores.
So a store outage stops pruning, as an archive outage does.

Two archives that share one store and trim their logs report twice on one physical copy. So trimming is off by default, and the manual asks for two stores.

## Starting an archive

Fetching forward from the store would have needed a second source in the fetcher. Instead the node appends the store's last segment to the
log before the replica starts, and the ledger reads the gap through the store. The backward refill then fills the log if it is not a cache.
Without a store, an archive restores from its peers as a validator does, but only after 20 failed passes, and refills the gap when a holder returns.

## Enforcing the common end after a disaster

An operator who skipped `archive recover --apply` could resume partitions that ended at different times. The disaster test showed
that `resume propose` accepted those ends. The options were compared by reasoning, without measurements:

| Option | Result |
|---|---|
| Compare the timestamps of the last batches | They differ after `--apply` too. Only the first lost batch shows whether an end is safe. |
| Compare channel counters across partitions | Exact, but a node that waits for a resume statement serves no reads. |
| A marker object in each store | The nodes or `resume propose` would have to read and report it. |
| `--apply` prints a hash of the last batches, and `resume propose` requires it (chosen) | No stored state. It also catches a disk that still holds discarded batches. |

The ID is required if the last batch is in a store, or if no intact archive has it. The intact flag alone misses an archive whose
old disk was continued from the store, and the stored height alone is unknown until the first listing.
A surviving archive whose last batch happens to seal a segment is refused too; the procedure then costs the batches after the earliest end.

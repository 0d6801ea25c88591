# History under 300 bytes per payment

## Problem

Between two cold accounts, [segments took 276 bytes and the index 85](version-4-history.md), against a target of 300 for both. The entropy of a segment was 267, so no coder could reach it.
All figures are bytes per payment from `BenchmarkColdHistory`, which generates its batches, unless marked.

## Options

| Option | Result |
|---|---|
| Drop the state hash from the body | Not built. A voter that has stopped a chain needs it for the manifest. |
| One hash of parent and state | Not built. Neither could be read from history again. |
| Shorten the state hash | Not built. An owner chooses part of its preimage, so it needs collision resistance. |
| Index rows of cold chains that only name their batch | About 24 instead of 85 (estimated). Not built: a statement would decode a segment, 65 ms, for each such row. |
| **Keep 8 bytes of the parent's hash** | Chosen |

I first took the parent hash for the proof of a statement, as an earlier entry says. It is not: the client verifies a certificate for each block, and links them by height and by
`previous_batch`. The headers' parent hashes, which stay whole, authenticate the order. The only other reader is the cursor check, and a cursor has always held 8 bytes.
So a block no longer commits to its chain's history by itself, but through its header. The price is that the API's `previous_hash` has 16 digits on version 4.

| Step | 6 partitions, 250 per batch: segments + index | 24 partitions, 62 per batch |
|---|---|---|
| Before | 276 + 87 | 308 + 89 |
| 8 bytes of the parent's hash | 228 + 87 | 260 + 89 |
| The generator has an ack in every batch, as real leaders do, and not in every fourth | 230 + 87 | 271 + 89 |
| Index rows without their timestamp, their own amount in the totals, and most of their sequence | 230 + 67 | 271 + 67 |
| Large numbers split into a length and raw bits; the index measured on a third part, with totals of 4 million chains | **226 + 64 = 290** | **267 + 67 = 334** |

The Corvane workload, through one validator and one archive for 75 s at 200 payments per batch, took 157 bytes in segments and 32 in the index. It took 178 and 43 before.

## What remains

**The target holds with 6 partitions, and not with 24 at this rate.** A batch of 62 payments has 27 votes and 24 acks, which take 32 and 19 bytes per payment. The sum should fall under 300
at about 250 payments per batch (estimated). Acks in every fourth batch would save 11, but would lengthen unfinished records and delay payrolls.

Each part of the index also lists every chain that has ever had a row, at about 8 bytes, so that a statement's opening balance takes two reads. With 16 million chains in
a partition that would add 45 bytes per payment (estimated). Larger parts would bound it.

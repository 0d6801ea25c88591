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
| Large numbers split into a length and raw bits; the index measured on a third part, with totals of 4 million chains | 226 + 64 = 290 | 267 + 67 = 334 |

The Corvane workload, through one validator and one archive for 75 s at 200 payments per batch, took 157 bytes in segments and 32 in the index. It took 178 and 43 before.

## With 24 partitions

A batch of 62 payments has 27 votes and 24 acks, which took 32 and 19 bytes per payment. The generator now computes the real peaks of its acks, and draws chains of its own partition and random counts for each stream.

| Step (measured with 24 partitions) | Segments + index |
|---|---|
| Before | 267 + 67 |
| The coder hashes the messages that the segment has sent, and derives each ack's peaks and size from them (19). IDs lose their 6 fixed bits, and their time is relative to the batch (the rest). | 245.7 + 65 (the index at a 256th of its size) |
| A message's range follows from its sender | 245.1 + 65 |
| A part has a window for every 16,384 chains, up to 128, so four times as many payments share its totals | 245.1 + 55.4 |
| Flags are stored as differences from their usual values (0.7). A header's blocks root, and 24 bytes each of its parent and body hash, are derived (1.3). | **243.2 + 55.4 = 298.6** |

With 6 partitions the sum is 218.9 + 54.7 = 273.6. Deriving the acks takes 20% of a segment's decoding, and hashing the body a second time 4% (one profile).
A network with under 500,000 chains per partition keeps parts of 32 windows. A larger one keeps up to 128 windows on an archive's disk, about 0.6 GB per partition (estimated).

| Option | Why not |
|---|---|
| 4 bytes of the parent's hash, which saves 8 | A payer could search for a block with the same prefix, and so hide a discarded history from a cursor. |
| An ack in every fourth batch, which saves 11 | It lengthens unfinished records and delays payrolls. |
| Votes only for every few batches | A receipt needs the votes of its own batch. |

## What remains

The entropy of the generated segment is about 241 (estimated), so the margin of 1.4 bytes cannot grow by much. Each batch has 1,900 bytes of votes and header, so
the target is missed below about 60 payments per batch. A part's totals take 3.7 bytes per payment at 4 million chains per partition, and grow in proportion, so with 24 partitions it is also missed above about 5 million (both estimated).

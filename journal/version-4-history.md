# History on version 4

## The problem

An archive of a version 4 network could not encode a segment, because the column coder followed version 3's body. So it uploaded nothing, and
validators beside it could not prune. Two constraints shaped the change: stored segments and indexes must open unchanged, and a later upgrade
puts batches of versions 1 to 3 and of version 4 into one history. The target is 300 bytes per payment with certificates, also between cold accounts,
whose [body alone takes 298](version-4-formats.md#bytes-per-payment).

## Segments

| Option | Result |
|---|---|
| Compress a version 4 body as one opaque column | Not built. It cannot drop the link to a chain's previous block, which is 32 bytes of each block of a busy chain. |
| A second object format, and a segment boundary at the upgrade | Not built. Listings, scrubs, repairs and recoveries would all need that boundary. |
| **The version in each batch's certificate selects the layout, in the same 22 columns** | Chosen. Nothing outside the coder changed. |

A test now encodes the stored segment of version 1 again and requires the same columns. A property test restores segments that have both layouts.
There is no stored segment of version 4 yet, because its certified formats can still change. The release that fixes them must add one.

Bytes per payment, all measured unless marked. The Corvane row is 2.7 million payments through real processes. The cold rows are generated batches with 27 votes and the heights of three years.

| Workload | Payments per batch | Certified | Segments | Index |
|---|---|---|---|---|
| Corvane, one validator | 206 | 232 | 178 | 43 |
| The same with 27 votes (estimated) | 206 | 241 | 186 | 43 |
| Corvane on version 3, one validator (from the earlier measurement) | 237 | | 187 | 35 |
| Cold, 6 partitions | 250 | 307 | 276 | 85 |
| Cold, 24 partitions | 62 | 347 | 308 | 85 (estimated) |

Encoding took 3.1 us per payment and decoding 1.8 us, of elapsed time on a loaded machine. The predictions were not measured one by one.

**The target holds for segments at Corvane's batch size. It does not hold for cold payments with the index, nor in batches of 62.**

I expected to drop the parent hashes and save 64 bytes. That was wrong for exactly the case that needs it: a cold account's previous block is
not in the segment. Deriving its hash would make a segment unreadable without the state or all earlier segments, and one lost object would
then destroy later ones. The generator ages its accounts, since the first block after genesis has a zero parent hash that compresses to nothing.

What remains in the cold case with 6 partitions (estimated from the entropy of the generated fields):

| Content | Bytes |
|---|---|
| Two parent hashes and two state hashes | 128 |
| The owner's signature | 64 |
| Four chain IDs, two of them sorted | 30 |
| The random part of the operation ID, in the operation and in the credit | 20 |
| Heights, links, amounts, times and the sequence | 16 |
| Certificate and acks | 9 |
| Sum, beside 276 stored | 267 |

So a better coder could gain about 3%. A credit repeats about 30 bytes of its operation, but that is in another partition's segment for five
payments of six. With 24 partitions the certificate takes 33 bytes per payment, which only larger batches or aggregated votes reduce.

## The index

It needed no new format, because it reads the form in which all versions present their blocks. It has grown by 8 bytes per payment on Corvane.
The likely cause is that a sequence is now a position in a stream, and so has 3 bytes and not 1.

A cold payment takes 85 bytes, because each of its two rows is a chain of its own and repeats the ID and the peer. Rows with only a batch height
would take about 25 (estimated), but a statement would then download a segment for each payment. The index can be recomputed, so I left it.

A credit to a chain that is not open is refunded in a block of height 0. The index keeps those rows, since a receipt must find the refund.
A statement omits them: they are not linked to the chain's blocks, so the client could not prove them. The credit and its refund are in one batch
and cancel, so the index's totals need no exception.

After an upgrade, a channel's sequence and a stream's can be equal for the same two chains. The search for a message starts at the time when it
was sent, and a drain leaves no earlier message, so the first match is right. But its test for "received yet" reads the current version's
counters, and must not do that for a message from before the switch.

## Offline commands

`inspect`, `prune`, `drop`, the snapshot commands and `archive recover` needed no change of their own, once the engine could
export its state and the cut could compare streams. All process tests of archives were run once on version 4. Two failed, and were ported: they gave a resume
statement to one partition and expected it to vote alone, and version 4 first compares its streams with the others.

`archive verify` took 27 us of CPU time per payment, against 80 on version 3 (from the earlier measurement). It first kept its savepoint files in memory.
In the scratch directory, its peak fell from 1.74 and 1.88 GB to 1.26 and 1.27 GB, for 3% more CPU time.

The run at full size found a bug that small networks hide. The store's scrub asked its rate limiter for a whole piece of a savepoint, which
exceeded the limiter's burst, so every pass failed.

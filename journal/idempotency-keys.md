# The size and the default lifetime of idempotency keys

## Problem

A key took 68 bytes, a partition held 3.1 million, and every interface chose a lifetime of 24 h. A tenth of 30,000 payments/s on 6 partitions filled that in 1.7 h,
after which keyed payments were declined for most of a day, with no warning. [The first design](account-rules.md#keys-are-a-map-ordered-by-expiry) has the reasons for the map.

## Options

| Option | Bytes per key | Result |
|---|---|---|
| 24 h at the peak, on disk | | 259 million keys are at least 10 GB, which a joiner must verify before it votes. Rejected. |
| Shorter hashes in one entry per key | 55 (counted) | The expiry and a unique map key stay in each. A hash of 8 bytes cannot be that key: an owner of two chains finds a collision in 2^32 steps. |
| **One entry for up to 64 keys of a batch with one lifetime** | **44.0** (measured, 10 per group) | The batch's height makes the map key unique, so the hash only separates the keys of one chain. The digest covers the key, so a collision is a conflict and never a repeat. |
| Also a digest of 16 bytes | 40 | A payer could make a merchant that relays its operations see "repeated" for another amount, in 2^64 steps. Rejected. 20 bytes need 2^80. |
| The block height instead of the first ID | 35 | A repeat would need an archive. Rejected. |

The budget counts bytes, because a client that gives each key its own lifetime makes groups of one.

The count matters more than the size. The Go client, the Python example's holds and the load generator now default to 1 h: the peak then uses 26% of the budget on 6 partitions, and 79% on 2.
The commands keep 24 h. A person or a nightly job repeats them later than a worker does, and at one process per payment they stay far below 75 keys per second and partition.

## Results

`BenchmarkFullTable`, on a machine with a load average of 35 to 45. The first row is taken from the first design's entry.

| | Keys in a full partition | Stored bytes per key | Memory per key | Open, µs per key |
|---|---|---|---|---|
| Before | 3.1 million | 68 | 97 | 0.42 |
| After, two runs | 6.9 million | 44 | 67 | 0.23, 0.29 |

The open counts each chain's keys beside the filling of the index. Both passes wait for memory, and take about as long.

`cairn bench rejoin --chains 250000 --state-bytes 0 --memory-limit 4GiB --cores-per-node 4 --clients 4 --rate 30000 --wipe-after 13s --hold-share 0.333 --hold-duration 10s --keyed-share 0.1`
was valid, with the audit, in three runs on 32 cores. The hypervisor disturbed the first and the third. Those runs have about 45,000 keys, and not an hour's.

| Rejoin, s | Downloaded, MB | Median settlement, ms | 99th percentile, ms |
|---|---|---|---|
| 2.84, 1.62, 2.03 | 71, 69, 67 | 32, 19, 26 | 79, 37, 50 |

One audited run had a key in each of 12,000 payments/s for 100 s, on nodes of two cores and a machine with a load average of 80. With its 1.2 million keys, the rejoin took 1.83 s and downloaded 145 MB.

## Repeats under congestion

The rules never refused a repeat, which sends nothing. But the mempool, twice, and the leader's first filter judged it by its legs. The API checked its recipients too. All now ask `Table.IsKeyInUse`.

A model that had not written this reproduced two defects in it. A key of 1 ms was in use at the last batch and free in the next, so its payment skipped the checks: admission now needs 10 s of remaining lifetime.
And a wrong signature got another error if the key was in use, which revealed a chain's order IDs: it now gets the refusal that was waived.

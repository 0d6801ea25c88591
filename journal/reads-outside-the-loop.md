# Reads outside the loop

**Problem.** The goal is a p99 of 10 ms under load. A balance read took 7 to 28 ms and a payment lookup 26 to 55 ms (taken
from the earlier measurement, which repeated 500 recent payments between ordinary chains). All figures below are measured
unless marked, with a harder benchmark: random payments of the load itself, merchants and relays included.

## Reading state

| Option | Verdict |
|---|---|
| An immutable map of all versions, published with each batch | Not built. It copies a path per changed chain on the critical path. |
| A second map that follows each batch's changes | Not built. It would keep evicted versions in memory. |
| A lock that the loop holds only while it commits | Chosen. In a 10 s trace, all reads together waited 0.8 ms for it. |

`PeekChain` gives only positive answers. A stopped, refused, unknown or unreadable chain, and a wait for a minimum height,
go through the loop as before, so refusals have one implementation. A chain is disabled under the lock, and the replica
withdraws the ledger before it reports a failure (P3). A commit precedes every acknowledgement, and the ledger is published
only past the signing fence (P5). The simulator checks peeked reads against both promises.

### Reads that outlast their pages

A version reads its stored pages on demand, and garbage collection deletes those that the two retained savepoints do not need. The node
took every missing page for corruption.

| Option | Verdict |
|---|---|
| Each read holds a lease that delays the collection | Not built. Every caller must release it, and a slow client would hold disk space. |
| Verify the current version before refusing | Not built. It reads up to 2 GB, and delays a refusal that is due. |
| A version knows its batch height | Chosen. A page that is missing while the oldest savepoint is above that height gives `ErrVersionExpired`. Every other bad page refuses the chain. |

## Lookups

| Change | Gain by itself |
|---|---|
| Ask archives first for a pruned batch | Forwarding was 378 of 890 ms in a trace of lookups: each asked all three other validators first. With 40 validators that is 39 round trips per block (estimated). |
| 16-bit fingerprints of consumed messages | One batch read per credit, instead of all batches since the send. 2 bytes per message for 4,096 batches. Not timed alone. |
| Hash the other chains' blocks without decoding them | 418 to 174 us, and 172 to 28 KB allocated, for a batch of 250 blocks |
| One disk read for certificate and body | None: p50 10.4 against 9.8 ms on a busy machine. Not kept. |
| A cache of encoded batches | Not built. 200 MB hold 25 s at 20,000 payments/s (estimated). |

**Wrong guess.** I blamed decoding. It was 0.17 of 0.43 CPU-seconds in a profile of lookups, whose wall time was
several times their CPU time. Only an execution trace showed the forwarding.

## Threads

A call that reads nothing now has nearly the p99 of a balance read, so the rest is scheduling. Go polls the network only when a
thread is idle, or every 10 ms, and a batch occupies all threads. These are p99 ranges in ms, over JSON. "Before" is 2553d8b and
"after" is f0e35fb, which also has faster execution.

| Set-up | Version | Empty call | Balance | Lookup |
|---|---|---|---|---|
| One validator of 2 cores, 5,000/s, 6 alternating runs each | before | 10-30 | 10-46 | 16-75 |
| | after | 12-17 | 11-18 | 16-22 |
| The same at 10,000/s | before | 22-205 | 37-979 | 71-467 |
| | after | 24-86 | 20-129 | 26-93 |
| 4 validators and an archive on 4-core VMs, 20,000/s, one run, without the decoding change | before | 23 | 34 | 193 |
| | after | 34 | 31 | 94 |

With 12 threads on 4 cores, the empty call's p99 was 6.1 and 6.7 ms, against 7.6 and 13.8 with 4 threads, on a busy machine.
The node now has more threads than cores. With that (917dcfa), one validator of 4 cores at 20,000/s gave these p99s on three VMs:

| Version | Empty call | Balance | Lookup |
|---|---|---|---|
| 2553d8b | 11.4, 10.1, 12.9 | 29.5, 18.3, 38.5 | 60.4, 33.0, 59.9 |
| 917dcfa | 8.2, 8.1, 6.9 | 8.6, 8.8, 9.4 | 19.9, 24.4, 16.2 |

## The tail of a lookup

In a 10 s trace at 20,000 payments/s, the slowest 3% of lookups spent 5.4 ms in direct reads, including the wait for a core after them,
2.5 ms running and 1.7 ms runnable. Garbage collection marked for 8% of the time, and 12 of those 24 lookups ended during it.

Separate runs on the busy machine differed by more than any change. So a temporary patch switched between variants every 2 s within one
run, with about 30 s of calls per variant. A p99 then still varies by about 30%. Cells are p50 / p99 of a lookup in ms.

| Variant | JSON | gRPC | Go client | Verdict |
|---|---|---|---|---|
| The kernel's time slice, 2.8 ms | 2.8 / 17.4 | 2.8 / 25.5 | 3.3 / 22.5 | |
| 0.1 ms | 2.8 / 14.5 | 2.9 / 18.4 | 3.3 / 17.3 | No better than 0.5 |
| **0.5 ms** | 2.7 / 12.4 | 2.8 / 20.4 | 3.2 / 17.8 | Kept. An empty call's p99 fell from 6.5 and 9.2 to 4.6 and 6.0. |
| On disk: a new buffer per read; local blocks encoded and decoded again | 2.6 / 17.8 | 2.7 / 15.6 | 3.1 / 16.6 | |
| **Reused buffers; blocks encoded only for a receipt** | 2.3 / 19.8 | 2.4 / 15.8 | 2.9 / 17.9 | Kept for its p50 |
| The same two on tmpfs: before | 1.8 / 7.5 | 1.9 / 10.4 | 2.2 / 9.1 | |
| after | 1.7 / 6.7 | 1.7 / 7.9 | 2.2 / 10.5 | |
| after, with 12 threads instead of 6 | 1.8 / 9.7 | 1.7 / 14.5 | 2.3 / 12.0 | Not kept |
| Direct reads, on a busier machine | 4.1 / 17.6 | 4.2 / 20.3 | 4.9 / 22.4 | |
| The whole log in the page cache | 2.5 / 10.9 | 2.6 / 16.8 | 3.1 / 13.8 | Not kept. Every validator would read back all that it writes, to help only while that fits in memory. |

The short slice cost nothing measurable at 35,000 payments/s: 3.13 against 3.25 cores, and a median second's p99 of 213 against 220 ms.

**Wrong guess.** I planned an index that would read one block instead of its batch. Beside the load, a direct read of 8 KB took
0.36 / 2.4 ms and one of 160 KB 0.46 / 2.8 ms, so it was not built. What remains is two dependent reads from a disk that also takes the
log's fsyncs. Starting both at once needs fingerprints by operation ID, and helps only where one node hosts both partitions. It was not tried.

## Old payments

The benchmark's payments were at most 80 s old, which hid the largest gap. These are three to four minutes old, with `--outcome-retention 130s`, at
8,000 payments/s. The validator has pruned them and asks an archive. One run each, with 18 to 22 s of calls. The last two ran at the same time, on the same 8 cores.

| Version | JSON | gRPC | Go client |
|---|---|---|---|
| Before | 20.0 / 93 | 17.4 / 90 | 19.9 / 97 |
| No fingerprint search for a payment that is older than the ring | 8.5 / 41 | 8.9 / 53 | 9.4 / 40 |
| Also index values of 32 KiB | 6.9 / 25 | 6.7 / 23 | 7.1 / 26 |

All 4,096 batches of the ring were later than such a payment, so validator and archive both read every false positive. The index held a
merchant's window as one value of up to 8 MiB. Shorter windows would need no new format, but a statement reads every window of its period.

## Result

p99 in ms at 20,000 payments/s, in alternating runs on a busy machine. The new version also has changes that do not concern reads.

| | JSON | gRPC | Go client | Settlement |
|---|---|---|---|---|
| Lookup, 4073b54 | 16.3, 12.4, 11.2 | 22.1, 15.1, 17.3 | 17.3, 15.6, 12.8 | 267, 211, 224 |
| Lookup, now | 12.3, 12.6, 12.1 | 10.7, 15.3, 14.9 | 12.3, 16.4, 15.1 | 192, 218, 195 |
| Balance, 4073b54 | 7.7, 6.1, 6.0 | 12.5, 8.7, 8.6 | 14.0, 11.8, 9.8 | |
| Balance, now | 5.1, 6.1, 5.6 | 8.8, 10.1, 10.3 | 8.8, 13.8, 11.6 | |

For recent payments, the gain is within the spread of these runs, and the goal is met only at 10,000 payments/s. The reused buffers hold at most 8 MiB.

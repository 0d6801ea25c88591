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

## What remains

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

Lookups still miss the goal. The next suspect is their direct reads, which share the disk with the log's writes.

A command cannot meet the goal: `cairn version` alone takes 13 to 23 ms.

# Pipelined balance reads

## Problem

A `GetChain` took about 235 us of node CPU time, and a verified one about 1 ms over all nodes (taken from an earlier measurement). Ten reads per payment at 30,000 payments/s would need 70 or 300 cores.
Nearly all of it is per call: HTTP/2, the signature of the attestation, and the proof. The goals were 10 and 30 us.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Transport | A call with up to 1,000 chains, which the Go client fills from concurrent reads | A bidirectional stream. It saves part of the cost of a call, but needs HTTP/2, its own failover, and attestations per message. |
| Message | `Balance`, with seven small fields | `GetChains` without proofs. Its hashes and quotas take 30 us per chain in JSON, against 12 (measured, 100 per call), and one unknown chain fails the call. |
| Verification | f+1 members attest equal balances. Only a chain on which they differ gets a proof. | A proof for each. At this load most chains have a block after their checkpoint, so each proof would read a batch from the log. |
| The same, for members at different batches | They still agree on each chain without a block in between. | Asking all for a future batch, which adds a batch interval to every read. |
| Where a node reads | Outside the loop, all chains under one read lock | On the loop, as `GetChains` does and version 3 still must |
| Overload | The node measures its own CPU time, and slows reads above 80% of its cores. | A fixed share, which would cap an idle node. The host's CPU time, which would refuse reads for other processes' load. |

## Results

Measured on an otherwise idle machine of 32 cores, with 4 validators of 4 cores, 250,000 chains, 4 clients and 30,000 payments/s for 5 s, without the audit. Short runs end before the first checkpoints.
The hypervisor withheld the CPUs for 5, 86 and 22 s in the three rounds, so the second round's latencies say nothing.

`cairn bench capacity --archives 0 --chains 250000 --state-bytes 0 --memory-limit 4GiB --cores-per-node 4 --clients 4 --rate 30000 --max-rate 30000 --duration 5s --reads-per-payment 10`

| Load | Median settlement, ms | A validator's CPU time per payment, us | Reads/s | Violations |
|---|---|---|---|---|
| No reads | 21.7, 24.7, 36.3 | 75.5, 73.2, 73.0 | | None |
| 10 per payment | 20.6, 97.1, 18.1 | 82.2, 72.9, 82.0 | 300,000 | None |
| 10 verified ones | 25.1, 178.3, 32.7 | 101.2, 80.5, 96.2 | 197,000, 300,000, 217,000 | Refused reads in two runs, and the p99 in the second |

By the differences of the first and third rounds, a read costs the nodes 2.7 and 3.6 us, and a verified one 16 and 13 us in all. A node gets fewer, larger batches when it is busier, so these differences understate the cost.
A profile at 80,000 verified reads/s put about 7 us in the API's functions. With 40 validators a verified read asks 14 members instead of 2, so expect about seven times as much (estimated).

Each encoding, from one sequential HTTP/1.1 client on a node without payments, three runs each (measured, us of node CPU time per balance):

| Balances per call | 1 | 100 | 1,000 |
|---|---|---|---|
| JSON | 365 to 402 | 11.4 to 12.9 | 4.9 to 5.3 |
| Binary | | 4.8 to 6.4 | 1.7 to 1.9 |

Counting a chain's undelivered messages walked them all. Each entry of its list now skips back like a node of a Fenwick tree, in bytes that were padding. One million messages take 0.8 us (measured).

## A window of requests

Ten verified reads per payment failed three runs of three, because reads were refused. A profile at 150,000 reads/s (measured) gave the chains 1.9 s and the calls about 5.7 s.
The client sent a request every 1 to 5 ms however slow the answers were. So a node that slowed reads got as many calls as before, and its backlog overflowed.

A partition's queue now waits while two earlier rounds are unanswered, for at most 100 ms. Slower answers then make larger requests, which cost less per read.
I did not try a longer fixed delay, which would slow every read, nor a larger backlog, which only postpones the refusal.

| Measured as above, for 8 s | Median settlement, ms | A validator's CPU time per payment, us | Reads/s | Failed |
|---|---|---|---|---|
| No reads | 25.0, 15.8, 16.1 | 73, 74, 71 | | |
| 10 verified reads per payment | 14.5, 14.8, 15.3 | 91, 93, 93 | 300,000 in each | 0 |

With the audit, and for 6 s, ten unverified reads per payment were valid at 30,000 payments/s twice, at 89 and 90 us, which is under 7 us per read. In a third run the hypervisor withheld the CPUs for 350 s, and only 219,000 reads/s were held.
A verified read costs the four nodes 7 to 9 us in all. The limit of 80% had not been measured at this rate without the window, so its own gain is unknown.
At c0f75e83, with the audit and `--min-rate 30000`, three further runs with verified reads were valid, at 9 to 10 us per read.

## Wrong guesses

- **The limit was 70% of the cores.** The payments alone take 55% of four, so the runs above refused verified reads although the median had hardly moved. That showed the throttle at work, and it is now 80%. No run has repeated them since.
  A delayed answer is also from a later batch, so the members differ on more chains, which then need proofs.
- **The client would not matter.** The first three runs at 300,000 reads/s answered under half of them, and payments took 1.9 s, while the nodes were no busier than without reads. The callers of one request wake together, and then queued at the
  client's mutex and at two shared contexts. After taking those locks out of the client and the generator, one process made 300,000 reads/s on four cores. The two changes were not measured separately.

## Review

A model that had not written the code found no wrong balance, and three ways to make a request about a hundred times dearer.

| Cause | Now |
|---|---|
| A request repeats a chain with 10,000 holds: 129 ms, for a charge of 1.2 ms (measured) | Each chain's holds are added up once. |
| One chain of a merged request is outside the token's scope, so each was read by itself. | The client halves the request: 17 calls for 256 chains (measured). |
| A faulty member differs on every balance, so each needs a proof. | If no later block explains a difference, the client ranks both members last for 10 s. A first rule counted differences instead, and would have demoted correct members for a read of the busiest merchants. |

## Not done

- `GetChain` still takes a call and a proof each.
- A faulty member that also invents later blocks is not demoted. The answers stay right, and cost proofs.
- If a token covers none of a request's chains, the halving makes two calls for each, one after another.
- The throttle refuses a call after it has decoded it. A flood of single reads therefore still costs most of their time, and only `requests_per_second` bounds that.

# Client API: credits, verification and overload

All measurements are from a shared 32-core machine with a load average of 40 to 100, with four validators on it. CPU
times there are inflated and rates are noisy. Compare only within a table.

## Waiting for credits when a validator is many nodes

The sender's node does not see the recipient's partition.

| Option | Cost | Result |
|---|---|---|
| The sender's node asks the recipient's node | P x P streams; about one message per payment at 32 nodes (estimated) | Kept for plain API callers |
| Each client follows every partition's credits | Every client receives all payments | Not built |
| The client asks the recipient's node on the stream that it already has | P streams; a map insert and a lookup | Chosen |

A query is matched against the last one to two seconds of batches. A miss is traced through channel sequence numbers,
which needs no history. Testing "is it still in the outbox" instead is wrong behind a relay, where a lagging node has no
entry because it has not consumed the payment yet. The bound on the sequence number must also be fixed at the first read:
a busy channel never catches up with a fresh one.

## Flush interval

Measured at 15,000 payments/s: API and HTTP/2 CPU of all four nodes per payment, from profiles, alternating.

| Interval | us per payment | p50, ms |
|---|---|---|
| 2 ms | 26, 19, 27 | 124, 98, 111 |
| 5 ms (chosen) | 18, 19, 21 | 112, 98, 115 |

That is 5% of the nodes' CPU. The guess of a few microseconds in all was wrong: more than half is HTTP/2 and message
framing. The credit index costs each node about 1 us.

## Verifying results

The first version fetched one block proof per result. Each repeats the certificate, and makes the node compute a Merkle
path. Now the fifth result in a batch downloads the batch once. Measured alternately with
`CAIRN_NETWORK=... go test ./test/clientapi -run '^$' -bench Settlement -benchtime 40000x`:

| Version | Client us per payment | Payments/s |
|---|---|---|
| A proof per result | 910, 871, 973 | 2,587, 4,440, 2,972 |
| Whole batch above four results | 56, 82, 70 | 25,872, 16,428, 20,772 |
| `TrustNodes` | 17, 25, 26 | 29,220, 21,438, 22,885 |

## Overload

With backoff alone, every refused operation returns about once a second, so refusals grow with the backlog. A window per
partition now shrinks to what the node admitted. Measured alternately with `cairn load --rate 24000 --duration 10s` on
nodes with one core each, which settled about 8,300/s when offered 9,000/s:

| Client | Settled per second | Generator CPU, s |
|---|---|---|
| Backoff only | 6,032, 6,070 | 38.4, 36.9 |
| Window (with keys expanded before the run, and no recipient check) | 6,424, 6,703 | 15.4, 14.7 |
| `--fail-on-overload`, one run of 8 s | 7,442 | 8.6 |

Signing is 40% of the generator's CPU (measured). Reusing nonces would remove it, but would reveal the keyring's keys.

## Restoring nodes

A client used to stay on a restoring node, because forwarding kept results coming. In a profile of a joiner, the forwarded
calls were about a quarter of its CPU. The stream now reports `not_serving`, the client leaves before it sends anything,
and a node forwards at most 2,048 calls at a time. The gain was not measured.

## Verifying the results of a backlog

The client verified every result at once, each attempt with a timeout of 10 s. The promise check held 10,000 payments while each validator was wiped, without an archive, so that
every result needed a lookup and f+1 confirmations. The network drained in 4 s, but only 35 results were reported after 69 s (measured, 7 validators on 4 cores): all attempts timed out together, again and again.

Lookups now take one of 64 slots, and block proofs one of 2,048. The timeout starts with the slot. A prototype with only the first limit reported 8,875 results in 64 s. That was still slow.

With n validators, each result of a pruned batch cost n calls for its block, n lookups that each node forwarded to all others, one call for the committee and f+1 submissions in sequence:
60 calls with 7 validators and 1,655 with 40 (derived). The order of the checks and what they accept are unchanged, but their cost is now shared.

| Change | Why it proves no less |
|---|---|
| The client remembers for 10 s where each node's log starts, and skips a block that all have pruned | A report counts only for its node. A failed archive is always asked. |
| One failed lookup of such a block suspends those of its partition for 10 s | A receipt needs that block. The first lookup still finds an archive that only the nodes know. |
| About 500 confirmations share each call | Each operation has its own count of f+1 equal answers. |

**Measured** with 7 validators and the client on 4 cores, from the release of 10,000 held payments whose batches every node had pruned. The changes were not measured separately.

| Client | Results |
|---|---|
| Before | 3,196, 3,190 and 2,787 in 40 s, with 29 to 30 s of client CPU time |
| After | All in 2.5, 3.2 and 3.3 s, with 1.0 to 1.3 s |
| After, with one validator killed; paused (one run each) | All in 4.1 s; 10.7 s |

We rejected one pruned height per partition. Taken from a failed fetch, one Byzantine node could raise it and switch off all block proofs. Taken from confirmed results, it would trail a
backlog that completes oldest first. A group waits for its slowest answer, so every second attempt at a result is made alone.

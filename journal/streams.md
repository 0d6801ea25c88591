# Streams between partitions

Figures are measured on one core of a 32-core AMD EPYC virtual machine with a load average of 17 to 36, unless they are marked. Ranges are three runs or more.

## Problem

Versions 1 to 3 keep counters for each pair of chains forever, and prove a message by its batch or by its sender's checkpoint. Delivery
has 3,380 lines, most of them for retries from those two sources. A prototype with one stream per pair of partitions executed a payment in
2.3 µs (taken from the prototype's report), but it stored its streams in the savepoint, used hash chains, and consumed only whole source batches.
A review of the first design found five failures that concern streams and inboxes. Each is now a test:

| Counterexample | Test |
|---|---|
| Retired keys certify an extension of a stream | `TestRetiredKeysProveNothing` |
| After a rollback, an ack by length deletes undelivered messages | `TestBothEndsFindTheRollbackOfASource` |
| One refused chain blocks the rebuild | `TestANodeWithAGapVotesAndIsRepaired` |
| An inbox has no bound | `TestAStoppedRecipientBecomesCongestedAndPagesToDisk` |
| A payroll delays a relay's other payers | `TestAPayrollDoesNotDelayTheOtherPayersOfARelay` |

## The accumulator

A hash chain proves a range only together with everything up to a certified length. A binary tree proves any range under the latest
certificate, and costs one more node per message.

| Appending leaves, in ns per leaf | 8 at once | 64 | 1,024 |
|---|---|---|---|
| One at a time | 142 | 140 | 136 |
| Level by level, two hashes interleaved (one run) | 108 | 83 | 77 |
| Level by level, 16 hashes in AVX-512 lanes | 132 to 158 | 69 to 80 | 41 to 49 |

The first two rows are from a quieter moment; in the run of the third, one at a time took 145 to 188.
A leader must end a range at any message although it has only a part of the stream. It keeps the tree over what it has received, and joins that
with the provider's cover for the rest. An execution builds its own tree, and the commit copies the nodes, so nothing is hashed twice.

## Finding a sender's unacknowledged messages

A checkpoint needs them, for up to two chains per payment.

| Option | Why not |
|---|---|
| One log of all sent messages with a list per sender, as in the prototype (not built) | One halted destination pins the whole log, and a walk passes acknowledged entries. The list's start was also a field of the row. |
| One hash table per destination (not built) | A lookup per partition for every checkpoint, also when there is nothing |
| **One table, hashed by sender only, with a slot per sender and destination** | Chosen. One probe sequence finds all lists, and each list ends at the acknowledged length. |

An ack deletes no slot. Stale slots go at the next rehash, so an ack takes constant time.

| `BenchmarkPayment`: send, consume, acknowledge and two records | ns per payment |
|---|---|
| Batches of 60 | 735 to 986 |
| Batches of 300 | 475 to 584 |
| Batches of 3,000 | 395 to 435 |
| Batches of 300, and 2 million messages of 40,000 other senders for a halted partition | 496 to 619 |

The limit is two leaves and two nodes at the full vector rate, 2 × 18 + 2 × 31 = 98 ns (computed from the benchmarks of `multihash`), plus encoding.
In a profile of batches of 300, hashing takes 35%, records 19%, the commit 12% and appending 7%. Twelve trees of 50 leaves each fill few vectors
above their second level. Hashing the levels of all streams together might save 0.1 µs (estimated). It is not done: the whole is 7% of the 7 µs budget of a payment.

An unacknowledged message takes 152 bytes: 64 for the tree, 32 for its entry, about 27 for its content, and the slack of ring buffers.
Keeping only the tree's levels from the fourth up would save about 70 bytes (estimated), and make every frontier and cover hash. It is not done,
but it is the first step if several full streams on one node become a concern.

## Gaps

The rebuild and a later repair are one structure, so a gap is a rebuild that has not finished. 300 senders with 4,000 messages each take 0.38 to 1.0 s.
An `Update` never looks at a gap. Otherwise a node with one could judge a batch differently from the others.

Two wrong guesses:

- The first design of a delivery had no consumed frontier, because a source can compute it from its own tree. That fails if every member
  restarts with the same refused chain, whose message the destination has consumed: nobody can prove the ack that would end the gap. With the
  frontier, a node hashes from there instead of from the acknowledged length.
- The first receiver ignored a delivery whose range did not continue its own. A gap at every member then also held back the acks of the opposite stream.

## Telling a mismatch from a lag

"The destination has consumed more than the source has sent" looks like proof of a rollback. It is not: every lagging node sees that, and a
faulty leader could show it to one, to suspend it. But a batch only takes inputs from headers that are no later than itself. So the shorter
prefix is a mismatch exactly if its header is the later one. A delivery also carries the frontier at its start, about 400 bytes (estimated), without
which a fork of the stream would look like a bad proof.

## Requests instead of sessions

Version 3 pushes deliveries in sessions, with offsets, windows, leases and loss detection. The first plan here was the same with byte credits.
A stream's length already is such an offset, so a request names it and is answered once. The price is one round trip per delivery of up to 512 KiB.
Inside a validator that is negligible. Through a substitute 100 ms away, it limits a source to about 100,000 payments/s (estimated at 50 bytes each).

Only a delivery that brings something new triggers the next request. Otherwise each poll during a backlog would start one more endless exchange.
A voter's poll is the same request with no room for messages, so the watch and the search for mismatches need no protocol of their own.

| `BenchmarkDelivery`, one source, without verifying votes | 50 messages | 5,000 |
|---|---|---|
| Provider | 2.6 to 3.8 µs | 7.6 to 8.2 µs |
| Leader: verify, select and encode evidence | 25 to 27 µs | 0.9 to 1.0 ms |
| Voter | 3.3 µs | 3.1 µs |
| Evidence, for short streams | 571 bytes | 573 bytes |

# Controls, holds and idempotency keys

`docs/internals/account-rules.md` is the result. Figures are measured on a 32-core machine that other jobs kept at a load of 40 to 90,
unless they are marked as estimates, so compare them only with each other. Options without a number were rejected by reasoning, and not built.

## The problem

A wallet backend on version 3 needed a second database for freezes, authorizations and order IDs. With an escrow chain, a concurrent capture and
void both succeeded, and a stateless retry paid twice. The rules had to fit three constraints: an ordinary account stays one row, a voter that
has stopped a chain derives everything else from its block, and a replay has only the chain, the block and the batch's time.

## Holds are a list in the extension

| Option | Result |
|---|---|
| A Merkle map per chain, as the formats had reserved | A checkout would write a page to the checkpoint store, and its capture could read one on the event loop. A joiner would fetch pages for each chain with a hold. Saves, scrubs, repairs and snapshot files all assume one map per chain. |
| One map per partition | A stopped chain's holds would still be known, but a replay could not compute the available balance. |
| **A sorted list in the extension** | Saves, rejoin, repair and state proofs needed no change, and a client verifies a chain's holds with its state. Each change rehashes the list, so it needs a quota: 64 KiB, which the registrar can raise to 1 MiB. |

The held amount is not certified, because it depends on the time. At first each operation summed and copied the list. Now the totals are kept in memory, and a
block copies and hashes the list once. `BenchmarkBusyPayer` has blocks of 50 holds and 50 captures, in three runs each:

| Open holds | Before, ms per block | After |
|---|---|---|
| 600 | 0.42 to 0.46 | 0.11 |
| 10,000 | 12.7 to 14.6 | 1.3 |

Only a block with operations drops expired holds and completes a recovery. So a credit or a checkpoint never changes more than it did before.

## The loser of a race is in no block

The formats had a result "hold not open". But once a hold has ended, no state names the key that must sign that decline.

| Option | Result |
|---|---|
| The operation names its own key | Anyone could put operations on any chain. A faulty leader could use up the ID of a pending payment, which makes its censorship final. |
| The chain keeps ended holds for a while | An idle chain gets no later block, so every account that had ever checked out would keep an extension. |
| The outcome log keeps them | About 32 more bytes per capture in history and 60 in the log (estimated), and an older hold still needs the refusal. |
| **The mempool refuses it, finally** | It is one rule, like an expired ID, and clients confirm it with f + 1 nodes in the same way. The loser does not learn which operation won. |

The refusal is final only if the hold's own ID has executed or has expired. Otherwise a lagging node would call a new hold ended.

## Keys are a map ordered by expiry

| Option | Result |
|---|---|
| A map per chain | Keys would not expire on idle chains. |
| A second log, as the formats had reserved | A segment could leave only after the longest lifetime, so a key of a minute would use the budget for a day. It also needs a second kind of savepoint file and of rejoin item. |
| A map of the partition, ordered by key | Each insertion rehashes and saves a page of its own, and expiry needs a second order. |
| **A map of the partition, ordered by expiry, with an index in memory** | A batch changes the pages at its two ends. It is saved and restored like the partition's refunds. |

The quota counts a chain's entries in that map, and not keys per hour in its extension, as reserved. So a chain with keys stays an ordinary row.
The limits count the entries before the batch, because a leader chooses blocks in another order than a voter executes them.

A joiner builds the index before it votes. `BenchmarkFullTable` has 4.2 million keys of 1 million chains, in three alternating runs:

| Index | Open, s | Memory per key, bytes | Execution per key, µs |
|---|---|---|---|
| A Go map from ID to expiry | 3.54, 2.85, 3.47 | 135 | 2.5 to 2.8 |
| Slots of 8 bytes | 2.65, 2.56, 2.85 | 97 | 2.2 to 2.5 |
| **With prefetching** | 1.70, 1.75, 1.81 | 97 | 2.3 to 2.5 |

I expected the slots alone to halve the time, but their insertions still missed the cache one at a time. About 1 s of the rest is the Go map that counts each chain's keys.

## What a replay lacks

A node has no epoch record before its trust root, and replays a tail against keys that already include it. So a block states a recovery's time and a
repeat's first ID, and the rules take those from a certified block. The tests replay with an epoch record that has only its number.

## Other choices

- **A freeze declines captures.** Otherwise an owner could prepare a hold with its own key as the resolver, and empty a frozen chain.
- **A closure ends holds.** Otherwise the same hold would keep money from the sweep for a year.
- **A frozen owner cannot cancel a recovery.** That is how a stolen key is replaced. It gives the controller nothing that a closure does not.
- **A repeat precedes every other result,** so a retry after a freeze, or after the money is spent, still finds the first payment.
- **A declined capture counts against the payer's unpaid bytes, without the allowance of small operations.** So a resolver can neither fill history nor block the owner's key change.
- **Voters check only that a resolver key has no small order.** The full check costs about as much as a signature, and would run in the serial execution of each hold. Admission does it,
  and remembers recent valid keys: in one profile of a network with a third of its payments held, that check was 7% of the nodes' CPU time without the cache.

## Cost

`BenchmarkVoter/corvane` uses no rule. Before and after the commit that added them, in three alternating runs:

| | Before | After |
|---|---|---|
| Voter, ns per payment | 3,596, 3,399, 3,240 | 3,769, 3,504, 3,488 |
| Leader's build, ns per payment | 4,640, 4,504, 4,141 | 4,352, 4,339, 4,171 |
| Bytes of body, bytes saved, allocations | 223.4, 84.25, 0.06 | The same |

The voter is 3 to 8% slower in each pair, and the leader is not. In one profile of each, the voter took 8.16 and 8.22 s, of which the chains' rules took
0.16 and 0.24 s. So I attribute about 1% to the rules, and the rest is not resolved on this machine.

`BenchmarkVoter/account-rules` has a third of the payments as holds that are captured after 5 s, and a tenth with keys. In one run, a voter took 6.0 µs per payment,
with 297 bytes of body and 2.6 allocations. That is 0.18 cores at 30,000 payments per second. Cache misses on the extensions are the largest addition.

## Bugs found

- A leader counted a capture's size without its payout, which can be 30 times larger. Captures of the largest holds could have made a body above 16 MiB. Found by reading.
- The mempool charged a freeze and a capture to the chain's own share, so an owner that flooded its chain kept both out. A review measured that. Each now has its own share.
  My first fix gave each hold a chain's whole share, with which one chain could fill the pool. A hold's share is now one operation, and all together get an eighth of the pool.
- A faster parser of outcomes, written at the same time, did not know `first_id`, and stopped every restore whose log had a repeat. The simulator found it on most seeds.

After the parser's fix, 4,200 simulator runs with the rules passed (2,100 seeds, with and without a forging leader), all before the changes to the totals of holds and to the mempool's shares.
After those, 120 further seeds passed, and so did the scenarios of stream faults, lost progress records and validators of several nodes with the rules switched on.
Of the 5,000 races, captures won 1,844, voids 1,779 and expiry 1,377.

## Limits

- The budget of 4.2 million keys per partition is a constant, chosen for about 400 MB of memory. A tenth of 30,000 payments per second, on 6 partitions, can have lifetimes of 1.7 h and not of 24 h. That would need the map on disk.
- A joiner indexes the keys on one thread, while it downloads the chains. I did not measure what that overlap gains, which is at most the time of the open.
- Expired holds stay in an idle chain's snapshot until its next operation.

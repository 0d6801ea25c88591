# Version 4's formats

`docs/internals/version-4.md` is the result. This entry has the choices behind it. Sizes are measured with `BenchmarkVoter` in
`internal/ledger/v4/partition` unless they are marked as estimates. Options without a number were rejected by reasoning, and not built.

## The problem

Version 3 keeps counters for each pair of chains that has ever exchanged a message, and outcomes in each chain's Merkle maps. A week of
them made a network collapse ([where the time goes](where-the-time-goes.md)). The design replaces them with streams, inboxes, one outcome log and fixed rows.
A review of its first draft found eleven counterexamples, and those constrain the formats more than speed does.

## An ack must apply without any message

A joiner whose rebuilt stream has a gap must still vote, and a certified batch has no evidence. So the acknowledged frontier has to follow from the body alone.

| Option | Result |
|---|---|
| The ack is a length, and each node recomputes the prefix | A node with a gap cannot. |
| The ack is a length and a root, with a proof in the evidence | A node with a gap that catches up no longer knows the frontier, so it can neither save nor serve it. |
| The body has the subtrees between the old and the new length | If every node has the same gap, nobody can produce them, although the destination has consumed those messages. |
| **The body has the new frontier's peaks that the old one lacks** | The destination always has them, and they are about half as many hashes. |

`Prefix` also counts bytes, so that the limit on a stream needs no message either.

## A message names its sender's block

An unfinished record lists blocks. If only the record had the block height, a message that was fetched to fill a gap would lack it, and the
node would compute a wrong record at the sender's next checkpoint. So the height is in the stream's leaf, for 1 to 3 bytes per message.

## Refunds of unopened chains need a record

They have no row, so no chain's unfinished record has them. Holding `replay_from` back until their ack would make the tail unbounded while a
partition is down. They are in a map of the partition instead, which is empty in normal use. In the body they are a block of height 0, so that
order, derived messages, receipts and outcomes have one code path. The cost is that every reader of blocks must skip height 0.

## A relay's congestion without the relay's state

Payers must stop using a relay whose subscriber is congested, but a voter that excludes the relay does not know its subscribers.

| Option | Result |
|---|---|
| The subscriber's partition lists the senders of its parked events | It needs no chain and one hop less. But the relay stays listed after its owner removes the subscriber, which is the documented way out. |
| A block has a flag "congested" | Nobody can send through the relay, so it never gets the block that clears the flag. |
| **A block names its lowest congested subscriber** | The partition drops the pair by itself once that chain is no longer listed, and the removal's own block clears it. |

Only inboxes make a subscriber congested. If congested relays did too, two that subscribe to each other would stay listed forever.
I first also refused a publication of a listed chain. That is redundant, because its events name the congested recipient, and it delays the first publication after a removal.

## Bytes per payment

The limit is 300, also when both accounts are cold. Each block keeps its parent hash and its state hash, 128 bytes per payment in all:
statements rely on the first, and P2 on the second. The rest is saved elsewhere.

- A checkpoint is a flag on an ordinary block, and the manifest leaf commits to the state hash directly. So a joiner needs no block to verify a row.
- A block omits the messages that follow from its inputs, an operation's chain and a message's recipient. A message omits its usual payer, leg and data.
- Each arrival is in the body once, in its block, with its sequence.

| Workload, without certificates or references | Bytes of body per payment | Checkpoints per payment |
|---|---|---|
| Corvane, 6 partitions | 223 | 0.25 |
| Corvane, 24 partitions | 233 | 0.25 |
| 8 million chains with random 64-bit IDs, uniform payments | 298 | 1.99 |

Version 3 receives 379 with votes (from the earlier review). **The cold case has no margin.** A certificate adds about 5 bytes per payment at 400 per batch,
and years of history add about 8 to heights and sequences (both estimated). I expected a history store to save 64 by dropping the parent hashes, but [a cold account's is not in the same segment](version-4-history.md).

## What stays shared

Headers, certificates, operations, epoch records and receipts keep their types and their earlier encodings, so voting, the log and receipts need no second form.
A block of the admin chain is even hashed as in version 3. That is a special case in the format, but it keeps one `EpochChange` proof for the whole chain of trust.

An epoch record's new fields follow a flag, and not its protocol version. A version 3 network can already certify a record that names version 4, and that must still decode.

Genesis first had no roots for streams and state, and height 0 was a special case in the restore. A test network's past needs a certified
outcome log, so genesis now has them, and the special case is gone.

## Reserved for later

The account rules have operation kinds, results, a status, and fields in the extension and the epoch record. Idempotency keys get a second log per partition and not a map per chain,
because they must expire on idle chains and share a budget. The draining epoch of the upgrade has no field yet.
[The rules as built](account-rules.md) changed the formats of holds and keys.

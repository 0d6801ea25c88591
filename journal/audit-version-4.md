# The audit of protocol version 4

**Problem.** The audit's model was a set of counters for each pair of chains. Version 4 has no such counters, its blocks do not list
their outgoing messages, and a payment can be acknowledged while it is still parked. So neither the replay nor the start from state worked.

## How much to model

| Option | What it shares with the node | Result |
|---|---|---|
| Feed the old checks with the blocks that the client expands | The derivation of outgoing messages | Rejected. "Each leg is sent" would compare that code with itself. |
| Own streams and inbox only | Encodings | As strict as before, but a wrong refund, result or outcome would pass. Outcomes decide `EXPIRED` and `CREDITED`. |
| Also accounts, outcomes, congestion and checkpoints | Encodings, the accumulator and the Merkle map | Chosen. It recomputes every root of a header, so it also tests the specification. |

Records are left out, because they would make the audit hold the whole state. The manifest root is computed once, for the last batch, from 32 bytes
for each chain. The genesis package could supply the generated records and outcomes of a test network, but it builds them with the node's libraries. So those hashes stay unchecked there.

The checks of batches, blocks, operations, messages in flight, clients and traces exist once. A partition gets its version 4 model at its first batch
of that version, and must have empty outboxes then. An upgrade still has to give that model the derived checkpoints, and an audit from state must
then take the version from the nodes instead of from genesis.

## What the second implementation found

It was written from the pages, before reading the executor, and run on random histories that the executor built.

- It disagreed in one rule: a committee change is also declined if the batch's epoch is not the admin chain's. The page did not say so.
- A comparison with the executor showed one more: the registrar can open a chain again whose key only version 1 accepted.
- These were guessed right, with the help of the older model and the formats' comments, and were not specified: the size that meters an operation, which enters the state hash;
  the results of approvals and quotas; the size of the outcome log; and which of the two forms a checkpoint must take.
- The page's rule for `CREDITED` could never hold for a relayed leg with both hops in one partition. The code was right.

All are now in the specification. No fault of the executor was found.

## Acks

An ack must repeat what its destination had certified. Keeping every header would grow while a source is halted, so the destination keeps one entry for each
change, from the one last acknowledged. The first rule looked that entry up by height alone. A test showed a false alarm: an ack may name a batch that a recovery
discards, and the new generation reuses the height. The lookup now also needs a timestamp no later than the ack's.

## From state

Listing each sender's outbox misses parked payments and the refunds of height 0, so the supply cannot add up. `ListQueue` lists streams and the inbox instead, with one
call for each pair of partitions rather than for each sender. A node does not know when a rebuilt message was sent, so these payments have no time.
Counters for each pair of chains no longer bound the confirmed payments. The streams' lengths and the payers' heights do, more weakly. The comparison of balances is unchanged.

## Measurements

All measured on a shared 32-core machine, with 4 validators and an archive.

| Audit of 400,000 payments, 20,000 chains, 4 partitions; three alternating runs | CPU time | Peak memory |
|---|---|---|
| Version 3 | 4.7 to 4.9 s | 252 to 266 MB |
| Version 4, which recomputes the hashes | 5.9 to 6.3 s | 253 to 265 MB |

The model takes 37% of that CPU time, and receiving, decoding and verifying batches 31%. It was not tuned.

| Scenario on version 4 | Result |
|---|---|
| 300 merchants with 4,000 held payments each: `go test ./test/scenarios -run ManyMerchants -merchants 300` | Four validators restored in turn in 4.5 s, and 1.2 million payments delivered in 2.7 s |
| The demo, built with a rebuild that drops one message on every validator | Each logs the exact position and fetches it in 0.5 s. All 4,000 arrive. |

That second run first stalled. The injected hold of delivery also dropped the requests for gaps, and the demo did not wait for them, so it wiped the
last copy. All four validators reported the gap and were not ready, as specified. The archive had the message, but nodes ask only members.

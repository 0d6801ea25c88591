# Receipts that prove one leg

## Problem

A receipt held whole blocks. That of a 10,000-leg payroll contained 30,153 references (measured).

## Options

| Option | Result (reasoned unless marked) |
|---|---|
| Make each message and ack a leaf of the messages root | A sibling is the hash of another leg, of which the holder knows all but a recipient and an amount. An ack does not tell a credit from a refund, and a declined transfer has no message. |
| Salt those leaves | Every delivery would carry salts, and the header's body hash and blocks root would still confirm guesses in a quiet batch. |
| Derive salts from the body alone | A block of a placeholder chain has no secret in it. |
| **A separate salted list, a nonce from the leader, and a header hash over a redacted header** | Chosen. Delivery, blocks and state hashes do not change. |

A leader can choose a weak nonce, but it could publish the batch as well. The salts are one AES-CTR stream instead of one hash each.
The operation's digest covers every leg, so a receipt yields it only for a transfer with one leg.

## Cost

`BenchmarkPaymentsRoot`, three runs on a busy AMD EPYC: 608, 624 and 646 ns per payment for both of its entries, and 7 allocations
per batch (measured). That is about 1% of a payment's 70 us (estimated). Replay of certified batches skips it.

## Decisions that followed

- A version 1 batch has no such list. Its receipt is refused unless the caller asks for whole blocks, because a warning would not travel with the file.
- The header also names the protocol version. A node replays batches from before its trust root without their epoch's record, and would have applied the rules of version 1 to all of them.
- A node with a later trust root fetches the earlier committee changes from a peer, and accepts them only if they end at its own trust root.
- A receipt still shows its leg's index, block heights, and the number of entries in each batch.

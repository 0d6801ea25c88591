# Reads, proofs and credit lookups on version 4

## Problem

The API, the Go client, receipts and statements read `protocol.Block`, and trace credits by the sequence numbers of channels.
Version 4 has other blocks, derives their outgoing messages, and has no channels. 18 files of the API and the client used the old types.

## One form of a block

None of the rejected options was built.

| Option | Why not, or why |
|---|---|
| An interface for blocks | It changes `client.BlockProof` and `client.CertifiedBatch`, which programs use, and every reader with them. |
| A second set of readers | Two copies of the searches, receipts, watches and statements |
| **Expand a block to `protocol.Block`, which retains its original for the hash and the encoding** | Chosen. Most readers did not change. A node expands a batch only when a reader asks for its blocks. |

The cost is a nil check in the hash and the encoding of a version 3 block, and 16 bytes in each. The golden digests are unchanged.
`protocol.FindCut` would have accepted an expanded batch and found a wrong cut, so it got a check of the version.

An unverified proof is expanded before its hash is checked, and a forward with 64 subscribers grows about 60 times (estimated).
So the decoder counts the messages first, and refuses more than a batch can send.

## The sequences of outgoing messages

A block's hash does not cover them: they depend on the batch's earlier blocks. Two readers needed them.

- **Receipts** linked a sent message to its consumption by sequence. A leg has at most three messages, each of another kind, so they now link by that, in all versions.
- **The search for a credit's block** needs the sequence, to tell "not consumed yet" without a scan of history.

| Option for the search | Why not, or why |
|---|---|
| Put unverified sequences in the proof | A faulty node could make a host report `SENT` for a credited payment. |
| Search by leg | A stalled credit would cost a scan from its sending to now, and `PRUNED` instead of `SENT`. |
| **The validator's own nodes state them, and other nodes prove them with the batch** | Chosen. A lookup in pruned history downloads one batch more for each block that sends a payment. |

## Tracing credits

My first plan was a new trace over the outcome log, with `Partition.FindDelivery`. That needs a leg's exact sequence, and an outcome has only
the range of a payroll's legs in each stream. With "no message of the range is parked", one stopped recipient would hide all other legs.

The inbox keeps each sender's messages in order. So "the consumed prefix, or one less than the sender's first parked message" has exactly the meaning of a
channel's `received`, and the existing trace works on stream positions. It needed two more facts: whether the log has a refund of the leg, and when the
credit was sent. The log's start takes the role of a channel's last refund: a credit that may be older is `OUTCOME_UNKNOWN`.
The scenario tests require that both ways agree.

One answer must come from one batch. With the kind of an unopened chain from one batch and `received` from a later one, a credit that followed the opening would read as refunded.
So these reads run on the event loop, and only the inbox's pages are read outside it.

## Inboxes in status

An ack of version 4 means "consumed or parked". With a stopped recipient, the outboxes were empty, `delivery explain` reported no undelivered message, and no alert could fire.
A parked message now counts toward the age of the oldest undelivered one. A separate metric and alert would have needed a second runbook entry for the same action.

## Result

The first run of the two process suites of the API on version 4 had nine failures (measured). Four tested limits that version 4 lacks, two needed its audit, and one assumed the size of a proof.
Two were real: the payroll's dry run decoded a state of version 3, and a subscription to an unopened chain gave an unknown result instead of a refusal.

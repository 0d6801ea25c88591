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
The scenario tests required that both ways agree, until the review below deleted the first.

One answer must come from one batch. With the kind of an unopened chain from one batch and `received` from a later one, a credit that followed the opening would read as refunded.
So these reads run on the event loop, and only the inbox's pages are read outside it.

## Inboxes in status

An ack of version 4 means "consumed or parked". With a stopped recipient, the outboxes were empty, `delivery explain` reported no undelivered message, and no alert could fire.
A parked message now counts toward the age of the oldest undelivered one. A separate metric and alert would have needed a second runbook entry for the same action.

## Result

The first run of the two process suites of the API on version 4 had nine failures (measured). Four tested limits that version 4 lacks, two needed its audit, and one assumed the size of a proof.
Two were real: the payroll's dry run decoded a state of version 3, and a subscription to an unopened chain gave an unknown result instead of a refusal.

## Review for wrong answers

A review that did not share the author's context read the receipts, the read floor, the proof decoder, the trace and the columns of version 4.

| Find | Evidence (measured) | Fix |
|---|---|---|
| A receipt with whole blocks linked its steps by leg and kind alone, in all versions. | A consumption by another recipient, with the same payer and operation ID, gave `CREDITED`. That needs two certified histories of one ID, as after a recovery that has discarded a batch. | The link also has the sender, the recipient and the amount, and the sequence wherever the proof has one. |
| A damaged segment could hang its reader. | With a count of 2^62 and an exhausted column, the test ran into its timeout. Every list item of versions 1 to 3 adds a byte, so the body's size had bounded each loop. A peak or an operation of version 4 can add none. The certificate that selects the format is not verified yet, so a network of version 3 was exposed too. | A list ends at an item without a byte. 100,000 randomly damaged pairs of bodies then gave no hang or panic. |
| `Partition.FindDelivery` repeated the rule of `ReadMessageState`, for tests only. | | Deleted. The scenario tests use `ReadMessageState`. |

On version 4, two histories that agree in payer, ID, leg, recipient and amount can still be mixed in one receipt. A receipt of single entries has never had a sequence either.

These checks found nothing:

- **Stored receipts** (measured). Networks of 444d282, f5c4ce1 and 0e0bb7a each paid over 13 routes: direct, to the payer, through a relay, through the payer, to the relay, and refunded at each hop.
  For all 65 receipts, in both formats where the release has both, this release gave the same status and steps as the one that wrote them.
- **Answers on version 4** (measured). 12 routes gave the same status to a repeated submission and to a lookup when fresh, after a SIGKILL of all nodes, after the outcomes had expired, and after another SIGKILL.
  An ID that never executed was pending and then expired, and a declined one stayed declined. No history was pruned in this run.
- **The read floor** (reasoned). A read that continues after an interruption keeps the minimum from its start, and checks freshness before it answers.
- **`EXPIRED`** (reasoned). A lookup reads the batch's time, then the outcome, and then the log's start. The start only grows, so an outcome that expires in between leads to a search of history.
- **`CREDITED`** (reasoned). The trace's sequence is an upper bound, and the refund, the kind and the consumed prefix come from one batch. A trace is the answer only if this node has seen the operation's result.

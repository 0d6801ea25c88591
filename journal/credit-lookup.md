# Answering a credit query

`WaitCredits` reported a declined or never-submitted payment as credited. It inferred the credit from channel sequence numbers, which show that
everything sent has arrived, but not that this leg was sent.

The first two options were rejected by reasoning, and nothing here was timed.

| Option | Result |
|---|---|
| Also check the payer's outcome | Not enough. An outcome does not list legs, and `test/answers` showed the same wrong answer for a real ID with another recipient or leg. |
| Blocks only, everywhere | True, but a network that prunes without an archive could no longer report its credits. |
| Blocks or "unknown" for a query; sequence numbers only inside `Submit`, where the node has the operation and its outcome | Chosen. After "unknown", the Go client repeats the operation on f+1 members. |

Sequence numbers still decide when to search, so a backlog in flight causes no log reads. A 16-bit hash of each consumed operation ID selects the recent batches
to read, and each batch answers every query for its credits. That adds 2 bytes per message, or 10 MB at 30,000 payments/s (estimated). Older credits use the lookup of `GetPayment`.

## Old queries starved

The promise check with history stores (seed 20206, race-built nodes, a loaded machine) left two repeated payments without a credit result for 120 s. A pass
searched the newest IDs first and stopped after 0.5 s, so while slow searches kept arriving, the oldest never had a turn: queries from 39:00, 39:02 and 39:06
ended at 41:00, 40:36 and 40:10 (measured). Waiters now go in the order of the pass that first needed history for them. Within one such pass the newest still
go first, because one pruned payment answers for all earlier ones. Oldest first throughout would cost a backlog of pruned payments one search each.

## The recipient on another node

With two nodes per validator and no archive (seed 20211), 48 retries within `outcome_retention` returned `sent` with `OUTCOME_UNKNOWN`, each with its payer and
recipient on different nodes (measured). `Submit` forwarded the wait as a plain query, so the other node did not know that the leg was sent, and needed the pruned blocks.
The node that has seen the outcome now traces such a credit itself. A flag in the forwarded query would have let any caller claim that a leg was sent.

## A restarted sibling

A node ranks a failed node last for 10 s, also one of its own validator. After that node had restarted, traces went to other validators, so their answers were
`indirect` and confirmed nothing. In seed 20218 the blocks were pruned before the 10 s had ended (measured in a reproduction: indirect for 5.2 s, then unknown).
A trace now always asks the own validator first. A killed node refuses at once, and a hung one costs the hedge delay of 0.1 s.

## A backlog in pruned batches

In [seed 20228](promise-check-rewrite.md#seed-20228-overload-then-a-stall-in-the-credit-lookup), each credit of a pruned batch cost one search on the archive. After such a search, a pass with more than
four waiters now downloads the batch, verifies its certificate and indexes it. A failed download ends the downloads of that pass. Concurrent searches were rejected by reasoning: they would
divide the time by a constant, and keep the archive's work per payment.

Measured with one validator, one archive and 5,000 queries for 350 to 540 pruned batches, on a machine with a load of 10 to 100. Each answer's status and batch were checked.

| Build | One search per payment | One per batch |
|---|---|---|
| Plain | 20.7 s; 21.4 s; 3,991 answers in 40 s | 1.9 s; 2.3 s; 2.0 s |
| Race, one run | 1,778 answers in 40 s | 6.9 s |

Three more runs of the old builds were stopped without a result, because the measuring program did not close its stream at the timeout.

# Executing batches outside the loop

## Problem

One loop per partition executed a batch, checked its signatures and only then saw its next message or timer. A leader with a long build sent
no heartbeats, a lagging voter forwarded proposals late, and a voter that was too slow for a lock still checked every signature.
The ledger allows one caller at a time, and admission, delivery, saves and repairs all call it.

## Options

| Option | Verdict |
|---|---|
| Two loops, one for consensus and one for the ledger | Not built. The mempool, delivery and the proposer ask the machine about leaders and blocked chains, and each question would need a snapshot. A vote needs a hop to the ledger's loop and back for its excluded chains (P3). |
| A ledger that admits readers during an execution | Not built. Execution loads and refuses chains, so every table would need a lock. |
| **One loop, and a gate that holds the ledger's other callers during an execution** | Chosen. All code gets the gate as its loop, so it is safe by default. Three kinds of task bypass it. |

The first draft let votes bypass the gate too, with excluded chains recorded before each execution. The only vote that can be due during an
execution is for a competing batch or a retransmission, so signing now waits for the gate, and the copy is gone.

An execution starts only after the requesting task has returned. Otherwise the rest of that task would race with it.

## Result

`cairn bench voter`, alternating, on a shared machine; us per payment, **measured**: 62.0, 67.0 and 81.3 before (2ec024a), and 61.5, 84.2 and 78.1 after
(c7703cf, which also has [the early signature check](signature-stage.md)). The machine's speed changed by more than any difference, so there is no
measured gain or cost in CPU time. In a profile, the loop's goroutines now take 17% of the voter's CPU time. Half of that is the signatures of locks and certificates.

In virtual time, a leader whose build takes 1.5 round timeouts keeps its round (`TestHeartbeatsContinueWhileTheLeaderBuilds`).

A voter's round timer now also runs during its own execution. It can time out there, where it used to vote late. The timeout then grows and the next batch is halved.

## Not deleted

| Mechanism | Why it stays |
|---|---|
| Compute slots, urgent runners, extra threads, the time slice | They answer Go's lack of priorities between partitions and readers, which this change does not touch. Their gains were measured on [40 machines](compute-slots.md) and [for reads](reads-outside-the-loop.md), and a shared machine cannot refute those. |
| The peek lock | It is what publishes a commit to readers. An execution does not hold it. |
| A joiner's deferred votes | They save CPU time, not waiting. |

Admission and forwarding still wait for an execution, and the commit runs on the loop.

# What the simulator can detect

A simulator that passes proves little until deliberate bugs make it fail. Each bug below was applied alone, with a build overlay,
and run on seeds 1 to 100 (all measured).

| Deliberate bug | Failing seeds | Reported as | Package test that also fails, where one was run |
|---|---|---|---|
| No outbox rebuild at start | 0, then 8 | Outboxes never drain | `TestOpenRebuildsOutboxesWithoutOldBatches` |
| No fence | 3 | Conflicting votes | |
| Lock adopted without a sufficient set of timeouts | **0** | | None in `consensus` at the time |
| Vote sent before its fsync | 100 | Vote before its batch was durable | |
| No state hash check of a snapshot | 3 | A node stops without a storage fault | `TestEveryByteOfAHeadIsVerified` |
| A worker continues after a failed save | **0** | | `TestFailedSaveStopsOneChainUntilRestart` and two more |
| No duplicate check on delivery | at least 4; the run was cut short | Outboxes never drain | `TestMoneyIsConservedAndEverythingAppliesOnceAcrossRestores` |
| No check of delivery proofs | 3 | An ack covers an unconsumed message | |
| No check of owner signatures | 4 | An unsigned operation is certified | |
| No locking rule | 3 | A vote breaks a lock | |
| No excluded chains | 14 | A vote covers a stopped chain | |

The missing outbox rebuild first went unnoticed. After healing, the run made every chain pay before it required empty outboxes,
and those payments restarted the stalled deliveries. Outboxes must now drain first.

A vote before its fsync was not expected to cause a double vote, because the fence covers a lost vote too. The checker
therefore opens a crash copy of the voter's log when a vote is sent.

The checker does not see which saves failed, and a node that continues after a lost save is later repaired from peers, so that bug
is left to the ledger's tests. Skipping the wait before a lock adoption needs a mass wipe just after an unseen certificate, with the
only surviving signer cut off between its fence answer and its timeout. Random schedules did not produce that.

## Speed

A signature is the key followed by the digest, and the store is a map. A seed then takes 0.16 s of CPU for 12 s of load and about
120 certified batches.

## Fresh seeds

All **measured**, with no failure: 130,400 seeds from 5,000,000 upwards on 243 VMs, shortly before 654713a, and
seeds 9,000,000 to 9,019,999 at that commit. Earlier commits passed 32,500 more. The simulator has no model of CPU time, so it
missed both [faults under overload](scale-out.md#on-separate-machines).

## An operator that waited for a retired node

Seed 20011817 reported no recovery although every node was ready. The simulated operator submits a committee change only once the
newest node has bootstrapped, and that node had been wiped and then retired. It no longer waits for a retired node.

## Mass wipes during a committee change

The mass wipe was skipped while a change was pending, although the manual said that changes overlap every fault. It now wipes one
member less than the smaller of the two quorums. **Measured:** seeds 40,000,000 to 40,010,499 pass, with 172 such wipes. Documenting
the gap instead would have left the case untested.

## A repair bug that no seed found

A save between two steps of a repair replaced the worker's latest checkpoint (fixed in ffad111). The simulator missed it for two reasons.
A run has about 120 batches and a step had 256, so the first step passed every old checkpoint. And a chain that is wrongly refused is fetched from a peer,
after which every check passes. Seeds now draw a step of 2, 8 or 256 batches, and a refusal without a storage fault is a violation.

| With the fix reverted, seeds 1 to 500 (**measured**) | Failing seeds |
|---|---|
| Only the check of refusals | 0 |
| Only short steps | 1 |
| Both | 14 |

The process tests had the same two gaps. `TestChainStoppedAcrossManyCheckpointsIsRepairedFromTheLocalLog` now exists in the simulator and in `test/scenarios`.
Five versions of the process test ran under load, and detected the bug in only 5 of 34 runs: if the save of the newest checkpoint ends before
the last step, it restores the record that was overwritten. Without load that step has the checkpoint itself, and 8 of 8 runs failed with the bug.

We looked for other recoveries that could hide a bug, by counting the warnings of honest nodes with intact stores in 2,000 seeds. None discarded its log or failed to prove a message.
Six seeds had an unusable savepoint; in the three that we read, the node had crashed during a restore, after resetting its log.

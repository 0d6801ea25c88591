# `resume` created or destroyed money

**Found by** an independent model tester, who reproduced a known limit. Both archives were catching up when every validator lost its disk. After the
documented resume, a supply of 100,000,000 totalled between 99,995,315 and 100,009,130, and later payments on some channels vanished.

**Cause.** Each partition resumed at its own last batch, and nodes accepted no other.

**Fix.** `resume propose` names the [latest consistent cut](repeated-recovery-discards-more.md) of the batches that the waiting nodes hold, which they serve through
`GetRecoveryLog`. The node that receives the statement computes the cut again, and refuses any other. Members pass the statement on. A node that knows a later
batch saves the statement, restarts its services, and ends its log and its store at the cut before it opens them.

| Option | Why not |
|---|---|
| Refuse uneven ends | Without a history store there would be no way to resume. |
| Cut each disk with an offline command | Every archive and old member needs it, and the empty members have copied the uneven ends by then. |
| Roll back a running replica | Its ledger, index, caches and consensus state all assume that heights only grow. The start path needs no such assumption. |
| Let every node compute the cut | A thousand nodes would each download the tails of all partitions. |

These were rejected by reasoning, and not built.

**Test.** `TestResumeDiscardsACreditWhoseDebitIsLost`, which also submits a signed statement with uneven ends.

**Cost** (estimated). `propose` and the first `submit` each read the tails, and up to one operation TTL of earlier batches, which may take minutes at the peak rate.
`propose` needs the permission `read-all`. An archive whose savepoints all follow the cut executes again from a stored snapshot, or from genesis without a store.

**Limits.** `propose` refuses a cut that would undo a committee change, or shorten a partition that is still running. Its message names the remedy.

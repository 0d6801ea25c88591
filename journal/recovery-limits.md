# Losses that no recovery rule can prevent

Each row gives two executions that the remaining nodes cannot tell apart. In one, continuing is required. So any rule either loses data in the other, or breaks that requirement.
The guarantees state these as limits, and tests named `TestLimit...` show them. All of this is reasoned.

| Loss | The execution that looks the same | What a rule would have to give up |
|---|---|---|
| All voters of a batch without the durability margin are wiped. | None is needed: no copy exists. | Confirming with a bare quorum, and so tolerating f crashes |
| Every machine returns to an image, and no archive or store has a later batch. | A power loss at the instant of the images. Every byte that a node can read is equal. | Resuming unattended after a power loss |
| More than f machines return to images, and the others stay down. | A power loss at that instant, after which those machines are dead | Resuming with one dead machine |
| The images' later batches are only in an unreadable store. | A power loss with the store down | Resuming during an outage of the store |
| They are in readable segments whose committee change is unreadable. | A power loss, and objects that anybody with write access to the store has made up. No known committee verifies them. | Letting only verified evidence demand governance |
| Running partitions confirm payments while one that has lost batches is down. | An outage of that partition with its disks intact | That one partition's outage stops no other. Payments until the silence is noticed would still be lost. |
| A statement gives up a batch that survives only as a lock, after a quorum has lost its logs. | The quorum certified another batch at that height, and reported a payment of the locked one as expired, which is final. | That an expired payment never executes |
| The sole member of a committee returns to an image from before the committee grew, and no later member reaches it. | A power loss of a network that still has one member | Restarting a network of one member. A production genesis therefore needs four. |
| A new node follows retired keys while it reaches no honest node, or at most a third of its listed validators. | The real network, in which those keys never retired, and the others are faulty | Joining from genesis without a recent trust root |
| An archive serves a backdated fork below batches that no node has. | An honest archive with the same gap. A forgery needs a retired quorum, and then too few current members have voted below the gap to endorse either history. | All history before such a gap, for good, including its only copy |

Two of these could be narrowed, at a price that users would notice more:

- A counter outside every machine, which each batch advances, would expose any rollback. It would be a single point of failure on the path of every payment.
- Consuming no message before an archive has its batch would keep a resume from discarding other partitions' payments. Every payment would then depend on an archive.

The rollback of the only archive, after the validators have pruned, is a known issue and no limit. The batches in between exist nowhere, so no state in there can be rebuilt, and a partition that has used a lost batch
there must end before the gap. But in version 4 the streams' accumulators could prove that it has used none, and `FindCut` does not read them. Proposing the earlier cut by itself was rejected: that gives up confirmed payments
on missing evidence. `cairn resume propose` names it as the operator's step, which `TestSilentRollbackOfTheOnlyArchiveResumesAtItsEnd` follows.

One limit is no loss: payments keep their order only on each route. A direct payment that waited for an earlier one through a relay would let a stopped relay [stall payments that do not involve it](bugs/relayed-payment-overtaken.md).

The cut check of version 4 prevents none of these losses. It keeps them from changing the supply.

Earlier entries have the details: [machine images](bugs/machine-images-continue-silently.md), [a partition that stays up](bugs/intact-partition-spends-a-lost-credit.md),
[the locked batch](bugs/resume-discards-lock-of-waiting-partition.md), [the unreadable committee change](bugs/unreadable-committee-change-hides-rollback.md).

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
| The batches between a rolled-back archive and the validators' logs have used a lost one. | None is needed: every later state includes that use, and no earlier one after the archive's end has a copy. | Pruning |


Two of these could be narrowed, at a price that users would notice more:

- A counter outside every machine, which each batch advances, would expose any rollback. It would be a single point of failure on the path of every payment.
- Consuming no message before an archive has its batch would keep a resume from discarding other partitions' payments. Every payment would then depend on an archive.

## Retired keys

Let a quorum of epoch e and its governance have signed two different committee changes, X and Y, with a history after each. A node's trust root is e. Which of the two was
signed first is in no byte, because the forger chooses every timestamp and length. So each execution has a mirror image, in which X and Y swap their roles.

| | Misled | Mirror image, in which the node must continue |
|---|---|---|
| A new node has followed X, and at most a third of its listed validators show Y. | Y is real. The listed validators that show X are retired, or the rest are unreachable. | X is real, and at most f of its members are faulty and have the retired keys. Progress requires that they cannot stop the node. |
| An archive has the start of X, then a gap that no node can fill, and then the present committee's batches. | The real history differs from X before the gap. Only the parent hash of a batch in the gap would show that. | X is real, and the archive has its only copy. Withholding it loses irreplaceable history. |

The node's inputs are equal in both columns, so it does the same in both. 0e0bb7a promised that a node is misled only "for as long as it reaches no honest node", and listed the first row
as a known issue. That sentence and the promise of progress cannot both hold. `TestForgedCommitteeOfAThirdOfTheConfiguredValidatorsStopsNoOtherNode` runs the first mirror image.

## Two waits that 0e0bb7a did not have

| Wait | Continuing is right if | It is wrong, with the same answers, if |
|---|---|---|
| A cold partition waits for another, however late that starts. | The other has its disks. | The other has consumed a message that this one has lost. Continuing sends that money again. |
| Restored members need f + 1 records of an archive's end, where one sufficed. | That end is the last batch. | The one member and the archive stopped early, and a quorum, whose records are gone, confirmed more. |

0e0bb7a continued in both columns, and listed the first loss as a known issue. Waiting for a partition's *restore* is not necessary in this sense, and is a known issue.

## The rollback of the only archive

After the validators have pruned, a resume could keep nothing after that archive's last batch, because `FindCut` could not read the batches in between.

| Case | Now |
|---|---|
| They have used no lost batch. | They are kept. The record of the first savepoint after them has each consumed prefix and ack, and its header authenticates it. The source's sent accumulator is extended from its own savepoint to that length. |
| They have used one. | The limit above. `--discard-gap` ends the partition before them. It is a flag, because an absent batch may still return. |
| The source has no savepoint up to its cut, the epochs differ, or a source that has continued has the messages unacknowledged behind its savepoint. | Nothing is proved, so the flag is needed too. The last two need a gap that ends within seconds of a committee change or a backlog. |

The nodes' tips were the first idea. They need a fence with a result, and show nothing if a lost batch was first used after the gap.

The former remedy, a wipe of that partition's members, had a passing test and did not work (measured). A few seconds after its start the archive restores a state after the gap. It then reported no
earlier state, and no statement could be proposed at all. The test had proposed within those seconds, and now waits for them to pass.

## Others

One limit is no loss: payments keep their order only on each route. A direct payment that waited for an earlier one through a relay would let a stopped relay [stall payments that do not involve it](bugs/relayed-payment-overtaken.md).

The cut check of version 4 prevents none of these losses. It keeps them from changing the supply.

Earlier entries have the details: [machine images](bugs/machine-images-continue-silently.md), [a partition that stays up](bugs/intact-partition-spends-a-lost-credit.md),
[the locked batch](bugs/resume-discards-lock-of-waiting-partition.md), [the unreadable committee change](bugs/unreadable-committee-change-hides-rollback.md).

# One rule for recovery

## Problem

Thirteen known ways to lose data were listed, and three changed the supply. Each earlier fix had added a case: eight conditions for a resume statement, three waits
between partitions that ended after 30 s, a member that denied a certificate only after 250 ms or 1.75 s, and an exemption for the last batch of an epoch.
`cairn resume` told these states apart by searching error messages. The simulator had neither resumes nor validators of several nodes, so only process tests reached them.

## Decision

Package `recovery` judges one partition's history, combines the partitions, and checks version 4's cut. [The manual](../docs/internals/recovery.md) has the rule.
The signing fence, the replica, the simulated operator and `cairn resume` use its functions and causes.

| Change | What it closes by itself (each shown by a test that expected the bug before) |
|---|---|
| Waits between partitions end on evidence only | A partition that starts late changes the supply. |
| A member says at once that it is no witness, in every state of its fence, and every node needs a witness of the highest answer | Three ways in which a certificate without its batch passed |
| No exemption for an epoch's last batch. A future member saves its voting state at that batch instead. | A second restart ends the demand for a statement. |
| An archive saves the end of a store that it could not append | A restart without the store forgets that end. |

## What the model found

The model is two exhaustive explorations in Go, not Spin, so that it runs the shipped functions. All figures are measured.

| Exploration | Size | Result |
|---|---|---|
| One partition: four members of ten kinds, and an archive of six | 4,290 disasters, 0.03 s | No recorded batch is given up. Nothing within the fault model or without answers needs governance. The seven unattended cases are settled. |
| Two partitions, 4 batches and 2 crashes, as in CI | 43,508 states, 0.2 s | No cold partition votes on a changed supply, every recovery restores it, and every consistent start resumes. |
| 5 batches and 3 crashes; 6 batches and 2 crashes | 1,459,714 and 1,201,160 states, 9 s each | The same |

- **169 of the 4,290 disasters are settled on an old batch,** because no node that answers has a later one. So no rule about one partition conserves the supply, and the
  second exploration lets each start choose any batch that its partition has ever had.
- **Each part is needed.** With waits that expire, a cold partition votes unchecked after 128 states. Without the cut check the supply changes after 796, and with lengths but no accumulators after 14,257.
  The last needs two rollbacks: a source sends one message, returns to an image, sends another, and then gets its first disk back.
- **The rule has an assumption that the design did not state.** If a running partition may consume a proof of a lost batch after the source has passed its cut check,
  the supply changes (7,514 states). A mismatch shows only once the source has sent as many messages again. No check at a start can see a later delivery, and a silent rollback raises no generation.
  [Voters now reject such proofs](cut-check.md), and the model keeps the counterexample as a weaker rule.

The model does not cover committee changes, locks or the exchange of reports. Table tests cover the first, and the simulator the others:
20 combinations of a disaster and a node count with 75 seeds each, and 300 seeds of ordinary faults with several nodes per validator. Two runs failed, because the test took an archive for current
that lacked a batch whose certificate the members had formed from broadcast votes. The rule's refusal was right.

## Options that were rejected

All by reasoning; none was built.

- **Fence queries to the other partitions' nodes.** With 32 nodes for each of 40 validators, every node would connect to 1,280 others. Members relay their siblings' states instead, over existing connections.
- **A ban on appending to an intact log before the partition is settled.** Its purpose is that fetched batches never become evidence, and the witnessed height already keeps that rule.
  With the ban, a member could not show that an archive has the body of a certificate, so a sole partition on backups would need governance, and a member with a damaged store could not restore.
  The witness therefore stays, without its timers.
- **Reporting "settled" during the fence's grace period,** as before. An absent member can still bring a later record then. The price is that one dead node now delays all partitions by 30 s after a power loss, and not only its own.
- **Letting f + 1 settled members override a sibling's refusal.** With two of four refusing, the partition is halted, and the others would run until the second refusal arrived. Only passed fences override it.

## Wrong guesses

- Gating the votes seemed enough. But a member passes its fence on timeouts alone, or by fetching old batches, and later starters take f + 1 passed fences for a running partition. A waiting member now holds its fence.
- The rule was expected to replace the gossip of statements among data holders, and the search for a cut. Stored networks of versions 1 to 3 have no generation and no stream prefixes, so both stay.

## Costs

- After a cold start, a partition that never starts blocks all others. Before, they ran after 30 s.
- Restored validators need f + 1 progress records to continue from an archive unattended. One sufficed before, although it can be from a member that stopped early together with the archive.
- Beside the previous release, a member whose sibling is dead hears only upgraded members. The earlier ones still end their waits after 30 s.

## Open

- Before version 4 nodes have no tips, so a silent rollback of partitions to different instants, or a faulty witness, can change the supply.
- Wiped members can forget an expired statement. [A generation that votes sign](generations.md) ends that in version 4.
- [Some losses cannot be prevented](recovery-limits.md).

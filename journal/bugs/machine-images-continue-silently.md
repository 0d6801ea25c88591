# A quorum on machine images continues silently (open)

**Found by** independent model testers of the [progress record](stopped-member-rolls-network-back.md).

**Symptom.** A quorum returns to images that include `launched/`. The other members and the archives do too, or those members stay down for over 30 s.
The partition certifies other batches at confirmed heights, and reports nothing until a node with a later record starts.

**No fix is possible** in the nodes. Compare two runs that are equal up to the instant of the images.

1. In the first, every machine loses power then. At most f members never return, and the others start later.
2. In the second, the network runs on. The same members then start from the images at that same later time.

Each running node has the same disk, clock and messages in both, so it acts the same. In the first run it must continue unattended, because a power
loss and f dead members are within the promises. So it continues in the second.

**Rejected by reasoning.** A longer wait can be outlasted. Waiting for every member lets one dead machine block the restart after a power loss.
Demanding a statement after a long downtime also stops the first run. The evidence has to be outside the images: an archive, which every such restart waits for.

**Tests.** `TestKnownBugImagesOfEveryMachineContinueSilently`, `TestKnownBugImagesOfAQuorumContinueWhileTheLastMemberIsDown`.

**Later.** The open part is [a limit](../recovery-limits.md), and its tests are now named `TestLimit...`.

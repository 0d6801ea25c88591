# What the signing fence and the durability margin needed beyond the first design

## Problem

The first design argued safety for one committee, and treated a lock as a header hash. Implementing it showed four gaps.

## Changes

**A lock implies its body.** If a wiped member could adopt a bare lock and become intact, a second mass wipe could
leave a lock whose body nobody has. A node now takes a lock only after logging the body, and a timeout counts
towards adoption only once the node's lock is as high as that timeout's. This also bounds memory over many rounds,
since unlocked proposals can be dropped. Found by reasoning.

**A pending committee change needs answers from both committees.** Judging answers only in the committee that owns
the highest position is unsafe. The certificate of the switch can reach the new committee alone, which then advances
while the old one still reports the height before. Answers now carry the latest known epoch. Found by reasoning;
`TestFenceNeedsAnswersOfPendingCommittee` covers the rule.

**Retired keys must not halt a partition.** Halting on any two conflicting certificates would give a retired
committee that power. Certificates of an epoch that the partition has left are ignored.

**An empty answer can become stale.** A scenario wiped every disk and then restored one backup. A node learned the
certificate from a third party, kept the old empty answers, set its fence at height 1 and served a read at height 1
after height 5. With at most f intact answers, the fence is now at least the highest known certificate.

## Cost of the margin

Time per batch, **measured in simulated time** over 300 back-to-back batches, with 0 to 4 ms per message, write and
validation. Real delays have longer tails, so this is a lower bound.

| Members | Without the margin | With it |
|---|---|---|
| 4 (waits for 4, not 3) | 17.0 ms | 18.6 ms |
| 40 (waits for 31, not 27) | 18.6 ms | 19.4 ms |

Locks do not wait for the margin, because they move no position. Certificates are trimmed from 31 votes to 27 before
release, which saves every verifier 13% of the signatures (computed).

## Making the checks able to fail

All numbers here are measured.

- **Wrong guess:** that one wipe without the fence, or without adoption, forks four members. Spin searched 5.0 and
  3.2 million states and found no fork. One wiped member is no worse than one Byzantine member. Within f the fence
  prevents only double votes; forks need a mass wipe.
- Uniformly drawn faults detected a removed fence or removed adoption only after 35 to more than 200 seeds. Two
  targeted faults (lose disks in a round that is held open; hide a bare-quorum certificate) and a stricter mutation
  (no timeout carries a lock) brought all four mutations within the first four seeds. The first mutation hid locks
  only from fenced nodes, and an unlocked survivor that learned the lock masked it.
- The first Spin model tracked each timeout and each lock update, for 2 heights of 3 rounds. It filled 8 GB at 82
  million states without finishing. Letting a round end once enough members reach it, and merging the lock update
  into the prepare vote, cut the Byzantine case of 1 height and 3 rounds from 1.04 million states to 0.20 million.
  Three smaller bounds replace the single large one.

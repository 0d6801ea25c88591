# A rolled-back founder certified a second history

**Found by** an independent model tester of consensus.

**Symptom.** A committee grew from one member to four. The founder, on a backup from before the growth, passed its fence before any peer
had answered, served old balances and certified conflicting batches.

**Cause.** In the backup's committee the node's own answer was sufficient.

**Fix.** The [progress record](stopped-member-rolls-network-back.md) shows the rollback of a data directory. For an image of the whole
machine, a sole member also needs the answer of every validator in its nodes file, as it does of every archive. A grace period was rejected,
because a longer delay would bring the bug back.

**Test.** `TestSoleMemberWaitsForEveryConfiguredValidator`.

**Cost.** A sole member does not start while a listed validator is down, until that entry is removed.

## Images with an old nodes file, and two founders

An independent model tester of the fix forked the network again: with an image that includes the old nodes file, and with two founders
in a committee that had grown to seven.

- **Two founders.** The rule now also holds if the nodes file lists more than three quorums of the known committee. Only so large a committee
  tolerates the rollback of that quorum. Applying it to every committee was rejected: one retired entry would block the restart after a power loss.
- **Old nodes file.** The founder refused the keys of the later members. While its committee has f = 0, it now lets an unknown key present
  committee changes, which it verifies. Such a committee waits 800 ms when no member has stayed up, which covers a heartbeat and a redial.

**Tests.** `TestQuorumWaitsForValidatorsThatCouldTolerateItsRollback`, `TestSoleMemberLeavesTimeToPresentACommitteeChange`,
`TestUnknownKeyPresentsCommitteeChangesToASmallCommittee`.

**Cost** (from the constants). A restart of one to three members takes 800 ms longer. Their peer port reads up to 128 KiB from an unknown key.

**No fix is possible** if no later member reaches the founder during the wait. Every input then equals that of a sole member after a
power loss, which must resume, and any longer wait can be outlasted. The second history ends when a later member connects.
A committee of four or more does not accept unknown keys, so a quorum of it on images with old nodes files is not covered.
`TestSoleFounderCannotDetectAMachineImageWhileIsolated` shows the case of the sole member.

So `cairn genesis` now needs four validators (`TestGenesisNeedsFourValidators`). The case remains, as a limit of the guarantees, for a network that an earlier release
created with one member, or that governance has reduced to one with `--reduce-fault-tolerance`. The script that showed it on real processes began with such a genesis, and is removed.

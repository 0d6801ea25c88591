# A planned wipe caused round timeouts

**Found by** model developers: `TestPlannedWipeOfALeaderCausesNoRoundTimeout` failed in about 2 of 25 runs, and once in CI.

**Search** (measured). A patched build logged each choice of a leader and each timeout. Load was the wrong guess: on a busy disk, 132 wipes in a row passed.
The failure needs a *fast* restart. With the data in memory and terms of 200 ms, 34 of 48 wipes failed. With the default 10 s, 1 of 96 did, with the same trace.

**Causes.** The first two explain every failure of those runs. A simulation of consecutive wipes showed the others.

1. A member that was back within its activity window of 1 s had no gap in its voting, so it ranked as fit at once.
2. A restart marks a member unreachable for 1 s. Its first vote cleared that mark only at the leader, which then named it. All others timed out at once.
3. Between two members that had both just returned, a leader could name the one that was still behind its fence.
4. A node reported its withdrawal as complete after 1 s, although a slow leader's proposal that named it could still be open,
   or the certificate with which it had handed over could still be unsent.

**Fix.** The mark restarts the member's time of continuous voting. A certificate with its vote, at least two heights later, clears the mark on every member.
Of two returned members, the one that failed first is preferred. A withdrawal is complete only once the height after it, and after the node's last own height, is certified.
Voters' rules and all formats are unchanged.

**Tests.** `TestMemberThatRestartsWithinItsActivityWindowIsNotChosenAtOnce`, `TestConsecutivePlannedWipesCauseNoTimeout` and
`TestWithdrawalAwaitsAProposalThatNamesTheMember`. With terms of 200 ms, 0 of 96 wipes of the process test now fail (measured).

**A second failure was the test's own.** It ends with a control: one of two unplanned wipes of a leader must cause a timeout. On two overloaded cores, leaders resign every few seconds,
and 7 of 34 such wipes caused none (measured). In the traces that were read, they hit a former leader. The test now pauses the leader, and picks another unless all members still follow it.
Its assertions and its planned wipes are unchanged.

**Cost** (estimated). `maintenance begin` takes up to 1 s longer on an idle partition. After a fast restart, a member is not counted for split checks for 3 s, as after a slow one.

**Not caused by the wipe.** The process test counts every timeout, so a disk that stalls a leader for 5 s fails it too. That happened once, before the wipe, while the machine spent half its time waiting for the disk.

# Open: an isolated wiped node suspends its siblings' votes without a time limit

- **Found by** an independent model tester, by reading; shown by a package test.
- **Symptom.** A wiped node that reaches only its validator's other nodes keeps reporting that it is in doubt. They do not vote, so f
  more faults halt a healthy partition. Nothing is lost. Stopping or reconnecting the wiped node ends it.
- **Cause.** That node cannot tell its isolation from a mass wipe in which the other members have not started yet.
- **Not fixed; nothing was built.** A time limit would let the healthy partition
  [confirm payments that a later resume discards](bug-intact-partition-spends-a-lost-credit.md) whenever the answers take longer.
- **Test.** `TestKnownBugIsolatedWipedNodeAndOneCrashHaltAnotherPartition`.

# Over 16,384 stopped chains on two of four validators stalled the running chains

- **Found by** an independent model tester who followed up leads from reading.
- **Symptom.** After one payment to the last of 20,002 stopped chains, payments between running chains took 6 to 22 s, and some timed out.
- **Cause.** A member's report ends at 16,384 chains. Leaders kept proposing the unlisted chain, the batch got no lock, and the round timeout grew.
- **Fix.** A full report is preceded by a message with up to 262,144 further chains. Earlier releases ignore it, so the fix needs upgraded leaders and reporters.
  A leader tests each chain of its batch against the lists, instead of merging them for every proposal, which a faulty member could have made expensive.
- **Test.** `TestLeaderKnowsTheStoppedChainsBeyondAFullReport`. The original case now has 187 payments of at most 0.2 s.
- **Cost** (estimated). About 3 bytes per further chain, second and member, while that many are stopped. A faulty member can make a node hold 2 MiB per partition.
- **Rejected.** Treating every chain above the last listed ID as stopped would block running chains until a restart, among them both payers of the original case.

# A member of an earlier release vouches for an archive's uneven ends (open)

- **Found by** an independent model tester of the [witness rule](restored-validators-adopt-uneven-archives.md).
- **Symptom.** One validator ran f5c4ce1. Every node was killed while an archive caught up, and every validator was restored without `launched/`. No statement was demanded in 5 of 5 runs,
  and in 4 the balances totalled 49,998,882 to 50,003,799 of 50,000,000 (the tester's figures). The code before the witness rule does the same in any mix.
- **Cause.** An answer without a mark counts as a witness, and one witness suffices. f5c4ce1 answers with the certificate that it has just learned from the archive, and never marks it.
  One faulty member can send the same answer.
- **Repairs considered,** by reasoning only. None was built.
  - Requiring f+1 witnesses. After a power loss with one member down and one lagging, a faulty member could then force a statement by marking its answer.
  - Ignoring the answers of earlier releases. An unmarked answer has the same bytes in both, so this needs a new announcement. After an ordinary power loss during the upgrade,
    the only witnesses can be members of the earlier release, and the restart would need the governance keys. It does nothing against a faulty member.
- **Avoidance.** Upgrade every validator before starting the restored network, or keep `launched/`. Run `cairn audit` before payments resume.
- **Test.** `TestKnownBugMemberOfAnEarlierReleaseVouchesForAnArchivesEnd`. It emulates the earlier release by removing the mark, and shows the continuation without a statement.

**Later.** Nodes of that release no longer run beside this one. A faulty member can still do this before protocol version 4: `TestKnownBugFaultyMemberVouchesForAnArchivesEnd`.

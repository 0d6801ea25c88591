# Open: two more ways in which a certificate without its batch hides a loss

- **Found by** an independent model tester of [the fix for a reconnected survivor](reconnected-survivor-vouches-for-certificate.md).
- **Symptom.** All members but a lagging one are wiped, and an archive has their last certificate without its batch. The partition halts, the others confirm payments, and the later resume discards those.
- **Causes.**
  1. The survivor has restarted and not passed its fence. Only a member that has passed it marks its answer for an old tip.
  2. The wiped members have lost `launched/` too. While a member has stayed up, the answers need to reach only a node's own record, which is then 0.
- **Not fixed; nothing was built.** To try for the first: the rule for an old tip in every state. Members of f5c4ce1 reject a marked answer, so that needs tests of restores during an upgrade.
- **Tests.** `TestKnownBugRestartedSurvivorVouchesForACertificateWithoutABody`, `TestKnownBugMembersWithoutRecordsAcceptACertificateWithoutABody`.

**Later.** Closed by [the recovery rule](../recovery-rule.md). The expected-failure tests named above now require the refusal, under other names.

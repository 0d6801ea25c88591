# Open: with a narrow token and a trust root, the only archive's statement can fail

**Found by** an independent model tester of clients.

**Symptom.** With one archive, a trust root and a token for one chain, `cairn statement` fails with "before the trusted epoch", although the whole period follows that root.
It needs a pruned period, and a last earlier block in a previous epoch. f5c4ce1 returns the statement, because it verifies none.

**Cause.** The proof needs a certified batch between that block and the period's start. [The search for one](trust-root-failed-idle-chain-statement.md) uses `StreamBatches`, which needs `read-all`.

**Not fixed; nothing was built.** No method gives such a token an old certificate without a block of its chain. A header's `EpochStart` does not suffice, because nothing
shows that the earlier block's batch precedes that switch. A fix needs a new field, in which the archive sends the last certificate before the period. Accepting the statement unproven would
restore a wrong answer.

**Test.** `TestKnownBugNarrowTokenCannotProveAStatementWhosePreviousBlockPrecedesTheTrustRoot`.

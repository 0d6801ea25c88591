# An export omitted a chain that was opened just before its end

**Found by** an independent model tester of backups and exports.

**Symptom.** `statement --all` exited 0, and its closing balances were 500 below those of the audit.

**Cause.** Only the local clock showed that the period had ended. A lagging node could supply the list of chains.

**Fix.** Before it lists a partition, the command waits for a certified position at or after the end. The client keeps later reads above it.

**Tests.** `TestExportListsChainsAfterThePeriodHasEnded`.

**Cost** (estimated). One read for each partition, and a wait of up to 10 s if it is behind.

**Failed attempts.** None.

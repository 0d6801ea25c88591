# After a full disk, a resumed export had wrong balances in its summary

**Found by** an independent model tester of the clients.

**Symptom.** `summary.csv` had the line `171,15,10000.172,15,10000.00,10000.15`, and the command exited 0.

**Cause.** An append to the progress file wrote part of a line. Other failing statements freed space, and the next append continued that line.
The next run accepted any line that started with a chain ID.

**Fix.** Nothing is appended after a failed append, and a line counts only with exactly four numbers. Damaged lines of released builds
[are never reused](export-reused-discarded-statements.md). It costs nothing.

**Tests.** `TestNoProgressLineFollowsAFailedWrite`, `TestExportRewritesADamagedSummaryLine`.

# A plain audit failed on a correct network whose archives had a gap

- **Found by** an independent model tester of backups.
- **How it showed.** Exit status 1 and no report: `this archive lacks batches 234-283`.
- **Cause.** The survey chose a replay from genesis by each node's first batch, and ignored its missing ranges.
- **Fix.** It replays only if each batch is on some node. Otherwise it audits the listed state, as documented.
- **Test.** `TestGapInEveryArchiveFallsBackToState`.
- **Cost** (estimated). None.
- **Alternatives and limits.** A gap that no node has noticed yet, such as a store that has just failed, still fails the audit.

# A test of resume statements audited an archive during its rollback

- **Found by** a model fixer of resume statements. `TestRefusedResumeStatementIsSavedByNoNode` failed 5 of 45 runs, with "partition is fenced" or an audit that did not start from genesis.
- **Cause.** A node that holds discarded state restarts its services a second after it learns the statement, and is ready until then. The test took that readiness for the end of the recovery.
- **Fix.** Before its audit, the test waits until every node has applied later batches. The faults, the assertions and the product are unchanged.

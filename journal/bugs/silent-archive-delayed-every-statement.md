# One silent archive of two delayed every statement by 3 s

**Found by** an independent model tester of clients.

**Symptom.** With one archive paused, `statement --all` took 61 s for 320 chains instead of 2 s, which is about 13 hours for 250,000. It was a regression of the
comparison of statements between nodes.

**Cause.** Each statement waited for every archive's answer or timeout before it compared the other archive's answer with the blocks.

**Fix.** If the only archives that have not answered had failed before the statement began, the blocks are read at once, beside the wait for those archives. If they do not prove the statement, as with
a narrow token, the client goes on waiting. Dropping those archives from the candidates was not built for that reason.

**Failed attempt.** Reading the blocks instead of waiting ignored an archive that had recovered, for as long as the chain's later history took. An independent model tester of this fix showed that.

**Tests.** `TestStatementDoesNotWaitForAnArchiveThatHasFailedBefore`, `TestArchiveThatHasRecoveredConfirmsAStatementDuringItsProof`. Only the tester's script shows the absence of the 3 s.

**Cost.** A failure counts for 10 s, so an export still waits 3 s once in about 13 s.

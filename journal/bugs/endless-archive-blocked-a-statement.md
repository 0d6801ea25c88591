# An archive that never ended its answer blocked a statement

- **Found by** an independent model tester, by reading.
- **How it showed.** With pruned validators, one correct archive and a stub that sent only heartbeats, a new client's statement failed at its deadline of 60 s.
  By reading, a correct archive with a hung store stops its heartbeats after 10 s, so it costs only [13 s](slow-stores-fail-statements.md).
- **Cause.** The client compared the one answer with the blocks only after every archive had answered, or had failed before the statement began.
- **Fix.** If such an archive has not answered 3 s later, the client reads the blocks while it goes on waiting. The first confirmation ends both.
- **Rejected.** A timeout for the second archive would fail large statements that the blocks cannot prove, as with a narrow token.
- **Test.** `TestArchiveThatSendsOnlyHeartbeatsDoesNotBlockAFirstStatement`. The statement takes 13 s (measured).
- **Cost** (by reading). If one archive is over 13 s slower than the other, the client also downloads blocks.

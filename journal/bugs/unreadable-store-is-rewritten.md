# A store that failed every read had its segments written again and again

- **Found by.** An independent model tester of the operator's tools, by reading the code.
- **How it showed.** In a test with 5 segments, the archive wrote 228 objects in 50 s.
- **Cause.** Each listed segment that could not be read counted as damaged, and its repair was retried every second.
- **Fix.** After a new object could not be read back, unreadable segments are rewritten only once a minute, until any read of that store succeeds.
- **Test.** `TestStoreThatFailsEveryReadIsNotRewritten`.
- **Cost** (estimated). None in a store that can read any object.

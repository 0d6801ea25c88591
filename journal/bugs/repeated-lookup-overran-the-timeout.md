# A late retry ran 9 s beyond its timeout

**Found by** an independent model tester of the fixes to the client.

**Symptom.** With the only archive paused, `pay --id --timeout 6s` took 15 s. It was a regression of [the repetition of lookups](verification-collapsed-under-overload.md).

**Cause.** Each attempt ignores the caller's context for its first 10 s, so that a result can still be proven after the wait for credits has ended.

**Fix.** A repeated attempt ends with the caller's context. No other fix was tried.

**Test.** `TestLookupTimeoutDoublesOnlyWhileHistoryIsTheLastSource`, case "timeout in a retry".

**Cost.** None.

# Colluding leaders raised the round timeout to 16 s

- **Found by** a model reviewer, by reading.
- **Symptom.** Each leader could triple the timeout, so two that named each other took it to its maximum, and could then hold a round that long without progress.
- **Cause.** Any other leader renewed the limit on growth, including another faulty one.
- **Fix.** The timeout passes three times its configured value only once f+1 different leaders have called for that since it was last lower.
- **Test.** `TestRoundTimeoutPassesItsTripleOnlyAfterMoreThanFSlowLeaders`.
- **Cost** (measured in virtual time). A committee whose steps suddenly all exceed 1.5 s needs f+1 failed rounds to adapt. The table has the time for three batches after every link got the delay.
  Such a network should configure a longer `round_timeout`.

| One-way delay | 4 members | 7 members | 40 members |
|---|---|---|---|
| 0.6 s | 8 s, unchanged | 8 s, unchanged | 8 s, unchanged |
| 1 s | 23 s, unchanged | 23 s, from 19 s | 61 s, from 19 s |
| 2 s | 34 s, from 32 s | 38 s, from 32 s | 76 s, from 32 s |

- **Rejected, by reading.** The transport's round trip time is evidence that no leader controls, but it is the lowest of the last minutes, and omits slow hosts.

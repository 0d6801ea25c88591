# One dead node stalled payroll lookups on its validator

An independent model tester of the API fixes found this regression of [the leases](paused-node-blocked-its-validator.md).
After one of a validator's two nodes was killed, `GetPayment` for 3,000 legs took over 20 s on the other, instead of 0.3 s.

**Cause.** A host without a lease surveyed a quorum for each block search, and surveys are 100 ms apart. Forwarded searches did the same.

**Fix.** A lookup records its arrival time, and any survey that started later covers all its searches. Reading a finished survey no longer
takes the mutex, which the surveys of other clients hold almost all the time. The block searches for weak outcomes share a survey too.
The time is not recorded for a whole stream, whose later requests must cover later answers.

**Test.** `TestReadsOfOneRequestShareASurvey`.

**Cost.** None. The same lookup took 1.6 s with the node dead and 0.2 s before (measured once, on a busy machine).

# Concurrent forwarded reads of a large block starved each other

**Found by** an independent model tester of the fixes to the memory budgets. It was a regression against f5c4ce1.

**Symptom.** With a `memory_limit` of 512 MiB, 28 callers of one client read a payroll block through a node that forwards, and got under 1 answer/s. Four callers got 39 to 87.

**Cause.** Each call held a first charge while it waited for the rest. First charges could fill three quarters of the budget, but a large charge had to fit in half.
So no call could grow, each timed out, and its retry took the freed room.

**Fix.** A reservation that is charged in steps says so. Together, a client's ones get 5/12 of the budget, and one at a time may go on to three quarters, which always holds the
largest charge. That is the first one that needs it, not the oldest, which may wait on a slow node. Pages, forwarded streams and requests of unknown length had the same mistake.

**Test.** `TestGrowingReservationsDoNotWaitForEachOther`. The tester's script now gets 100 answers/s with 28 callers, and no refusal (measured once).

**Cost** (computed). At 512 MiB, one client has 26 pages or forwarded blocks in progress instead of 48. The others wait.

# One credit query for an older payroll blocked all others

An independent model tester of the API asked a restarted node for one leg of a payroll to 10,000 recipients. That query and another payer's both took over a minute.

**Cause.** The partition's only tracing goroutine looked up all legs to answer for one. The lookup kept starting searches after its timeout, and each decoded whole batches for their timestamps.

**Fix.** A query looks up its own leg. The batch that it finds still answers the other queries for that batch. Searches end with their context, and timestamps from the log are cached.

**Test.** `TestCreditQueryLooksUpOnlyItsLeg`. The reproduction answers both queries in under 0.1 s (measured once).

**Cost** (estimated). Legs that no batch of the recipient answers, such as those refunded by a relay, now take one lookup each.

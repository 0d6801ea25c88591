# `archive recover` read the whole history if one partition's last upload was missing

**Found by** an independent model tester of the operator's tools.

**Symptom.** With the last segment of one partition missing, `archive recover` read 51 of 51 segments instead of 9. With years of history it would not have ended.
`resume` uses the same search. It was a regression of [the consistent cut](resume-creates-money.md).

**Cause.** The search for the receipt of an acknowledged message ends at the message's sending, which it sought only before the tails. A message that was sent
within a tail, which is the usual case, was never found, so both partitions were read to genesis.

**Fix.** If the sending is in a tail, the receipt cannot be before the tails, and nothing is searched. No other fix was tried.

**Test.** `TestFindCutReadsNoOldBatchForAnAckOfARecentMessage`. `TestFindCutEqualsExhaustiveSearch` shows that the cuts are unchanged.

**Cost.** None.

# 500 repeated transfers took 30 s with several nodes per validator

**Found by** an independent model tester who checked a record of clients' requests (seed 60239). It was a regression of the monotonic reads.

**Symptom.** On an idle network with pruned batches, one call that repeated settled transfers took 27 s, against 1.6 s in f5c4ce1.

**Cause.** Each search in history ran its own survey of a quorum, and surveys are 100 ms apart.

**Fix.** The searches of one pass share a survey, which starts after all their queries have arrived. The call then took 0.9 s (one run). No other attempt was made.

**Test.** `TestSearchesOfOnePassShareASurvey`.

**Cost.** None.

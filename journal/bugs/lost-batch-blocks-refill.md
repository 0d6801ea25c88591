# A batch that nobody holds blocked the refill below it

**Found by** a model tester that reproduced the project's known issues.

**Symptom.** One archive lost about 100 pruned batches, and the other the last 3 of them. The first refilled none.

**Cause.** A gap was requested only from its end, because the parent hash of the next stored batch authenticates the response.

**Fix.** Once every source has refused the end of a gap, every second request is a probe of a lower height: the end of a run
that an archive or a store reports, or a random height, because validators report nothing. No hash links that run to the
present. Its votes suffice in the latest epoch. In a retired epoch, its last header must also come from f+1 current members, or
from a configured archive that reports it intact. The log of an archive without `cache_size` now also accepts a run that ends
below its first batch. No message or file format changed.

**Rejected without building.** Votes alone, with which retired keys and any one peer could write history. Stepping down one
height per request, which takes a second for each lost batch.

**Tests.** `TestBatchesBelowALostBatchAreRefilled`, `TestProbeOfARetiredEpochNeedsAnArchiveOrEnoughMembers`,
`TestRefillBelowTheFirstBatchReportsTheGapAsMissing`.

**Cost.** Below a batch that nobody holds, a faulty archive that also has a quorum of retired keys can supply a forged run. A source
that returns with the end of the gap is asked up to one fetch timeout later (estimated).

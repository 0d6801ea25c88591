# A statement failed while its node waited for the period's end

Independent model testers of the core and of the clients each found this. A statement failed if an archive's clock was 3.5 s ahead, or if its end was
4.5 s ahead while one validator was down. Both are within the documented limits.

**Cause.** A node sent nothing until a batch had the period's end as its timestamp, and clients and forwarders leave a stream that is silent for 3 s.

**Fix.** During that wait the node sends an empty response after a batch, at most twice a second. A node that applies no batch stays silent, and is still left.

**Test.** `TestStatementSendsHeartbeatsUntilItsPeriodEnds`. **Cost.** None.

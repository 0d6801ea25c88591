# One peer's requests queued ahead of all votes

- **Found by** an independent model tester of the core.
- **How it showed.** After 16 committee changes, a faulty archive sent two of four members 30,000 requests for them per second. The partition certified nothing.
- **Cause.** Only consensus messages and epoch responses took turns. Of any other kind, one peer could put 130,000 messages ahead of a vote.
- **Fix.** Every message of another validator or archive takes turns: 8 at a time for epoch requests, and 256 per lane for the rest.
- **Test.** `TestRequestsOfOnePeerDoNotDelayOtherTasks`. In the script, a payment takes 0.2 s during the flood (measured).
- **Cost** (estimated). One more lock for each message. The flood still uses the loop's idle time.
- **Rejected.** A limit of 8 for every lane: these messages wait while a batch executes, so it could limit deliveries to 8 per peer and batch.

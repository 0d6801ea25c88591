# The repair of a large, active chain never ended

- **Found by** an independent model tester of the storage layer.
- **How it showed.** A chain of 60 MiB stayed refused beside three healthy peers, and its extents grew to 200 MiB in 80 s.
- **Cause.** A repair took no lease, so peers collected a replaced page before the download ended. The next attempt fetched and stored every page again.
- **Fix.** A repair verifies and reuses local pages, and cancels their pending deletion first. It leases the node's latest savepoint at every peer.
- **Test.** `TestRepairReusesLocalPagesAndCancelsTheirDeletion` and `TestRepairLeasesASavepointAtEveryPeer`.
- **Cost** (estimated). Each attempt reads the chain's local pages. Peers keep one older savepoint during a repair, for at most 10 minutes.

# Fetched batches with forged votes counted as a verified copy

- **Found by** two independent model testers, of the peer protocol and of leads from reading the code.
- **How it showed.** A faulty member zeroed the votes of the middle certificates that it served. A validator stored them, and three granted wipes then removed the last valid certificates. Such logs also kept an archive from catching up.
- **Cause.** A validator checked only a response's last certificate and its savepoints. Parent hashes authenticate headers, but not votes.
- **Fix.** A validator checks the votes of every fetched batch since its trust root before it stores the batch.
- **Test.** `TestEveryFetchedBatchNeedsItsOwnVotes`, which replaces a test that accepted a batch without votes.
- **Cost.** Measured on a loaded machine with `BenchmarkCertificateOf40Members`: 0.8 ms for each certificate, outside the event loop. Estimated from that: 0.8 s of one core for each 1,000 fetched batches.

## Votes that an earlier release has stored

- **How it showed.** In a package test, a stored batch with a zeroed vote stayed intact after a restart, because the scrub verifies only checksums.
- **Fix.** After each start, a validator verifies the votes in its log, from the latest batch down. A batch counts as a copy only after that. One with invalid votes is missing, and is refilled.
- **Test.** `TestStoredBatchWithForgedVotesIsNoCopyUntilItIsRefilled`.
- **Cost** (estimated from the figure above). A second read of the log and 0.8 ms per batch after every start: about a minute of one core for 75,000 batches at 40 members.
  A wipe that depends on this validator's copy waits for that. Voting does not.
- **Not built.** A file that records the finished check would save the repetition, but a downgrade to an earlier release would make it wrong.

## Votes from before the trust root

- **How it showed.** In a package test, a validator that restarted with a later trust root counted a batch with a zeroed vote as intact.
- **Fix.** The check uses the committee changes before the trust root, which nodes already collect for their peers. Parent hashes still authenticate the header, so retired keys gain nothing.
  A stored, fetched or refilled batch of such an epoch is no copy until its committee's record has arrived and its votes have passed.
- **Test.** `TestForgedVotesBeforeTheTrustRootAreNoCopyUntilTheyAreRefilled`.
- **Cost** (estimated). The same 0.8 ms for those batches. If no peer has the earlier changes, the batches never count as a copy on that validator.

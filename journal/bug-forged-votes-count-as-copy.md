# Fetched batches with forged votes counted as a verified copy

- **Found by** two independent model testers, of the peer protocol and of leads from reading the code.
- **How it showed.** A faulty member zeroed the votes of the middle certificates that it served. A validator stored them, and three granted wipes then removed the last valid certificates. Such logs also kept an archive from catching up.
- **Cause.** A validator checked only a response's last certificate and its savepoints. Parent hashes authenticate headers, but not votes.
- **Fix.** A validator checks the votes of every fetched batch since its trust root before it stores the batch.
- **Test.** `TestEveryFetchedBatchNeedsItsOwnVotes`, which replaces a test that accepted a batch without votes.
- **Cost.** Measured on a loaded machine with `BenchmarkCertificateOf40Members`: 0.8 ms for each certificate, outside the event loop. Estimated from that: 0.8 s of one core for each 1,000 fetched batches.
- **Alternatives and limits.** Forged votes that an earlier release has already stored are not found by the scrub, and votes before a validator's trust root cannot be checked. Both still count as intact. `TestKnownBugForgedVotesThatAnEarlierReleaseStoredCountAsACopy` is expected to fail.

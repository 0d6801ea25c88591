# Open: a leader can hide its censorship of a chain behind a false active set

- **Found by** a model reviewer, by reading.
- **Symptom.** A leader announces a chain as unavailable, and lists only a bare quorum, itself included, as active. The other members then count the chain as blocked
  and do not suspect the leader. The chain waits until the term ends, 10 s by default, instead of about 6 s. The next correct leader sees the real votes.
- **Cause.** Only the leader receives votes, so followers copy its active set.
- **Test, expected to fail.** `TestKnownBugLeaderCanMakeARunningChainLookBlocked` passes while the bug shows.
- **Why no fix was built.** The test produces the false set by dropping one member's votes to a correct leader, for which the chain really is blocked. Followers see the
  same in both cases. Counting members that claim to vote would let one faulty member depose every correct leader while a chain is blocked.

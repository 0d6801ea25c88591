# A transfer that never executed was reported as credited

- **Found by** an independent model tester of the ledger.
- **Symptom.** A payer signed transfers of 1 and of 900,000 under one ID, with references that made the first 8 bytes of their digests
  equal. The search took two CPU minutes. After the small one executed, every node answered the large one with `CREDITED`.
- **Cause.** An outcome kept 8 bytes of the digest, and a match counted as a retry. The comment argued that only the owner can sign a
  collision, but the owner is the party who gains.
- **Fix.**
  - From protocol version 3, an outcome keeps 24 bytes. A flag in its result byte tells the two forms apart, so no state is migrated.
  - For an outcome of version 1 or 2, a node compares the submission with the certified block, from its log or from another node.
  - The Go client reports a conflict that a block proves. It used to fall back to the agreement of f+1 validators.
- **Tests.** `TestOutcomeOfVersion3DoesNotMatchADigestWithTheSameFirstBytes`, `TestMatchOfAWeakDigestIsComparedWithTheBlock` and
  `TestCertifiedBlockWithAnotherOperationOutweighsAgreement`. `TestVersion2BatchesEqualThoseOfTheReleasedExecutor` guards the old hashes.
- **Cost.** A new protocol version, and 16 more bytes per retained outcome: 144 MB at 30,000 payments/s for 5 minutes (computed). In
  versions 1 and 2, each call with retries reads their batches.
- **Without the block.** In versions 1 and 2, the state holds nothing that tells the two operations apart, so no answer is right for both. A match at first passed as a retry if no reachable
  node had the block. It is now `UNAVAILABLE` while a node that may have it is down, and otherwise `OUTCOME_UNKNOWN`, with the block's height (`TestMatchOfAWeakDigestIsUnknownIfNoNodeHasTheBlock`).
  A retry after a restore returns the first outcome if any node has the block, if that outcome is a decline, or from version 3. The cost is that an honest retry is unknown in the remaining case.
- **Failed attempt.** The block was first fetched within the submission's routing. A forwarded submission has `ROUTING_LOCAL`, so a host that had
  pruned the batch asked nobody. An independent model tester of the fix showed it (`TestLocalSubmissionIsComparedWithTheBlockOfAnotherNode`).
- **Rejected.** 20 bytes would allow a birthday search of 2^80 hashes, which mining hardware reaches.

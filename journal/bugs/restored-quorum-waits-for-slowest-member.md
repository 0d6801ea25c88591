# A restored quorum waited for the slowest member

- **Found by** an independent model tester of the fix to [a hidden rollback](bodyless-certificate-hides-rollback.md), of which this was a regression.
- **Symptom.** Every validator returned to a backup and kept `launched/`. The archive had every batch. Three members were current, but certified nothing until the fourth,
  with a slow disk, had fetched every batch: 42 s for 15 s of history (the tester's figure), and for ever with a hung disk.
- **Cause.** With no intact member, a node stays in `FenceQuerying` until it has applied the highest batch. It did not say that it holds no lock in that state, and adoption needs every member.
- **Fix.** A node says so if every peer has answered, and the missing batch is its only objection. Before the regression such a node had established its fence, and said the same.
  The rule against a certificate without a body stays in force, because a member that adopts a lock above a batch has applied it.
- **Rejected by reasoning.** Counting the unmarked answer of a member that has established its fence as proof of the body: an answer does not show that state, and such a member need not have the body.
- **Tests.** `TestRestoredQuorumDoesNotWaitForAMemberThatStillFetches`, which failed without the fix. `TestFetchingMemberWithAnotherObjectionDoesNotDenyALock` shows what still stops the partition.
- **Cost.** None is known. The slow member still reports `the state may be old` until it has the batch, or the others have passed their fences.

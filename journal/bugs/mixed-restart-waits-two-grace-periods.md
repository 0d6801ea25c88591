# A power loss during the upgrade can stop payments for two grace periods (open)

- **Found by** an independent model tester of the [witness rule](restored-validators-adopt-uneven-archives.md), of which this is a regression.
- **Symptom.** An upgraded member lagged at a power loss. It restarted with two members of f5c4ce1, and the fourth stayed down. Payments resumed after 61 s, instead of 31 s (the tester's figures).
- **Cause.** The lagging member marks its answers until it has established its fence, which takes `LongFenceGrace`. f5c4ce1 rejects them, so its members start their own grace period only then.
- **Repairs considered,** by reasoning only. None was built, because each risks the supply to save 30 s.
  - Dropping the mark once the node's own answers are sufficient and show a witness. The node would then vouch on another member's word, and the claim would outlast that member's next answer or restart.
  - Sending earlier releases an unmarked answer. A query does not show its sender's release, and the answer would let those members continue from an archive's uneven ends.
- **Test.** `TestKnownBugMembersOfAnEarlierReleaseWaitTwoGracePeriodsForALaggingMember`. It emulates the earlier release by dropping marked answers, and includes the control.

**Later.** Obsolete: nodes of that release no longer run beside this one, and the test is deleted.

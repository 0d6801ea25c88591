# A founder on a machine image forked if the later members had a trust root

**Found by** an independent model tester of the [founder's fix](rolled-back-founder-forks.md).

**Symptom.** The founder became ready alone, and a payment was spent twice, although the later members dialed it.

**Cause.** They presented only the committee changes after their trust root.

**Fix.** They also present the retained earlier ones. **Test.** `TestMemberWithATrustRootPresentsTheEarlierChanges`. No cost.

**Not covered.** A node that lacks the earlier changes, such as one without the admin chain, still has none to present.

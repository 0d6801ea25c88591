# `archive recover --apply` stopped at a damaged second copy

**Found by** an independent model tester of the operator's tools. The segment at the cut was truncated in the second store. The dry run passed, and
`--apply` failed after it had cut the first store.

**Cause.** Each store's last segment was split from its own copy only.

**Fix.** The retained batches of a damaged segment come from any store, and the damaged object moves to `discarded/`.

**Test.** `TestRecoverySplitsADamagedSegmentFromAnotherStore`.

**Cost** (estimated). One more listing and segment read for each partition and store.

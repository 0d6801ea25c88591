# Without a quorum, a short pause ended `allow_stale` on the validator's other node

An independent model tester of the API fixes found this regression of [the leases](paused-node-blocked-its-validator.md).
With two of four validators down, a pause of 3 s made the paused node's sibling refuse `allow_stale` for the rest of the outage.

**Cause.** After every gap in its leases, a host needed a quorum, because a grantor might have answered, restarted and lost its floor.

**Fix.** Each grant has a random ID of the grantor's process. If the IDs are the same after a gap, the new grants cover every answer during it.

**Test.** `TestGapInALeaseDiscardsItsMinimumOnlyIfAGrantorHasRestarted`.

**Cost.** One response header. While a sibling is down, or after it has restarted, a host without a quorum still refuses `allow_stale`:
the sibling may have passed on a later position, and floors are not stored.

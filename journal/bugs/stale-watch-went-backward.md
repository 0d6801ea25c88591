# A forwarded `WatchChain` with `allow_stale` went below an acknowledged height

**Found by** an independent model tester of the fixes. A validator without a chain's early blocks reported block 4, then forwarded the stream to a cut-off archive, which ended it at block 2 without an error.

**Cause.** The change that let a stale archive prove a statement also made `prepareRequest` omit the floor from such a request.

**Fix.** The request carries the floor, like every other read with `allow_stale`. A statement's proof calls the archive directly, so it does not need the exemption.

**Test.** `TestForwardedWatchWithAllowStaleCarriesTheFloor`.

**Cost** (by reading). Such a stream is refused while no node with the blocks has reached the floor.

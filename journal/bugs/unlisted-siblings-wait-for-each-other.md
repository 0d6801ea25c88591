# The nodes of an outgoing validator waited 30 s for each other

**Found by** the model that fixed the recovery cut, when it reran an independent model tester's script.

**How it showed.** After a resume that undid a committee change, no payment succeeded for 30 s. The nodes of the validator that the change had
removed waited at their fences for each other's reports, and the other members needed their timeouts.

**Cause.** The nodes file no longer listed that validator. Its nodes then announce no address and have no route to each other, so the report could never arrive.

**Fix.** The fence does not wait for siblings while the nodes file has no entry with the node's key. It continued without their records before too, only 30 s later.

**Test.** `TestUnlistedValidatorDoesNotWaitForItsSiblings`.

**Cost** (by reading). A sibling whose own nodes file differs, and lists this node, is no longer awaited. Its record is still compared when it arrives.

**Limit.** Such a validator casts no vote for the first batch after a statement, because it cannot hear that its siblings have applied it. If the quorum needs it, list it again.

**Failed attempt.** A node without the route dialed a node of the sibling's partition and asked it for addresses. That passed a transport test, but not the script:
an unlisted node has no address to pass on. Announcing its listen address instead would send bulk traffic to an address that may not be reachable.

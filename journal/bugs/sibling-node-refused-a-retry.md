# The other node of a lagging validator refused a credited retry

An independent model tester of the API fixes found that [the earlier fix](lagging-node-refused-a-retry.md) covered only the payer's host.
The validator's other node answered a retry of a credited transfer with a non-retryable `UNKNOWN_RECIPIENT`.

**Cause.** A forwarded request has `ROUTING_LOCAL`, so the host did not recheck its refusal. The forwarder trusted its own validator.
The host's recheck also ignored the recipient's partition.

**Fix.** The forwarder surveys a quorum, waits until the host has those heights, and submits again. If the host does not reach them, the result
is a retryable error or another validator's answer. For `UNKNOWN_RECIPIENT`, both rechecks also cover the partitions of recipients and relays.
Forwarding with `routing` unset was not tried: two nodes with outdated nodes files could forward to each other without end.

A survey still misses a batch that is certified, but that no surveyed member has applied.

**Test.** `TestForwarderRechecksTheRefusalOfItsOwnHost`. It has one partition, so it does not cover the recipient's.

**Cost** (estimated). Such a refusal takes a shared survey and one call for each partition involved, and a second submission.

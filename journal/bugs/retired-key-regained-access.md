# A retired key regained access at each restart

An independent model tester of the API found this. A replaced genesis member's key read statements just after another node's restart, and
without limit if that node's disk was full.

**Cause.** The node admitted the members of its latest known epoch. Until the replicas have loaded the changes, that is the trust root.

**Fix.** A member's key that the nodes file lacks is admitted only while one of the node's replicas is current. That also covers a wiped
or cut-off node.

**Test.** `TestUnlistedMemberOfTheTrustRootIsRefusedAtTheStart`.

**Cost.** A new member that is missing from a node's nodes file cannot call that node while it is stale or starting.

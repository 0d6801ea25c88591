# One node with an older scope ended a watch

**Found by** an independent model tester of the clients.

**Symptom.** While one node of four lacked a widened scope, some runs of `chain watch` ended with "permission denied".

**Cause.** Calls and streams moved on after `UNAUTHENTICATED`, but took one node's `PERMISSION_DENIED` as final.

**Fix.** Streams treat both alike. A call ends once a third of its candidates have denied it. Neither lowers the node's rank.

**Test.** `TestOneNodeCannotDenyAPermission`.

**Cost** (estimated). A true denial takes about f+1 calls instead of one, and a stream asks every node. A payer's token meets such denials of proofs once in 10 s per partition.

**Rejected.** Asking every candidate of a call: one paused node would delay each of those denials until its timeout.

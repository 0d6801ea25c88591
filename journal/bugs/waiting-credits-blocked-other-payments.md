# Credit queries for one backlog blocked a client's other payments

**Found by** an independent model tester at scale.

**Symptom.** While 80,000 payments waited at a halted relay, none of that client's 60,000 direct payments in their partition settled.

**Cause.** A node stops reading a stream at its limit of unanswered items. The client sent every credit query on its one stream, and repeated them in order on the next node.

**Fix.** The stream with the submissions holds at most 8,192 queries. The others use a second stream of 32,768. If that is full and stalled,
the client replaces it, and the stalled queries then take turns in half of it. Released nodes need no change.

**Test.** `TestWaitingCreditsDoNotBlockOtherPayments`. In the original case, all 60,000 were credited, the slowest in 0.2 s (measured, one run).

**Cost** (estimated). A second stream per partition above 8,192 queries. A deferred query learns of its credit only in its turn, which comes after 5 s for each 16,384 stalled ones.

**Rejected.** A node that ends old queries: it would not help with released nodes, and each waiting query would be repeated every few seconds.

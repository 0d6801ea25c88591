# An audit from a closing passed a sequence gap on an idle channel

**Found by** an independent model tester, from a documented limit.

**Symptom.** A defective build continued a channel at message 7 after message 1. `audit --since` exited 0 and printed `order passed`.

**Cause.** A closing omitted the channels whose messages were all acknowledged, so the next message defined the counter ([closings](../closings.md)).

**Fix.** Closing format 2 has each sender's last sequence for every channel. The model keeps those of idle channels in one sorted slice per chain, also in an
audit from genesis. Format 1 still opens, and `order` is then `partial`. Recipients need no counter: each consumed message must be in flight.

**Rejected, not built.** A multiset hash of the counters keeps a closing's size constant, but only a final scan of all channels verifies it, and the API lists none.
A Merkle root needs the same file of counters for its proofs.

**Tests.** `TestClosingKeepsTheSequenceOfAnIdleChannel`, `TestClosingOfFormat1OpensAndMakesTheOrderCheckPartial`.

**Cost.** A closing now grows with the number of channels, as the ledger's state does: about 3 bytes each in the file, and 16 to 32 in memory (estimated).
If each of 250,000 users had paid each of 10,000 merchants, a close would need over 40 GB of memory.

# Two entries with one address counted a node twice

**Found by** an independent model tester of the operator's tools.

**Symptom.** A joiner's second node had the address of its first. `submit` took it as ready in both partitions, and one of them lost its quorum.

**Cause.** The summaries added counts, and one process answered for both entries.

**Fix.** Summaries and [the check of a new committee](submit-ignores-reservations.md) count distinct pairs of key and partition.

**Test.** `TestNodeThatIsListedTwiceCountsOnce`, `TestSuccessorNeedsAQuorumOfVotersForEveryChain`.

**Cost.** None.

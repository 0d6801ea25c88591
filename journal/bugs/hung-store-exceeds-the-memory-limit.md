# A hung store queued saves far beyond `memory_limit`

- **Found by** an independent model tester of the core.
- **How it showed.** With `store/` frozen, the node grew by 13 MiB per second to 616 MiB against a limit of 256 MiB, and no problem named the store.
- **Cause.** The queue was bounded by 65,536 saves, each of which retains a chain version of any size.
- **Fix.** The ledger also counts the bytes of the batches since its oldest unfinished save. The replica waits above half of its chain cache, at least 4 MiB, and names the store after 5 s.
- **Test.** `TestHungStoreBoundsTheBytesOfQueuedSavesAndIsReported`.
- **Cost** (estimated). A node whose store is that far behind stops voting earlier than before.
- **Alternatives and limits.** A hung store is reported only once the backlog is full.

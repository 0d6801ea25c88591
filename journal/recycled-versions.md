# Recycled versions

After the [prefetch](execution-prefetch.md), allocating 11.5 KB per payment cost about 8 of the remaining 23.6 us (**measured** by profile).

A block still makes a new version, in memory from a pool. Its commit returns the replaced memory to the pool. Each allocation carries
the height of its batch, and each chain the last height at which a reader or a save took its version. Only younger memory is
reused; the garbage collector keeps the rest alive for as long as the reader needs it.

With an ack that unpacks only the outbox, and a cold merge in one pass, this gave 21.9 us against 30.6 for the start (**measured**, at the same time).

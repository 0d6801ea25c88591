# One damaged page discarded a whole store

**Found by.** An independent model tester of the known bugs, and one of the core for the transient error.

**Symptom.** One flipped bit, or one transient EIO, in an extent set the store aside. With one on each validator and no archive,
the network halted.

**Cause.** A bad extent entry failed the engine, although each entry has its own checksum and belongs to one chain.

**Fix.** The error fails only that read. The ledger refuses the chain, verifies it again, and fetches it if necessary, which
replaces its locators. Such a chain's intact pages are still served, so holders with different damaged pages of one chain repair
each other. A scrub removes a damaged extent once that loses no page in use.

**Test.** `TestDamagedExtentCostsOnlyItsDamagedPages`, which replaces two tests that required the store to be discarded,
`TestMissingExtentIsFoundAtTheStart`, `TestTransientReadErrorOfAnExtentFailsOnlyThatRead`, and
`TestOnlyAChainWithDiskDamageIsServedWhileUnavailable`.

**Cost.** A newly damaged extent starts an unpaced verification of every chain, and a scrub scans the record keys of the partition
once for each damaged extent. Neither was measured.

**Attempts and limits.** Refusing only the chain that was read failed `TestCorruptLocalStoreIsDetectedAndRepaired`: the node was
ready while other chains had damaged pages. Hence the immediate verification. A damaged block of a Pebble table still costs the
store. Pages are fetched as subtrees, so some holder must have each subtree intact.

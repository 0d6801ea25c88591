# A stale node said that an opened chain does not exist

Two independent model testers, of the API and of the clients' record, found this. With one node cut off, `cairn statement` failed with
"unknown chain" for a chain that had been opened and paid since.

**Cause.** The statement read the chain with `allow_stale`, and relied on its later wait to fail. `UNKNOWN_CHAIN` returned before that wait.

**Fix.** An error has no stale mark, so a stale node forwards or refuses every call that would end with `UNKNOWN_CHAIN` or a missing record.
A statement reads the chain after its period has closed, and `GetChain` with `min_height` waits for an unknown chain too.

**Test.** `TestStaleNodeDeniesNoChainOrRecord`.

**Cost** (estimated). Without any current node, `allow_stale` gives `NOT_READY` for a chain or record that the node lacks.

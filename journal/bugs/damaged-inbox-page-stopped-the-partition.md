# A damaged inbox page stopped the partition until a restart

Found by the simulator on protocol version 4, in 1 of 4,000 seeds (measured). A flipped bit hit a stored page of the inbox, and the
next execution that needed it failed. The replica treated that like a failed write, and stopped every chain until a restart.
In versions 1 to 3 every page belongs to a chain, so the same fault refuses one chain and repairs it unattended.

Fetching the one page from a peer would be cheaper, but the peers keep it only while their savepoints have it, and the node cannot execute
meanwhile. A restore always works, and reuses the intact data. So an execution or a save that meets such a page now reports a corrupt
savepoint, and the replica closes its ledger and restores, as it does for a savepoint that is unusable at the start.

`TestNodeWithADamagedInboxRestoresWithoutARestart` failed before the change. Its first two forms passed without it: a small inbox that
changes in every batch never leaves the memory.

# Repairing a corrupt store in a running node

A Pebble checksum error stopped every chain until an operator restarted the node. The store holds only data that peers
or the log can supply again, so waiting gained nothing. Nothing here was timed.

| Option | Verdict |
|---|---|
| Replace the engine under the running replicas | Not built. Ledgers, garbage indexes, savepoint leases and the API all refer to the old store, and each would need a second recovery path. |
| Exit, and let the supervisor restart the node | Not built. A node without a supervisor would stay down. |
| `exec` the binary again | Not built. It frees everything, but runs whichever binary and configuration are then on disk. |
| Stop all services and start them again in the process | Chosen. It is the restart path that the fault tests already cover. |

A restart also resumes the chains that a failed write stopped, which P3 forbids without an operator. The data directory
therefore records whether any write has failed. The node checks that before it stops its services and again afterwards,
since a write can fail in between.

A failed Pebble engine cannot be closed, because its parked goroutines would block the call. Its open tables would keep
the discarded store's disk space, so the engine closes them itself. The first version closed them without a lock, and
the storage fault tests crashed in Pebble's statistics goroutine, which was still reading one. The engine can still
retain its cache and memtables (112 MiB, estimated from the options), so a process repairs at most three times.

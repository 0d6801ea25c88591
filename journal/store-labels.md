# Labels, and setting a store aside

## Problem

`IDENTITY` named the network and the format, but no role. In a new process test, `prune --without-archive` accepted an
archive's directory with a validator's configuration. Every error of `pebble.Open` without an errno counted as corruption
and led to `RemoveAll`, also for a later format. That call replaces a symbolic link by a directory on another disk.

## Where the role goes

The options were compared by reasoning, not measured.

| Option | Result |
|---|---|
| In `IDENTITY` | 444d282 compares the whole file, so a node could not go back. |
| One more file in the data directory | Misses a log or a store that is mounted or linked from elsewhere. |
| A key in the store | Pebble must open, and so modify, the store before it can be refused. |
| A `LABEL` in each part (chosen) | 444d282 and Pebble ignore it. It costs three fsyncs per part, once. |

A label has a checksum, because otherwise one flipped bit would be a mismatch that stops the node. The other labels still bind the role meanwhile.

An unlabelled directory has two sources for its role: `history/`, which only archives create, and the node's entry in the
nodes file. One case remains open: an archive of 444d282 whose index was deleted, and whose first start on this version uses a validator's key.

## Setting aside

Renaming `store` fails on a mount point and moves only a symbolic link, so the files move into a subdirectory.
`CORRUPT` moves last and marks the move as complete. Pebble treats a store without its manifest marker as new and would
delete the tables as obsolete, so that case is detected before the open. The cost is disk space for two stores until an operator deletes one.

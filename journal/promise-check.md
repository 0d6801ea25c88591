# The promise check

`test/promises` and `internal/audit` were written from the requirements, the docs, the client API and the file formats.
The author read the client and parts of the API server, and did not read `chain`, `worker`, `consensus`, `replica` or `delivery`.

## Promises and how the record is checked

Names in code font are checks of `cairn audit`.

| Promise | Source | Check |
|---|---|---|
| A sent message is consumed exactly once, in its sender's order | P1 | `exactly_once`, `order`; nothing is in flight at the end |
| The same after every validator was restored | P1, F1 | Delivery is held while each validator is wiped in turn; `outboxes` |
| A restored validator has the hashes of a genesis replay | P2 | `equal_hashes` on every node and the archive, and on a read from each every 20 ms |
| A chain with a bad snapshot is refused, unsigned, and recovers | P2 | Every source corrupts a relay's snapshot; `fail_stop` |
| A failed write stops its chains until a restart, and the process stays up | P3, F2 | Full disk, EIO, short writes, failed syncs and failed saves; a read after the cause has ended; `fail_stop` |
| No conflicting votes, and one block per height | P3 | `conflicting_votes`, `order`, `equal_hashes` |
| Pending messages never prevent a checkpoint | P4 | A checkpoint with unfinished messages while delivery is held |
| Reads never go below an acknowledged height, also after a wipe or rollback | P5 | `monotonic_reads`, against earlier reads and payment results |
| A mass wipe loses no confirmed payment and needs no operator | F3 | One less than a quorum is wiped at once; `client_results` |
| Any number of crashes loses nothing | Fault model | All processes are killed at once, also during a recovery |
| A quorum makes progress | Fault model | After all faults, a relayed payment settles with f validators killed |
| Balances plus payments in flight equal the supply at any time | guarantees.md, statements.md | `conservation`, under load and at the end; `--at` equals an earlier audit |
| An ID executes once; a retry returns the first outcome; other fields conflict | guarantees.md | Two clients submit each ID at once, and again up to 30 s later, unchanged and changed |
| Declined and expired are final; a rejected attempt had no effect | api.md, payments.md | `client_results` |
| Outcomes stay for `outcome_retention` | guarantees.md | No younger ID is answered as unknown |
| A payment to an unopened chain is refunded, also through a relay | api.md | `client_results`, with balances compared against the complete history |
| Subscribers get each event once and in order; a cursor skips nothing on any node | api.md | Two chains are watched through all faults. Without an archive, only a lower bound on the count is checked. |
| The client retries until its context ends | api.md | Every payment has a final result, or a dropped outcome |
| The archive holds all history | guarantees.md | The audit replays every batch from genesis |

Not covered here: Byzantine members, clock skew and loss of unsynced writes (the simulator has them); wiping a whole
quorum, which rests on the durability margin; lost-disk statements, loss of every disk, duplicate keys and committee changes;
receipts, statements, multi-leg transfers and request limits; every figure for speed or size. The runs used one machine
and at most 7 validators.

## Runs (measured, on a shared 32-core machine with a load average of 60 to 230)

| Seeds | Flags | Result |
|---|---|---|
| 1, 101, 102 | default: 12 faults | 102 failed |
| 201 to 209 | `-promises.faults 36` | 8 of 9 failed |
| 102, 201, 203, 208, after the fix | `-promises.faults 36` | Passed |
| 301 to 304 | `-promises.duration 20s -promises.rate 1000` | Passed; 1.07 million payments |
| 401 to 403 | `-promises.faults 24` | Passed |
| 1, limited to 2 cores | default | Passed in 60 s |

All nine failures had one cause. If the nodes died between a result and the fetch of its proof, the verifying client
returned `unknown` at once, with two minutes of its context left. No answer was wrong. Verification now retries until the
context ends. The audit found no violation in any run.

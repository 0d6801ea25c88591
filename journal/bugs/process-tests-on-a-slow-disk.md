# The process tests fail on a slow disk

## The problem

A CI run failed 11 process tests that passed on the development machine, eight of them in `test/archive`. In several, a validator certified a batch every second and did not prune for two minutes.
[The API tests](stale-nodes-in-the-api-tests.md) had failed in a similar way before.

## Cause

`make test` ran three packages at once, and Go ran up to 32 tests of each: up to 96 networks, or about 500 nodes, on one disk. All figures are measured, except where marked.

| Run | Result |
|---|---|
| `archive`, `benchmarks` and `clientapi` at once, on the development machine's disk | Passed in 88 s, with 1.3 million writes: up to 45,000 per second, and the disk always busy |
| One network of four validators at 200 payments/s | 2,000 writes per second, 2.6 for each `fdatasync`. An idle one with a savepoint every 500 ms needs about 400 (estimated). |
| The three packages, with their writes limited to 3,000 per second by a control group | 12 tests failed, with the messages of the CI run, and `archive` took 360 s against its 340 s |

Under that limit a log write took 375 ms on average. A savepoint of version 3 is dozens of writes in series, so the savepoints fell a minute or more behind, and pruning follows them.
The goroutine dumps showed every save inside a write, and no deadlock. So the product behaves as documented on a disk that is overloaded five to ten times, and the suite caused that overload.

**A wrong guess:** that deleting the 64 MiB reserves blocked the disk, since the run discards 80 GB. A limit on the count of writes alone reproduces the failures.

## Options

| Option | Result under the limit of 3,000 writes per second | Chosen |
|---|---|---|
| Longer timeouts, or retries | Not tried: it changes the tests | No |
| Four networks per package, all on disk | No test failed for the disk, but `archive` alone took 578 s, and the suite was stopped unfinished after 12 minutes. The machine's load average was 90 to 160. | Where the machine has no large memory file system |
| All networks in memory | Not tried. No suite would meet the latency of a real `fsync`. | No |
| `scenarios`, `promises` and `upgrade` on disk, four networks each, and the others in memory | The three passed, in 178, 704 and 703 s on a busy machine. Without the limit, the two longest take 207 and 246 s. | Yes |

No process test cuts the power, and a killed process keeps its page cache, so a memory file system hides no lost write from them. It does shorten each `fsync`, and so changes which interleavings the other packages meet.
The fault scenarios, the promise check and the upgrades keep real ones. No test's limits, workload or seed changed.

## Tests that were wrong

Three tests assumed that one node's progress implies another state. Each now waits for that state, or keeps it.

| Test | Assumption | Now |
|---|---|---|
| `TestValidatorStartsFromASnapshotFile`, through `waitForSavepoints` | Eight batches imply a new savepoint | It waits until each validator's savepoint is past those batches |
| Two tests of `payroll --dry-run` | A new client's validator has applied what another has confirmed | They wait until every validator has |
| `TestDoctorAndPruneUseTheCurrentCommittee` | Batch 1 is not pruned yet after a committee change and a restart | The validators wait for a second archive, so they keep it |

## The duration of CI

A full run takes about 21 minutes on an idle machine, and an estimated 29 with the slow disk. The package tests under the race detector take 11 of them, and `internal/replica` alone takes 610 s, because it runs
its tests on two protocol versions, one after the other. It took 1,071 s before its slow tests ran in parallel and the second pass was shortened. Running the two passes as two processes is not tried.

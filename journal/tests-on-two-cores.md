# The tests on two cores

`make test` had only run on 32 cores since protocol version 4. A model ran it in fresh clones under `taskset` with two cores of an AMD EPYC, which other jobs also used.
All figures are measured, in one run of each half, on separate pairs of cores.

| Half | Commit | Time | Longest packages | Result |
|---|---|---|---|---|
| `make test-unit` | 896094bf | 63 min | The simulator 52 min, `replica` 26, `replica/ledger` 8 | Passed |
| `make test-process` | 3a37296f | 46 min | `scenarios` 18 min, `archive` 9, `operations` 5 | One failure |

## Failures

| Test | Cause | Change |
|---|---|---|
| `TestLogOfAStoppedChainFillsTheDiskAndARestartPrunesIt` | It waited 2 minutes for the load to write 8 MiB of log. The load's rate follows the cores, and at 200 payments/s 2.9 MiB were still free. The product was right. | The test sends large transfers until the disk is full, and fails after four times the free bytes. Its assertions are unchanged. It takes 18 s on two cores. |
| `TestHistorySpansTheConversion`, in a second run at fc9a7de1 | It requested a receipt 0.2 s after the conversion. `committee submit` waits only for validators, which had pruned that batch. The archives had converted 50 ms later, and correctly answered with a retryable `NOT_READY`. | The test first waits until the archives serve version 4. Its assertions are unchanged. |

## The timeout

The simulator's package takes 295 s of CPU time without the race detector, and about ten times that with it. On two cores it shares them with another package, so a machine of half this speed would exceed the timeout of 90 minutes.

| Option | Result |
|---|---|
| No race detector for that package | Rejected. A simulation has one goroutine, but the packages that it drives start others. |
| Fewer seeds on small machines | Rejected. A failure would then depend on the machine. |
| A timeout of 6 hours below 8 cores | Chosen |

# Baseline

The tag `baseline` is commit e109f20ad94363d09f2fc79bfa595f98cea4a7bd, "End the demo with an audit". Later versions are
timed against it with these commands, whose flags and output stay stable:

```sh
cairn bench rejoin --chains 250000 --state-bytes 2GB --partitions 8 --rate 10000 \
  --cores-per-node 4 --memory-limit 4GiB --prune --wipe-after 35s --json
cairn bench capacity --state-bytes 0 --cores-per-node 2 --memory-limit 4GiB --prune \
  --rate 12000 --probe-duration 6s --duration 20s --json
```

## Against b779e43

All figures are measured, with 4 validators on a 32-core AMD EPYC virtual machine that ran nothing else. The two commits
were built without cgo and ran alternately, three times each, with a new seed each time. The rejoin had 19 cores. The capacity
search started 15 s later on the other 13, and used the same disk. All twelve audits passed. The first rejoin of `baseline`
is not valid, because of its p99.

| | `baseline` | b779e43 | Ratio of medians |
|---|---|---|---|
| Rejoin, s | 10.33, 7.11, 8.75 | 4.40, 5.77, 4.37 | 0.50 |
| of which until the last download ends, s | 8.06, 5.42, 6.94 | 3.70, 4.66, 3.88 | 0.56 |
| Worst window's p99, ms | 746, 312, 344 | 178, 183, 199 | 0.53 |
| Joiner's peak memory, MB | 1,490, 1,497, 1,705 | 1,443, 1,625, 1,497 | 1.00 |
| Capacity for 20 s, payments/s | 15,795, 21,600, 18,225 | 32,400, 32,400, 32,400 | 1.78 |
| Validator CPU per payment at 12,000/s, us | 84, 74, 80 | 65, 74, 68 | 0.85 |
| The same at capacity, us | 66, 56, 62 | 55, 54, 54 | 0.88 |

The ranges of rejoin time, p99 and capacity are far apart. Those of CPU per payment almost touch.

An earlier comparison by the same method had 695361a at 6.49, 5.82 and 6.17 s and 21,600 to 27,000 payments/s, against 9.01, 10.26
and 7.70 s and 14,580 to 21,600. Its CPU time per payment was 45 to 53 us at capacity, so that has not improved since.

## Limits of this comparison

- **The capacity row favours the newer commit.** With `--cores-per-node 2`, `baseline` has two threads and b779e43 has four.
  Neither is pinned. They used 1.0 to 1.2 and 1.8 cores on average, but only the newer one could exceed two in a burst.
- The capacity was held for 20 s instead of 120 s, to fit six searches into the time available.
- Four validators do not split signature checks, so that change has no part in these figures.
- The plain write of 2.1 GB took 1.0 to 6.9 s on the shared disk, so it is no useful reference here.

## Against e638020

The full workload at 30,000 payments/s, with each of 4 validators pinned to 4 cores; the command is in
[the docs](released-figures-single-machine.md#rejoin-and-capacity). Figures are measured, alternately, on an otherwise idle VM. All six audits passed. No run of `baseline` is valid, and
all of e638020 are.

| | `baseline` | e638020 |
|---|---|---|
| Rejoin, s | 26.5, 16.3, 18.4 | 7.7, 6.9, 6.6 |
| Worst window's p99, ms | 11,418; 4,250; 1,830 | 302; 242; 278 |
| Joiner's peak memory, GB | 3.5, 3.4, 3.2 | 1.9, 1.9, 1.8 |

## Against 29ee7f9

By the same method. All six audits passed. No run of `baseline` is valid, and neither is the second of 29ee7f9.

| | `baseline` | 29ee7f9 |
|---|---|---|
| Rejoin, s | 24.2, 25.1, 18.4 | 6.3, 6.3, 5.8 |
| Worst window's p99, ms | 4,736; 17,101; 1,606 | 285; 992; 227 |
| Joiner's peak memory, GB | 3.3, 3.9, 3.4 | 1.9, 2.0, 1.9 |

# Baseline

The tag `baseline` is commit e109f20ad94363d09f2fc79bfa595f98cea4a7bd, "End the demo with an audit". Later versions are
timed against it with these commands, whose flags and output stay stable:

```sh
cairn bench rejoin --chains 250000 --state-bytes 2GB --partitions 8 --rate 10000 \
  --cores-per-node 4 --memory-limit 4GiB --prune --wipe-after 35s --json
cairn bench capacity --state-bytes 0 --cores-per-node 2 --memory-limit 4GiB --prune \
  --rate 12000 --probe-duration 6s --duration 20s --json
```

## Against 695361a

All figures are measured, with 4 validators on a 32-core AMD EPYC virtual machine that ran nothing else. The two commits
ran alternately, three times each, with a new seed each time. The rejoin had 19 cores. The capacity search started 15 s
later on the other 13, and used the same disk. All twelve results were valid and their audits passed.

| | `baseline` | 695361a | Ratio of medians |
|---|---|---|---|
| Rejoin, s | 9.01, 10.26, 7.70 | 6.49, 5.82, 6.17 | 0.68 |
| of which download, s | 6.94, 7.38, 5.60 | 4.50, 4.00, 3.88 | 0.58 |
| Worst window's p99, ms | 426, 474, 293 | 315, 312, 458 | 0.74 |
| Joiner's peak memory, MB | 1,454, 1,401, 1,351 | 1,705, 1,809, 1,756 | 1.25 |
| Capacity for 20 s, payments/s | 14,580, 21,600, 21,600 | 21,600, 24,000, 27,000 | 1.11 |
| Validator CPU per payment at 12,000/s, us | 88, 75, 78 | 70, 61, 68 | 0.87 |
| The same at capacity, us | 69, 59, 62 | 53, 49, 45 | 0.79 |

Rejoin time and CPU per payment improved: their ranges do not overlap. The joiner uses a quarter more memory. The ranges of
capacity touch, and those of p99 overlap.

## Limits of this comparison

- The host withheld more CPU from the first two baseline runs (83 and 26 core-seconds) than from the other four (under 3).
  That favours the newer commit. The third pair is the fairest: 7.70 against 6.17 s, and 21,600 against 27,000 payments/s.
- The capacity was held for 20 s instead of 120 s, to fit six searches into the time available.
- Four validators do not split signature checks, so that change has no part in these figures.
- The plain write of 2.1 GB took 0.87 to 7.53 s on the shared disk, so it is no useful reference here.

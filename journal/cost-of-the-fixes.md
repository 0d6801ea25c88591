# What the fixes after f5c4ce1 cost together

Measured on one otherwise idle machine with 32 AMD EPYC cores: f5c4ce1 and edbccf0 alternately, three runs each. Nothing was tuned.

```sh
cairn bench rejoin --validators 7 --chains 100000 --state-bytes 500MB --rate 10000 --memory-limit 4GiB --seed 7
```

| Measure | f5c4ce1 | edbccf0 |
|---|---|---|
| Rejoin | 2.85, 2.42, 1.82 s | 2.23, 2.23, 2.22 s |
| Settlement p50, whole run | 28.3, 26.3, 24.2 ms | 25.7, 26.7, 26.7 ms |
| Settlement p99, whole run | 68.3, 53.5, 48.5 ms | 59.5, 62.3, 64.3 ms |
| Settlement p99 during the rejoin | 111, 110, 96 ms | 123, 134, 134 ms |
| The joiner's peak memory | 1,005, 1,063, 983 MB | 1,034, 1,056, 1,097 MB |
| CPU time of the whole command | 762, 729, 717 s | 753, 756, 757 s |

Every run was valid. Only the p99 during the rejoin differs by more than the earlier release's range: by about 20 ms. Which fix causes that was not isolated.
The run has one node per validator and no archive, so it does not show the cost of the leases between a validator's nodes, or of the history stores' checks.

## Repeated at fe3aec2

The same command and method, with three new runs of each. Every run was valid.

| Measure | f5c4ce1 | fe3aec2 |
|---|---|---|
| Rejoin | 2.64, 2.22, 2.03 s | 2.23, 2.03, 2.23 s |
| Settlement p50, whole run | 32.3, 27.5, 27.5 ms | 36.1, 26.1, 28.7 ms |
| Settlement p99, whole run | 80.7, 65.9, 77.1 ms | 80.7, 58.3, 69.9 ms |
| Settlement p99 during the rejoin | 103, 126, 128 ms | 138, 107, 126 ms |
| CPU time of the whole command | 771, 750, 737 s | 759, 762, 780 s |
| Duration of the whole command | 75.7, 71.6, 72.5 s | 80.1, 76.7, 78.5 s |

Only the duration differs by more than the ranges, by about 6 s outside the 54 s of load. Its cause was not isolated. The first run of each waited for the host's cores.

## Repeated at 8a5daf1

The same command and method, with three new runs of each. Every run was valid. The later fixes change only forwarded calls and the fence after a rollback.

| Measure | f5c4ce1 | 8a5daf1 |
|---|---|---|
| Rejoin | 3.03, 1.82, 2.02 s | 2.44, 2.03, 2.22 s |
| Settlement p50, whole run | 28.5, 25.9, 25.7 ms | 37.7, 28.7, 24.3 ms |
| Settlement p99, whole run | 70.3, 67.5, 54.7 ms | 133.5, 65.5, 50.9 ms |
| Settlement p99 during the rejoin | 114, 97, 96 ms | 170, 130, 122 ms |
| CPU time of the whole command | 765, 782, 743 s | 741, 783, 762 s |
| Duration of the whole command | 74.7, 74.6, 72.7 s | 79.8, 76.7, 78.0 s |

The p99 during the rejoin is again about 30 ms higher, and the command about 3 s longer. The first run of 8a5daf1 waited longest for the host's cores.

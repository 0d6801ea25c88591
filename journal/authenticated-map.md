# The authenticated map

## Problem

One structure has to serve a chain with three peers, a merchant with 250,000 channels, 2 GB of records and a
partition's manifest. Its root must not depend on insertion order. A block pays for the bytes that it hashes and copies,
which favours small pages. A checkpoint pays for each page that it writes and deletes (7 to 11 us per Pebble key, taken
from earlier hardware measurements), which favours large ones. A well-filled page helps both.

All timings below were measured on one core of a shared 32-core AMD EPYC virtual machine that other jobs were using.
Runs of one version differ by up to a factor of two. Page counts are exact.

## Splitting in two, not in 16

The first design was a plain 16-way trie, in which a full leaf becomes up to 16 leaves. Fill then varies from 6% to 100%.
The map instead halves a branch's 16 slots only until each part fits a page. It is a binary trie whose nodes are
packed four levels to a page.

Measured with `go test ./internal/merkle -run '^$' -bench Update -cpu 1`, three alternating runs. An update reads and
replaces an 11-byte entry and computes the root.

| Entries | Page limit | Pages, 16-way | Pages, halving | us per update, 16-way | us per update, halving |
|---|---|---|---|---|---|
| 300 | 512 | 66 | 13 | 1.7-2.8 | 1.8-2.6 |
| 5,000 | 512 | 1,036 | 214 | 2.8-5.0 | 3.2-5.0 |
| 5,000 | 1,024 | 115 | 72 | 3.0-4.7 | 3.8-4.9 |
| 5,000 | 2,048 | 67 | 37 | 2.8-4.7 | 4.6-5.7 |
| 5,000 | 4,096 | 67 | 21 | 2.9-4.6 | 7.1-8.4 |
| 250,000 | 1,024 | 16,668 | 4,950 | 2.1-4.2 | 3.5-5.2 |
| 250,000 | 2,048 | 16,659 | 2,995 | 2.0-4.9 | 4.3-6.4 |

Halving is slower per update at the same limit, because its pages are fuller. It needs up to 5.6 times fewer store keys,
and the count has no steps of 16.

## Page limits

- **Channels, 2 KiB.** From 1 to 2 KiB an update costs about 1 us more (measured above). A mid-sized merchant dirties about
  0.16 pages per payment at 1 KiB and 0.08 at 2 KiB, which saves about 1.4 us of store work (estimated). The next doubling
  costs 2.5 us and saves 0.7. The store side was not measured, and 1 KiB may be as good.
- **Outcomes, 8 KiB.** A typical chain's five minutes of outcomes fit the root page, which is inside the head, so its
  checkpoint is one store key. Blocks do not hash this page; see `chain-execution.md`. Not tuned by measurement.
- **Records, 32 KiB.** 2 GB is about 90,000 pages (estimated). The streaming builder runs at 1.1 to 1.2 GB/s (measured),
  against 1.5 GB/s for SHA-256 alone (taken from earlier measurements).

## Smaller decisions

- A leaf is kept as its encoded page, so hashing and saving it need no encoding. A lookup is a linear scan. Reusing the
  previous entry's size until a length byte differs cut the scan from 16% to 10% of an update's CPU profile (measured). The
  change in total time was within noise.
- List trees have four children per node. A root over 1,000 leaves takes 69-78 us, against 144-177 us with two (measured).
- `Diff` takes subtrees from both versions in order of decreasing entry count. That finds shared subtrees at any depth
  without aligning the two tries.
- Storing root pages in the head has a trap that a plain diff misses: a root that becomes a child is "shared" but is not in
  the store, and a child that becomes the root is still in it. `DiffBelowRoots` handles both, and the model test requires the
  store to equal a fresh build after every save.

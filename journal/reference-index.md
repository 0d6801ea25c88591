# An index of references

## Problem

`payment find` scanned the chain's rows in the period: an estimated 30 s for each day of a merchant with 3,000 payments/s. A found row also states the running balance,
which clients compare between nodes, so an index of positions alone would still need the scan.

## Options

Only the last was built. The sizes are counted for a part in which one chain has 4 million rows, in 2,000 pages.

| Option | Read for each part | Added bytes per row with a reference | Objection |
|---|---|---|---|
| A Bloom filter for each page | 8 MB | 2 | It still grows with the rows. |
| One sorted table of references for each archive | One lookup in all | About 20 | A second store to repair, upload and truncate after a recovery |
| **Hash buckets from reference to page, in each file** | 16 KB, and each page with a match | 3 to 4 | One read for each file of the period |

Only a chain with three pages or more in a file gets buckets, because a search reads fewer pages as fast. So ordinary accounts add nothing.
The footer has that chain's balance change before each page. Without references it has only the chain's total, about 10 bytes, by which a search skips the file.

## Result

`BenchmarkSearchByReference` has 1.4 million rows of one chain in four parts, in memory (measured once, load average 45): a scan takes 215 ms, and a search 0.57 ms.
Opening a statement also scanned its first file. It now reads only that file's total, unless the period starts inside it.

## Many parts

The time still grows with the files of the period, about 170 parts per day and partition at 30,000 payments/s. Each took two requests to a store, one after another.
A statement or a search now fetches the footer and the first range of the next 16 stored files at once. With a latency of 30 ms in virtual time, 40 parts take under 0.4 s, where their 80 requests need 2.4 s in a row.

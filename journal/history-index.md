# History index

Payment lookups and statements need a chain's blocks by time, and a batch mixes hundreds of chains.

## First design: Pebble

| Option | Write cost | Read cost |
|---|---|---|
| No index: binary search by timestamp, then scan | None | Every batch of the period. Validators do this. |
| One key per block | 11 us per key (taken from an earlier Pebble benchmark) | One batch decode per block: minutes for a million sparse rows (estimated) |
| One Pebble value per chain and window, holding the rows (released) | 1.7 us per block (measured) | 0.14 us per row (measured), and two reads per window |

There is no index by operation ID: the ID holds its time, and the operation executes within the time to live of it.

Measured with that design on a shared 32-core machine with a load average of 40 to 65:

- `cairn statement` with 992,088 rows: 4.8, 4.4 and 3.6 s, of which up to 1 s waits for the batch that closes the period.
- `GetPayment` on a validator took 36 to 66 ms, because each probe of the binary search decoded a batch. With recent
  timestamps in memory, 50 lookups of one payment under load had a median of 5.3 ms and a maximum of 17.5 ms. The payments
  of the two measurements differ.

A failure that a test found: each node to which a statement was forwarded waited for its own closing batch before it
reported that it had pruned the period, and the client's idle timeout ended the call. The first node now fixes the end.

## Second design: immutable parts

The Pebble index took 97 B per payment on the archive's disk for ever (measured: 263 MB after 2.7 million payments). A new archive had to
rebuild all of it, one gap stopped it, and a statement read every window from its start until now to count the balance back.

| Option | Verdict |
|---|---|
| Keep no rows, and follow the blocks' links through the segments | Needs no trust. But an average chain has a row in every third segment, and a segment takes 65 ms to decode: half an hour for a month (estimated). |
| Keep Pebble for recent windows, and export parts from it | Not built: two formats, and a read and a tombstone for each chain and window. |
| Windows and parts as files of one format, merged by streaming (chosen) | No database, and the same reader for the disk and for range requests. |

Each part has every chain's total since an *origin*. Totals since genesis would make all later parts wait for a gap, or be wrong after it is
refilled. With origins, a sum over a range bisects until both ends have the same one, so a gap costs a logarithmic number of reads.

The rows cannot be checked against certificates without reading the segments, so parts are signed by the archive. That adds no trust: a client
already takes a statement's rows from one archive. The signature covers the file's name, because a store that renames a part to an earlier time
could otherwise make a reader skip it. The property test renames parts for that reason.

The parts take 34 B per payment instead of 97 (measured). [The manual](../docs/performance-history.md) has the times.

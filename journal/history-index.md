# History index

Payment lookups and statements need a chain's blocks by time, and a batch mixes hundreds of chains.

| Option | Write cost | Read cost |
|---|---|---|
| No index: binary search by timestamp, then scan | None | Every batch of the period. Validators do this. |
| One key per block | 11 us per key (taken from an earlier Pebble benchmark) | One batch decode per block: minutes for a million sparse rows (estimated) |
| One value per chain and window, holding the rows (chosen) | 1.7 us per block (measured) | 0.14 us per row (measured), and two reads per window |

Measured with `go test ./internal/history -bench Index`. Keys ascend with the window, so a window is one ingested table.
The price is a second copy of each payment's fields, about 100 bytes (estimated). A quiet chain's statement also reads
every window from its start until now, which is unmeasured over months of history.

A busy chain's value is now split into parts of 32 KiB; see [old payments](reads-outside-the-loop.md#old-payments).

There is no index by operation ID: the ID holds its time, and the operation executes within the time to live of it.
Blocks hold no balance, so a statement counts back from the current one, using a sum stored per window.

Measured on a shared 32-core machine with a load average of 40 to 65:

- `cairn statement` with 992,088 rows: 4.8, 4.4 and 3.6 s, of which up to 1 s waits for the batch that closes the period.
- `GetPayment` on a validator took 36 to 66 ms, because each probe of the binary search decoded a batch. With recent
  timestamps in memory, 50 lookups of one payment under load had a median of 5.3 ms and a maximum of 17.5 ms. The payments
  of the two measurements differ.

A failure that a test found: each node to which a statement was forwarded waited for its own closing batch before it
reported that it had pruned the period, and the client's idle timeout ended the call. The first node now fixes the end.

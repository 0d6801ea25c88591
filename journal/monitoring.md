# Where rate, latency and alerts come from

**Problem.** Operators need the settlement rate and latency without a load generator, but a payment is sent and credited in different partitions, often on different machines.

| Source of latency | Verdict |
|---|---|
| Time each API request | Not built. It sees only this node's clients, and a credit only if the client waits for it. |
| The page's server streams every batch | Not built. About 10 MB/s at 30,000 payments/s (estimated), and no use to Prometheus. |
| Subtract the operation ID's timestamp when a credit is applied | Chosen. One pass over the batch, no state per payment, and relays are included. It depends on the payer's clock. |

Measured once, on 33 local nodes with 250,000 chains at 1,000 payments/s: `cairn load` reported p50 82 ms and p99 148 ms. The page's five samples during the load had 990 to 1,010 payments/s, p50 80 to 86 ms and p99 147 to 157 ms.

The page takes each partition's rate from the replica with the median rate, so a node that is catching up or lying does not distort the plot. Its server surveys only while a page is open: if each of 1,280 nodes kept its own history, that would be 1.6 million status calls per survey (calculated). The cost is that the plots start empty.

The ETA divides a node's remaining bytes by its total rate. The partitions share one download budget, so a partition's own rate misleads: in one screenshot of a rejoin, at 43% overall, one partition was near 90% and two were near 2%.

**Wrong guess.** The first full-disk alert used the store's failure flag. Against a real Prometheus it had not fired after 120 s (measured): the batch logs hit ENOSPC first and stopped every partition, so the store never failed. Only the generic `CairnPartitionStopped` fired. `cairn_storage_failed` now covers both, and the unchanged test passes.

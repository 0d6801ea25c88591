# The signature stage

## Problem

Owner signatures were 20% of a voter's CPU time on 40 machines, and the votes in locks and certificates 7% (taken from a profile of 69652c8). A voter
checked its half of a batch after executing it, because only the execution names the keys. To shorten that wait, it used groups of at most 64.

| Signatures in a group | 50 | 64 | 100 | 192 | 384 | 512 |
|---|---|---|---|---|---|---|
| us each, **measured** in rotation on a slow, shared core, with cached keys | 28.8 | 28.7 | 25.9 | 22.7 | 20.6 | 20.3 |

## Owner signatures

| Option | Verdict |
|---|---|
| Read each key from the ledger first | Not built. It loads every chain once more, on one core, before either job can start. |
| Keys in the proposal | Not built. It adds 32 bytes per payment to the leader's traffic. |
| **Predict each key from the chain's previous transfer** | Chosen, and since replaced by [lists](signature-lists.md). The check runs beside the execution, so it can be one group of up to 512. A result counts only for the key, digest and signature that the execution names. |
| One group for several partitions | Not built. At 30,000 payments/s a proposal arrives every 7 ms, so doubling a group adds about that to a round, and saves 12% of the checks (estimated from the table). |

A batch at 30,000 payments/s has about 100 signatures per voter, so the larger group should save a tenth, or 1 us per payment, and about 1 ms of the round (estimated).
That is below the noise of [the voter benchmark](execution-off-the-loop.md), whose profile had 18.6% in owner signatures afterwards (**measured** once).
Three quarters of the multiplications' time was then in groups of 95 or more, for which the library uses Pippenger's method.

The first version stored every transfer's key at the commit, and looked it up before asking whose share the signature was. That cost 1.15 us per payment,
mostly in cache misses, and so cancelled the gain. It now learns only from mispredictions, and costs about 0.7 us (**measured**, one profile each, on different
streams). So the prediction shortens a round, and saves little CPU time until batches are large.

A wrong prediction fails its group, which then costs [2.5 times as much](owner-key-cache.md). So any operation but a transfer ends a chain's prediction.

## Invalid signatures at admission

| Option | Verdict |
|---|---|
| Pause a peer in proportion to its failures | Not built. A correct peer forwards invalid signatures if an owner changes meanwhile, so one client could silence it. |
| **A separate group of at most 64 for restricted peers** | Chosen. Other sources' groups pass at once, and a check is delayed by about 3 ms at most (estimated). |

## Votes

A lock or a certificate of 27 votes took 650 us. Decompressing the signatures and the multiplication alone took 550 us (**measured**, one after the other).

| Option | Result |
|---|---|
| Our own batch equation over the members' tables | 764, 754 and 739 us against the library's 781, 772 and 755, **measured** in rotation. Not kept for 2%. |
| The same without tables | 710 against 650 us, **measured** |
| Skip the node's own vote | Not built: at most 1 of 27 |
| Each voter checks half of a lock | Not built. A correct voter could then hold a forged lock, and clients would need a new rule for certificates. |
| Aggregate BLS | 1,450 us (taken from elsewhere), and a new certified format |

So the cost per batch stays. Per payment it falls only with longer batches: 5 us at 30,000 payments/s and 40 ms, and 1.7 us at 70,000 and 50 ms (estimated).

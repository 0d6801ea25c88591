# Checking version 4 against the bugs of earlier releases

All figures are measured, on a machine of 32 cores at a load average of 30 to 60.

## Simulator

Version 4 is now its default. Seeds 42,000,000 to 42,002,999 pass at 74463205, and 43,000,000 to 43,002,999 at 627a6c01.
The second range certified 362,948 batches, with 635 mass wipes and 1,385 committee changes. Seeds 44,000,000 to 44,002,999 pass at 82768cbe.
Seeds 45,000,000 to 45,002,999 pass at 8f0f9e07, in 77 s on an idle machine.

## Scripts

171 scripts reproduce the 162 bugs of f5c4ce1 on real processes. All ran once against a cgo build of 64ad2619 or of a commit up to af50c87f. [An earlier run](version-4-default.md#scripts-of-fixed-bugs) made most of the ports.

| Result | Scripts |
|---|---|
| Pass on version 4, as they are or ported | 160 |
| Pass after a fix of the product, below | 3 |
| Test a mechanism that only version 3 has, and pass there: a channel's sequence gap (W33), a wrong manifest page (M11), and a queued save for each of 16,384 chains (L3, H5) | 4 |
| Did not apply, and were ported later | 4 |

W6 and W7 need a node that forwards a submission to another validator, which none does. W28 needs a client of 444d282 beside this release, which is unsupported.
H18 needs a restart that gives up the disk reserve.

With those ported too, **all 171 pass**, in one run each: the 44 of lost data at c1389591, and the others at fc9a7de1, 14 at a time on an idle machine. An earlier run, at 627c6790, showed H16, which led to [a fix](bugs/full-disk-restart-fails-under-load.md).

| Port | Change | Why it is as strict |
|---|---|---|
| Seven that change an owner key | The key has its prefix. | Only the spelling differs. |
| Eleven with a mock peer | Version 4's batches and snapshot requests, and moved packages | The faults and the checks are the same. X17 also requires that its requests are answered. |
| W1 | The forwarder is another node of the same validator. | That is the only forwarding left. |
| W20 | The first read may be refused, and is then repeated. | The read after the restart is compared as before. |
| W32 | The proxy omits the chain from the summaries, which the audit now lists. | The same omission. It and the control are reported. |
| W34 | The defect is compiled into the function that has replaced the old one. | Voters skip every owner signature, as before. |
| H2 | A payment of the set-up may wait for the congested merchant. | The check of the healthy chains is the same. |
| H32 | `archive init-store` precedes the added store. | Only the set-up differs. |
| M18 | The set-up waits 20 s before it polls for the pruned batch. | The final check is the same. A node that is polled keeps answering from memory after it has pruned that batch. |
| L18 | The cut check forbids the payment that the resumed partition had confirmed alone. It is now submitted at that point, and must stay unconfirmed. | After the second statement it must be credited once, and the audit must pass. Only the recovery ID may end the wait. |
| W6, W7 | They do not wait for a forwarded submission. | The answer is checked in each of 12 rounds, where only the forwarded one was. |
| W28 | The earlier release is 0e0bb7a. | Only its clients and nodes may run beside this one. |
| H18 | A restart on the full disk may wait for the archive. | The final restarts must open the logs, as before. |

## Fixes

| Script | Cause | Fix | Before | After |
|---|---|---|---|---|
| M26: a restore of 100,000 chains with records within 128 MiB | Each chain had 410 bytes of details, and a second copy of its root in a map of the saver. | A chain with only records keeps 56 bytes, by slot. | Peak of 153 to 156 MiB | 132 to 133 |
| | | The saver and the loader drop their copy. | | 113 to 125 (nine restores) |
| H23: admission after a payroll in each of 16 partitions, within 128 MiB | Reused buffers kept the size of the largest batch: about 20 MB in each partition. | The execution is freed 5 s after the last large batch, and an empty queue keeps 64 KiB. | About 360 MB live; refused after one payroll | 112 MB live |
| | | The credit index shrinks, and each partition caches a quarter as many timestamps. | | All 16 admitted, at 107 to 116 MiB (two runs) |
| M27: a cgo build within 256 MiB | The C allocator kept up to 2.2 times the block cache, where 1.5 was budgeted. | The budget is 2, of a cache that is a quarter smaller, since the Go heap of 128 MiB has nothing to spare. | 261, 232 and 222 MiB | 247, with a peak of 261. With up to 32 MiB more for the allocator above a limit of 128 MiB: 212 and 210, with peaks of 221. |

The node of M26 still collects garbage almost continuously, because its 74 MB of live heap exceed the runtime's share of that limit.

## Other checks

| Check | Result |
|---|---|
| `cairn demo`, and F1, F2 and F3 on both engines | Pass |
| 300 merchants with 4,000 undelivered payments each | Every validator rebuilt 1,200,000 messages, which then arrived in 1.6 s. At 8f0f9e07, in one run on an idle machine, four validators restored in 2.7 s, the messages arrived in 1.8 s, and the audit passed. CI does not run this case: use `go test ./test/scenarios -run ManyMerchants -merchants 300`. |
| A build that drops one message of each rebuilt record, on every validator in turn | Each reports the gap and fetches the message, and the payment arrives. This is now a process test. |
| Data of the three releases, with undelivered payments and a history store (`test/upgrade`) | Passes |

At 82768cbe, `isolation.sh` gave other payers these figures at 5,000 payments/s, in runs of 30 s on 10 idle cores. Every payment was credited.

| Beside | p99, ms | Worst second's p99 | Peak memory, MiB |
|---|---|---|---|
| Nothing | 28 | 39 | 224 |
| A stopped recipient; a stopped subscriber | 45; 43 | 84; 61 | 237 |
| Payrolls of 10,000 legs (two runs) | 32, 38 | 75, 119 | 334 |
| A relay with 64 subscribers (two runs) | 30, 33 | 36, 65 | 249 |
| A payroll through that relay (two runs) | 138, 322 | 208, 502 | 418 |

## Deliberate bugs

At af50c87f, 69 of the 71 failed their tests. The other two need a leader that parks messages. Since proposals travel as drafts, voters could not rebuild that leader's valid batches,
and deposed it at once. It now sends whole proposals, and both are detected again. Three entries of version 3 now name that version of the simulator.

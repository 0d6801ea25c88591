# Stalls of the load generator

## Problem

[On 40 machines](version-4-on-40-machines.md#what-stands-in-the-way) the p99 rose to 2 to 3 s every 10 to 20 s, although the batches were fast. Submissions were up to 1 s late,
and 1.5 s passed between a certificate and the client's result. That run had no profile of the generator, so the causes below come from reading its code.

## Faults and changes

| Fault | Change | Gain by itself |
|---|---|---|
| Each result's callback wrote the history file, under one lock, in the goroutine that reads the stream. So one write that waited for the disk stopped all 240 streams. | A goroutine encodes and writes. Callbacks block only at a million queued records. | Not timed. `TestAppendDoesNotWaitForTheFile` has a file that accepts nothing. |
| After 500 ms without a response, a client left its node, even if its own process had not been reading. All sessions then reconnected and repeated their requests at once. | A late timer tick postpones the session's timeouts. | Not timed |
| A node indexed credits for 1 to 2 s. A later query waited 1 s, and was then traced in passes that start at 128 queries. | 3 to 6 s | Not timed. The index takes an estimated 20 MB at 30,000 payments/s. |
| Connect writes a message's prefix and its content separately, so each message took two system calls and packets. | The request body returns both from one read. | See below |
| The collector ran whenever the heap had doubled. | `bench` and `load` use a percentage of 400. | See below |
| The senders' keys were 83% of the live objects, five for each. | Maps without pointers | Marking took 59 to 175 ms before, and 7 to 12 ms after (**measured**, three collections each, 250,000 chains, busy machine). |

**Wrong guess.** I expected a large heap or a contended lock in the client. The live heap was 100 MB, and no lock appeared in the profile. With 40 clients, a message carries about one payment,
so the cost is per message: system calls were 28% of the profile and signing 8%, at 10,000 payments/s.

## Results

All **measured**. With the first, second, fourth and fifth change, on 40 VMs of 4 cores and a generator of 8, one run each:

| | Before | After |
|---|---|---|
| p50 / p99 at 30,000/s, ms | 248 / 2,509 | 136 / 262 |
| Generator's CPU time per payment, us | 107 | 94 |
| Latest submission, ms | About 1,000 | 25 |
| Time that the validators lost to other guests | 17% | 7% |

The hosts differed, and only the first run had wipes, so this **does not separate the changes from the quieter hosts**. At 80,000/s, six seconds of 50 had submissions 180 to 240 ms late,
and most of them a p99 of 620 to 780 ms instead of about 580. That matched the eight collections, and led to the last change.

On one idle machine, with 13 pinned validators, 40 clients and 15,000 payments/s, the same four changes lowered the generator's CPU time per payment from 179, 183 and 178 us to 164, 165 and 147.
The runs alternated, and the last lost 23% of its time to other guests.

## Not built

| Option | Why not |
|---|---|
| One stream per node for all partitions | Six times fewer messages, but each partition then fails over with the others. |
| Hold a credit query until the next submission | An estimated 20% fewer messages, and up to 10 ms more for a credit that is already certified. |

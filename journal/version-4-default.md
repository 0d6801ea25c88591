# Version 4 as the default

New networks started with version 3, and only some tests ran on version 4. This entry records what the other tests found once they did.
All figures are **measured**, on a machine of 32 cores that other work kept at a load average of 30 to 400.

## Process tests

Of about 270 tests, three failed on version 4, all in their set-up:

| Test | Cause | Change |
|---|---|---|
| The alert `CairnCheckpointsOverdue` | The first block of an idle chain is a checkpoint, so one payment leaves nothing uncovered. | Two payments |
| Benchmarks reject defective builds | Two of its defects were compiled into the code of version 3. | The same defects in version 4 |
| An aged network has channels | Version 4 has none. | It pins version 3. |

Version 3 keeps one process test for each of F1, F2 and both halves of F3.

**A rollback after pruning.** A new test rolls back one partition and one of two archives. My guess that the network would continue
unattended from the other archive was wrong: the progress records return to the image too, so nothing vouches for the end of that log.
The partitions wait for a resume statement, which keeps every payment that the archive has and discards a credit whose debit it lacks.

## Replica tests

26 of about 180 ran on version 4, through a list. With the version simply switched, 48 failed.

| Option | Result |
|---|---|
| Extend the list | Rejected by reasoning: 160 names, and a new test would miss version 4 by default |
| Switch the package to version 4 | Rejected by reasoning: stored networks still run version 3 |
| Two passes in `TestMain` | Chosen. 71 s on three cores, without the race detector |

With the race detector, the tests of slow links took most of a first pass of over 9 minutes on four cores. So the pass of version 3
omits the one that only fetches batches, and the faster link of the others.

17 of the 48 test a mechanism of version 3, or have a counterpart for version 4, and skip the other pass. 30 needed a fixture: a mock sibling that sends tips,
an empty batch in the new format, or a second payment to leave a tail. One found a defect.

**Admission mistook slow batches for an overload.** With a bare quorum and one member 150 ms away, batches slowed from 50 to 310 ms.
An ack then takes four of them, 1,240 ms. Its target is six times the average period, but that average rose by an eighth per batch, and so lagged
for the four batches in which an overload sets in. Version 4 refused 3,000 of 18,000 payments. Version 3 has the same queue, and passed narrowly.
With a quarter per batch, neither refuses any, and the simulator's tests of overload and backlogs pass on both.

## Scripts of fixed bugs

171 scripts reproduce the 162 bugs of f5c4ce1 on real processes. They ran against 217498d8.

| Result | Scripts |
|---|---|
| Pass on version 4 as they are, one of them after a fix | 144 |
| Pass on version 4 after a port | 19 |
| Test a mechanism of version 3, and pass there: channel numbers, manifest pages, and a queued save for each chain | 3 |
| Cannot be set up: two need a node to forward a submission to another validator, one a client of 444d282, and one a restart that gives up the disk reserve | 4 |
| Fail | 1 |

Most ports follow a changed interface: the prefix of public keys, `archive init-store`, the end of forwarding to other validators, and version 4's
formats in the mock peer. Two scripts of that mock had passed before their port, but only because nodes ignore the snapshot messages of version 3.

| Regression | Cause | Result |
|---|---|---|
| 150 concurrent reads with proofs took a node with a limit of 256 MiB to 347 and 393 MiB. Version 3: 191 MiB. | A payroll's block is a checkpoint, and each proof decoded its record of 10,000 messages, outside every budget. | Fixed. The saved entry has the record's hash, so a proof reads no part. 129, 133 and 140 MiB |
| A restore of 100,000 chains with records in 8 partitions peaks at 153 to 156 MiB, with a limit of 128. Version 3: 118 to 124 MiB. | Every chain is in memory. Of 104 MB live, the chains' details take 47, rows 21, the manifest 5, I/O buffers 13 and the API 7. | [Fixed later](version-4-acceptance.md#fixes). It needed about 70 MB (estimated), and so a compact form for a chain whose only detail is the root of its records. |

## Simulator

Seeds 7,000,000 to 7,002,999 pass on version 4 at 217498d8, in 21 minutes on one core. They certified 363,788 batches, with 633 mass wipes and 1,425 committee changes.
The simulator's tests that name no version also pass with `-sim.version 4`, in 110 s of CPU time. By default they still run version 3.

## A joiner's download

`test/measurements/joiner_download.sh 12000` at 217498d8, one run: 4 validators, 250,000 chains, default retention, and uniform payments from 125,000 senders
to 125,000 recipients, so that over 99.9% of the pairs are new (estimated). No payment failed. A validator was wiped 320 s after each load.

| Payments | Downloaded |
|---|---|
| 2,016,000 | 24,367,229 bytes |
| 20,160,000 | 24,912,063 bytes, which is 2.2% more. The target is at most 10%. |

Two later runs were compressed into five minutes, with a retention of 20 s, a checkpoint interval of 10 s and 100,000 or 125,000 payments/s. **They exceed 10%**: 22.1 and 24.5 MB at d2f1eeec (10.7% more),
and 21.8, 23.0 and 24.4 MB after 2, 4 and 20 million at d5ed5102 (11.9%). The growth slows, and ends below the sizes above, so the difference is in the first point, which followed only 16 or 20 s of load.
My guess is that fewer chains then have a message in their last checkpoint. That was not checked, and the default settings were not run again.

## Code for running nodes of old releases

Deleted: following a clock step of members on f5c4ce1, and inferring the protocol version of a node that reports none. What stays serves stored data or a stopped network:

- The leader rules of version 1 run until governance activates a later version.
- The list of removed tuning keys explains a stored configuration.
- A node of 444d282 that an operator has forgotten is refused by name.

# The steps of a batch and of a payment

## Problem

On 40 machines a batch took about 27 ms plus 84 us per operation, and slow members raised the p99 to seconds. Both were
inferred from totals and from `/proc`. Nothing said which step, or which member, a batch had waited for.

## Design

Each node records when 15 events of each batch occur by its own clock, and a leader also whose vote came last. `cairn bench` fetches
the records with the status requests that it makes anyway, and follows each batch through the leader and those two voters.

| Option | Why not (reasoned, not built) |
|---|---|
| Only histograms per step | Their percentiles do not add up, and they cannot say what the slowest batches waited for. The metrics have them, for operators. |
| Voters send their times with their votes | It changes the wire format, and puts bytes on the voting path. |
| The supervisors read `/proc` | Only deployed test networks have one, and a process knows its own CPUs and its container. |
| A trace ID on each payment | It costs the node something per payment. The two batch heights in a payment's result suffice. |
| Trusting the machines' clocks | An offset of a few milliseconds exceeds most steps. Each status request bounds a node's offset, and the bounds are intersected. The remaining error was 0.4 to 0.7 ms (measured, one machine). |

The tables give means of the 40th to 60th percentile and of the slowest 1%, because medians of steps do not add up to the median total.

One mistake: the first report called 309 of 523 batches untraced. A joiner also records the old batches that it catches up on,
whose leaders' records precede the recording. A batch now counts by when it was certified.

## Cost (measured)

0e0bb7a and the same with only this recording, alternately, three times each: 4 validators pinned to 4 cores each, 30,000 payments/s for 40 s.
The benchmark fetched all records meanwhile.

| | 0e0bb7a | With the recording |
|---|---|---|
| CPU time per payment and validator, us | 81.8, 78.9, 83.3 | 82.2, 81.2, 81.7 |
| Settlement p50, ms | 48.7, 51.1, 32.5 | 34.5, 47.1, 42.1 |
| Settlement p99, ms | 328, 493, 121 | 170, 235, 139 |

## First tables (measured)

The protocol is that of 0e0bb7a. One VM of 32 AMD EPYC cores, with one disk and loopback, 250,000 chains and 4 clients; not audited. Each cell has the
median and the slowest 1%, in ms. The first column is the middle one of three runs by its slowest batches, and the others are one run each.

```sh
test/measurements/pinned.sh 4 4 capacity --chains 250000 --partitions 4 --state-bytes 1MB --memory-limit 4GiB --clients 4 \
  --rate 30000 --min-rate 30000 --max-rate 30000 --duration 40s --latency-limit 5s
```

| Batch | 4 validators of 4 cores, 4 partitions, 30,000/s | 13 of 2 cores, 2 partitions, 10,000/s | 28 of 1 core, 2 partitions, 3,000/s |
|---|---|---|---|
| Operations | 60 / 286 | 80 / 437 | 60 / 63 |
| Batch interval | 0.3 / 22.5 | 3.3 / 40.8 | 25.3 / 59.5 |
| Build | 1.2 / 7.0 | 1.8 / 18.5 | 1.3 / 4.0 |
| Proposal transfer | 0.4 / 2.5 | 1.0 / 7.0 | 1.6 / 11.4 |
| Voter's queue | 0.0 / 0.5 | 0.1 / 0.3 | 0.0 / 0.0 |
| Execution | 1.1 / 6.2 | 2.0 / 29.6 | 1.5 / 2.4 |
| Owner signatures, after it | 0.5 / 3.2 | 1.4 / 9.8 | 1.4 / 1.2 |
| Prepare vote: write | 0.7 / 3.9 | 1.3 / 4.4 | 1.1 / 4.1 |
| Prepare vote: transfer | 0.2 / 1.2 | 0.3 / 2.4 | 0.2 / 1.8 |
| Lock transfer | 0.7 / 4.2 | 1.3 / 5.1 | 2.5 / 7.6 |
| Commit vote: write | 0.9 / 6.1 | 1.1 / 8.0 | 1.0 / 4.6 |
| Commit vote: transfer | 0.1 / 0.4 | 0.2 / 1.3 | 0.1 / 2.4 |
| Durability margin | 0.1 / 1.0 | 0.0 / 0.4 | 0.1 / 0.3 |
| Certificate write | 1.1 / 6.2 | 2.3 / 10.4 | 3.3 / 14.2 |
| Apply | 0.3 / 1.3 | 0.5 / 4.1 | 0.4 / 0.3 |
| **Total** | **7.8 / 66.2** | **16.4 / 142.0** | **39.9 / 113.9** |
| Limit: 2 round trips and 3 log writes | 2.3 | 3.8 | 6.0 |
| **Payment** | | | |
| Load generator | 0.9 / 1.8 | 1.2 / 3.0 | 0.9 / 1.0 |
| Wait for a batch | 4.4 / 19.2 | 16.2 / 66.1 | 23.6 / 30.3 |
| Admission and forwarding | 4.9 / 27.5 | 9.7 / 91.3 | 3.0 / 27.3 |
| Debit batch | 7.0 / 33.4 | 23.5 / 125.0 | 12.1 / 34.1 |
| Wait for a second batch | 3.9 / 17.6 | 9.4 / 59.5 | 25.8 / 26.3 |
| Delivery and relay | 3.7 / 46.1 | 4.1 / 31.8 | 2.5 / 36.6 |
| Credit batch | 7.1 / 32.2 | 22.9 / 113.2 | 11.8 / 28.9 |
| Results | 2.9 / 11.2 | 8.1 / 21.1 | 5.4 / 22.0 |
| **Total** | **34.8 / 189.1** | **95.1 / 511.1** | **85.1 / 206.5** |
| Limit: 6 round trips and 6 log writes | 5.6 | 9.8 | 16.1 |
| One validator's cores: computing; other guests; disk; waiting | 61%; 6%; 10%; 22% | 42%; 15%; 10%; 32% | 36%; 0%; 6%; 58% |

- Build, execution and signatures follow each other: 47 to 65 us per operation in the first two layouts, and a third of a median batch.
- With 13 validators, the time from the certificate to the next build is as long as those three. The certificate's write is the slowest write, and the next build waits for it and for the apply.
- The slowest batches' intervals in this table are too high. Each partition's first batch followed an idle interval of up to a second, which can explain half of that figure or more (estimated).
  It was first misread as the leader's wait for its own signature checks. The report now leaves that batch out.
- With 28 validators, the lock transfer is 2.5 ms and the two vote transfers 0.3 ms together. It includes the leader's and the voter's verification of the votes, and the leader's sends.
- Only 28 to 49% of a typical payment's time is in its own two batches. The rest is waiting for a batch to start, and missing one.

A rejoin of one of the 4 validators, with 2 GB of records, took 9.0 s. Its limit was 1.1 s, a plain copy from memory after the load. The pivot was chosen
at 0.6 s, the state stored at 6.8 s, the outboxes rebuilt at 7.0 s and the tail replayed at 9.0 s. Until the state was stored, its cores computed for 22% of the time and
waited for the disk for 78%; the other three validators wrote to the same disk. After that they computed for 70%.

Separate machines add what loopback lacks: round trips of 2 to 3 ms, and the cost of each message. These tables have not been taken there yet.

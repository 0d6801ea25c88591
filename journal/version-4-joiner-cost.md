# Where a version 4 joiner's CPU time goes

## The problem

[On 40 machines](version-4-on-40-machines.md) a joiner with 250,000 chains and 2.7 GB needed 32 CPU-seconds at 30,000 payments/s, and the goal is 12.
A restart with a current disk needed 14. The libraries' benchmarks had suggested about 10 for the joiner.

## The profile

Measured with `perf record -e cpu-clock -g -F 199` around this command, counting the joiner's samples until it was ready:

    cairn bench rejoin --protocol-version 4 --past-load 15m --past-rate 30000 --prune --chains 250000 --partitions 6 \
      --state-bytes 300MB --rate 15000 --cores-per-node 3 --memory-limit 8GiB --wipe-after 30s --skip-audit --skip-plain-copy

That is four validators on ten cores of a shared AMD EPYC machine, whose load average was 50 to 650. Each column is one run, and none was audited.
The run with 1.5 GB of records had the changes below, and the others did not. The last two columns are **estimates** for the 40 machines, before the changes.

| CPU-seconds | Wipe | Wipe, 1.5 GB | Restart | Scaled by | Wipe of 1 in 40 | Restart of 1 in 40 |
|---|---|---|---|---|---|---|
| Socket and TLS | 0.71 | 1.59 | 0.09 | 0.73 per GB | 2.1 | 0.1 |
| Record pages: hash and write | 0.70 | 1.79 | 0.01 | 0.9 per GB | 2.3 | 0 |
| Rows and account details | 1.00 | 0.64 | 0.59 | | 1.0 | 0.6 |
| Outcomes: copy, hash, write or read | 0.63 | 0.43 | 0.39 | | 0.6 | 0.4 |
| Outcome index | 1.07 | 0.77 | 1.12 | | 1.1 | 1.1 |
| Tail: read, decode and replay | 0.63 | 0.75 | 0.61 | Rate | 1.3 | 1.2 |
| Fetched batches: hash and log | 0.24 | 0.53 | 0.05 | Rate | 0.5 | 0.1 |
| Votes of fetched batches | 0.36 | 0.34 | 0 | 0.44 to 0.75 ms for 27 votes | 2.7 to 4.6 | |
| Votes of the stored log, with their reads | 0 | 0.01 | 1.01 | The same | 0 | up to 5.4 |
| Executing and committing after the pivot | 0.46 | 1.02 | 0.57 | Rate and duration | 2.5 | 1.1 |
| Voting in partitions that are ready | 0.79 | 1.41 | 0.40 | See below | 7.6 | 2.1 |
| Garbage collection, scheduler and the rest | 1.24 | 2.23 | 0.90 | Duration | 2.5 | 1.4 |
| **Sum** | **7.8** | **11.5** | **5.7** | | **24 to 26** | **up to 13.5** |
| Measured by the benchmark | 7.95 | 12.1 | 5.8 | | 32 | 14 |

- **A quarter of the 32 s is ordinary voting.** The count ends when the last partition is ready. The mean partition had then voted for 5.2 s, and a voter uses 1.47 cores.
- **Votes are the largest cost of the restore itself**, and four validators hide it. A restart pays it too: the check of the stored log's votes runs beside the replay.
- **The bytes cost what the libraries said**, 1.6 CPU-seconds per GB.
- Page faults were 1.9 and 0.8 s of the two wipes, across all rows. Nearly all of that is the kernel clearing huge pages for a heap of 1.6 GB.
- 6 to 8 s of the wipe are unexplained. That VM lost 39% of its time to other guests, which probably also slowed the rest. I have no profile from it.

## Changes

Each was measured by itself, three times, on the shared machine. None changes a format, or what is verified before a vote.

| Change | Benchmark | Before | After | Gain on 40 machines (estimated) |
|---|---|---|---|---|
| Count outcomes, then allocate each table once and fill it | `BenchmarkLoad` of `outcomes`, ns per outcome | 119 to 128 | 92 to 99 | 0.25 s |
| Decode an outcome without a temporary copy | The same | 92 to 99 | 77 to 84 | 0.15 s |
| One batch equation for the votes of a response | `BenchmarkOldCertificates`, us per certificate, 1 against 16 | 423 to 452 | 227 to 238 | 1.2 to 2.1 s of a wipe |
| The same for the stored log | The same, 1 against 64 | 423 to 452 | 196 to 208 | Up to 2.7 s of a restart |

In one equation, all signatures of a member share the term of its key. What remains for a vote is one decompression and a 128-bit multiplication.
Four certificates at once take 341 to 360 us each. At a load average above 200, one took 723 to 792 us, and 16 took 392 to 417 each.
A failed equation is bisected, so the error still names the batch. A run of stored batches that fails is checked batch by batch, as before.

I also timed all four together on an idle machine of 32 cores, alternating: 40 validators, 4 partitions, 94 MB and 2,000 payments/s, without an audit.

| | CPU-seconds | Replayed batches |
|---|---|---|
| Before | 3.32, 2.56, 2.45 | 1,366, 1,970, 2,016 |
| After | 1.94, 1.81, 1.72 | 1,291, 452, 1,342 |

**That overstates the gain.** The wipe came after 15 s, when some partitions offered a pivot without a tail, and the later commit got more of those. The benchmarks above
predict about 0.5 s. I have not repeated the run on 40 machines.

## Review of the changes

A separate review, by reading and by unit tests, found no fault in the four changes.

- Each signature still has its own 128-bit coefficient from `crypto/rand`. The merged term regroups the same sum, and its reduction modulo the group order changes only a
  small-order component, which the cofactor removes. The code calls the library's point and scalar operations, and has no field arithmetic.
- A group caches nothing. Every successful return of `VerifyResponse` follows the check of the pending votes, and only then is the last certificate cached.
- A response with two faults may now report the later one: an unknown epoch, for example, before an earlier forged vote. It is refused in both cases.
- Two deliberate faults passed the earlier tests of signature and vote groups: one coefficient for all signatures of a key, and no verification at an epoch change, which applies
  a later version's rule to votes of version 1. Each now fails a test. Another compares batch and single verification under both rules, for up to 900 signatures with repeated keys
  of small order, of mixed order and in non-canonical encodings.

## Wrong guesses

- **The index's doubling** was half of the insertions' time, and a few percent of a rejoin.
- **The tail is decoded once.** Its bodies are hashed twice, when fetched and when replayed, and the second time takes 0.1 s.
- **More restore slots would gain nothing.** The sixth partition starts late, but the six finished at even intervals, and the download ran at 145 to 156 MB/s against the plain
  copy's 157 to 184. A partition that starts earlier has an older pivot, and so more batches to execute. I did not try it.

## What stands in the way

After these changes I estimate 30 CPU-seconds for the wipe and 11 to 13 for the restart. Both miss their goals.

| Step | Gain (estimated) | Why it is not done |
|---|---|---|
| Verify the tail's votes after the node is ready | 1.4 to 2.4 s of a wipe: the rest of that row | It changes what counts as a copy in a recovery |
| Start the stored log's check after the node is ready | Up to 2.7 s of a restart | The same |
| Index outcomes while the tail replays, on another core | No CPU time; 0.15 to 0.3 s of the last partition's wall time | Not tried |
| Save the outcome index | 0.7 s of a restart | It needs a format, and the hash seed is per process |
| Account details without maps and single allocations | 0.5 s with 250,000 chains that have records | Not tried |
| Cheaper voting, and a shorter download | Up to 10 s | Voting and catching up grow with the rejoin's duration, which the link sets |

The goal of 12 CPU-seconds cannot be met while the count includes 7.6 s of voting. The report should show that part separately.

# Throughput of a bare quorum

**Problem.** With 13 of 40 validators wiped at 30,000 payments/s, settlement p99 was 5.2 to 10.6 s and the rejoin took 21 to 27 s (taken from
[the runs on 40 machines](cost-and-tail-on-40-machines.md)). We blamed the 35 GB that the survivors served. But p50 stayed near 2 s while p99 was 12 s,
and in one run p99 stayed above 3 s for five seconds after most joiners had finished. That suggests a partition with too little throughput.

## Causes

1. **The batch limit collapsed.** It is 1,024 plus the cost that would fit 200 ms at the last batches' rate. If full batches take `d`, it settles at a throughput of
   `1,024 / (d - 200 ms)`. A partition needs about 30,000 per second, so it falls behind from `d` = 234 ms, however little of that time depends on the size. A bare quorum waits for its slowest
   member twice per batch. The estimate of the fixed time could not follow, because only batches without a backlog raise it.
2. The lowest serving rate was 64 MiB/s on 4 cores, or 0.9 of a core (estimated), and slow and fast survivors all used it.
3. A joiner chose among idle sources at random, and learned of another joiner's partition only with a poll, up to 2 s later.
4. A joiner that held a partition delayed its votes by 250 ms, so it did not replace the slowest survivor.

That these explain the 40 machines is **inferred**. By the code, a bare quorum pays nothing else: it does not wait for the margin, exemptions
already halve its signature checks, and absent members are not chosen as forwarders.

## Changes, each by itself

All are **measured**. The virtual-time rows have link rates and delays, but no CPU cost.

| Change | Setting | Before | After |
|---|---|---|---|
| A target duration of one round timeout without spare voters | `TestBareQuorumWithASlowMemberKeepsItsThroughput`: slowest payment in 6 virtual seconds | 2.05 s | 1.24 s |
| Sources ranked by response time | 13 joiners of 2.6 GB in virtual time, mean of three seeds, with 5, 18 or all 27 sources at the lowest rate | 11.8, 19.2, 34.6 s | 11.1, 19.2, 40.5 s |
| A joiner announces each finished partition | The same | | 11.3, 18.5, 35.1 s |
| Both | The same | | 10.7, 17.9, 37.2 s |
| A joiner votes at once after a late batch without spare voters | `TestJoinerVotesPromptlyWhileABareQuorumIsSlow` | Fails | Passes |
| [Only the nodes that delay batches lower their rate](../docs/internals/bootstrap.md#serving), to a quarter of the former minimum | Not timed by itself | | |

**Ranking gained less than we guessed**, which was 16 s with 18 slow sources, and it loses when all are slow. We kept it because it takes requests away from the members that
delay batches. Joiners supply 37 to 60% of the bytes. The last figure is the price of the lower minimum: if every survivor delays batches throughout, the download takes 37 s.

## Real processes

13 validators on two cores each, on a machine that ran nothing else, with 900 MB, 3 partitions and 15,000 payments/s. Four were wiped, and two survivors shared a core with a busy loop.
The runs alternated, and compared balances but had no audit.

| Commit | Rejoin, s | p99 meanwhile, ms |
|---|---|---|
| 240f8b6 | 15.2, 10.1, 8.9 | 3,814, 458, 461 |
| ae41300 | 6.4, 6.1, 6.5 | 445, 438, 502 |

The host took CPU time from the first run only, so **this shows a faster rejoin, and no gain in p99**.

Four validators on one core each, at 4,000 payments/s, reproduce the collapse if one is wiped and a random survivor is always paused. The machine was overloaded, and there are few runs.

| Each pause | p99 before, ms | After | With the serving changes alone |
|---|---|---|---|
| 50 to 150 ms | 8,038 | 6,400, 3,238 | |
| 20 to 70 ms | 1,933 | 1,549 | 1,478 |

With the long pauses a batch took about 500 ms, which is the new target duration, so the same limit returns there.

## Not built

| Option | Why not |
|---|---|
| Joiners that finish one after another | Slack is needed per partition. Joiners already take the partitions in different orders, so each gets about two new voters after a sixth of the bytes (estimated). |
| A target duration of 750 ms | A step of such a batch approaches the round timeout, and a round change is slowest with a bare quorum. |
| Serving unfinished partitions | It could remove most of the survivors' share, but joiners would have to tell each other which ranges they hold. |
| Pacing fetched batches | They are 11% of a joiner's bulk bytes, and the last step before it votes. |

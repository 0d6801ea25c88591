# A leader trusts the entry nodes' signature checks

## Problem

A leader checked every owner signature at admission, although each entry node had just done so and 19 or 20 voters would. At [the national scale](national-scale-run.md) that was about 40% of a one-core leader (estimated there),
and the leader was the first limit. Safety never needed that check: it only keeps a forged operation from failing a correct leader's batch.

## Options

| Option | The leader checks | Verdict |
|---|---|---|
| Its own half at admission, and trust for the other | 50% | Not built. It has the same exposure as the last row, and stays on the serial path. |
| A random sample | Any | Not built. One forged signature fails a batch, so a sample protects nothing. |
| Voters report invalid signatures, and the leader removes them | 0 | Not built. It needs a round trip before every build, or a second proposal in one round, which the fence forbids. |
| An invalid signature declines its operation | 0 | Not built. Half of the voters would have to trust the other half's verdict, in a new certified format. |
| Entry nodes sign their messages, so that a forgery has a proof | 0 | Not built. A message has about 7 operations, so its signature costs a third of what is saved (estimated). |
| **Trust, no prepare vote until the leader has checked its share, and a suspension after any forgery** | Its own clients' | Built, as `replica.trusts_vouchers` |

A voucher names the key that it used, in full. With a prefix, an owner could find two keys that share it, change owners, and have a correct node blamed.
Only transfers are trusted, because other operations name keys that admission must validate. In a committee of four the lock needs the leader's vote too often, so nothing is trusted below seven members.

**The price.** A Byzantine member can now fail one round of a correct leader, which ends that term. The suspension bounds that to once in ten minutes for each partition, or after a restart, where withheld votes can already do it every 3 s.
Both spare the first three batches of a term.
It can also keep the suspension on with false reports, which restores the former cost. A forged operation that is sent ahead but never built causes the suspension too.

## Result

**Measured** at d6d76efe on an idle machine, with 28 validators pinned to one core each, one partition and 20,000 payments/s for 12 s, in three alternating runs without an audit:

```sh
test/measurements/pinned.sh 28 1 capacity --chains 100000 --partitions 1 --state-bytes 1MB --memory-limit 2GiB --clients 8 --rate 20000 --min-rate 20000 \
  --max-rate 20000 --duration 12s --latency-limit 20s --skip-audit --internal-option replica.trusts_vouchers=false
```

| | Checks all | Trusts vouchers |
|---|---|---|
| Median batch, ms | 48.7, 33.4, 32.7 | 24.8, 25.1, 24.1 |
| Settlement p50, ms | 172, 110, 107 | 81, 83, 81 |
| Settlement p99, ms | 736, 285, 293 | 221, 250, 250 |

The leader's CPU time was **measured** once each, with `perf` on the leader of 10 validators that have `GOMAXPROCS=1`, one partition of a million chains, and 6,000 payments/s from 10 clients. The machine had a load average of 100 to 200.

| Microseconds per payment | Checks all | Trusts vouchers |
|---|---|---|
| The leader's owner signatures, with [hints](point-hints.md) | 19.4 | 3.3 |
| All samples of the leader | 80.5 | 58.4 |

The remaining 3.3 us are for the leader's own clients. The latency was the same, because the batch interval set it. The leader's largest cost is now the 900 forwarded messages a second:
about 20 us per payment in the transport, the scheduler and `sysmon`. Its mempool takes 8, and its build 6.

## What failed, and wrong guesses

- **Counting the leader's vote.** With the gate on that vote removed, the simulator certifies a forged transfer: two Byzantine members and the leader are the three votes of one half. `make mutations` keeps that bug.
- **Each voter audits a failed proposal.** That was the first way to spread the suspension. In 1 of 30 seeds the next leader had not audited it, and lost a second round. A report to every member is simpler, and 30 of 30 seeds then lost one.
- **Trust from the start of a term.** A review showed that a false voucher could then leave a correct leader's term without a batch, on which the bounds on delay rest. The figures above are from before that fix.
- **Ignoring reports during a suspension.** The same review staggered the members' suspensions with false reports, and failed two rounds in 12 s. Every report now renews it.
- **Checking vouched operations when the term ends**, so as to forward them. Their entry nodes forward them anyway, so the leader drops them.

| Fewer forwarded messages | Verdict |
|---|---|
| An entry node holds its operations from the draft until its prepare vote | Not built. Its build already holds them for half of that time, so it saves a fifth of the messages (estimated). |
| Clients flush every 25 ms instead of 10 once results take 300 ms | Built and removed. With batches of 300 ms the leader took 63 and 56 us per payment, against 58 and 50 (**measured**, alternately, on the busy machine). |

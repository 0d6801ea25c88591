# Measuring one voter of 40 on one machine

## Problem

With four validators a node leads a quarter of the time and checks three votes per certificate, so its profile differs from
that of a voter among 40. Forty real nodes at 30,000 payments/s need an estimated 86 cores.

## Options

| Option | Result |
|---|---|
| Record in the simulator | Not built: 40 executions on one thread, an estimated hour per recorded minute |
| Build batches and messages in the benchmark | Not built: a second leader and wire encoder, which drift from the real ones |
| Replay certified batches | Not built: a follower checks no owner signatures and logs no votes |
| One real leader among 39 consensus machines that do not execute | Chosen. The benchmark knows no wire format. |

## What failed

- With four cores the one leader was overloaded: p99 6,016 ms (measured, on a busy shared machine). With all cores, 146 ms.
- Partitions were first replayed independently. One fell 3 s behind, and the voter rejected proposals whose source
  certificates it had not seen. They now advance in steps of 250 ms.

## Result

Measured once, with the profiler on, on a shared 32-core machine: 77 us per payment over 899,007 payments and 8,915 votes.
Owner signatures took 16 us, and locks and certificates 7. Earlier profiles of voters on 40 machines had 67, 15 and 5 (from elsewhere).

## Replays on a busy machine

`TestVoterVotesOnARecordedStream` failed once under load, "after a delay of up to 15 s". Its two commands were then run four at a time on two
cores, beside 16 to 80 busy loops. 5 of 20 runs failed (**measured**). A trace of the messages showed three causes, all in the benchmark.

| Cause | Evidence | Fix |
|---|---|---|
| Each partition stamped its events when it handled them. A proposal could get an earlier time than the certificate of its source batch, and a step of the replay that ended between them waited for a vote that needed the next step. | 3 of 3 traced failures: the node asked the leader for a source certificate | Events carry the time at which the transport received their cause. |
| During the launch, a certificate that a stub relayed overtook the leader's proposal on another connection. The node then asked for the batch, and no stub serves one. | The one traced failure after that fix | Outside the steady batches, only the leader's messages are recorded. |
| The node's clock runs on while it starts late or falls behind. It rejects a proposal that is older than the clock skew bound plus the round timeout: 5 s + 10 s. | A start that a wrapper delayed by 20 s failed "after a delay of up to 18 s". The busy loops did not produce this one. | The recorded network has a bound of 10 minutes. |

After the three fixes, 48 of 48 runs passed beside 40 busy loops, and so did the delayed start.

A wrong guess: that the 15 s were five waits of 3 s for a source certificate that came just after its proposal. The registry reports a late one at once.

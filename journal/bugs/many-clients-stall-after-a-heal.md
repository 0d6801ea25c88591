# A process with many Go clients stalls after a heal

**Partly fixed.** Found by an independent model tester of large networks, and earlier in [cut-latency.md](../cut-latency.md).

**Symptom.** 40 validators with TLS, and 200 clients in one process with `GOMAXPROCS=2`. After the clients' link had been cut for 25 s,
their payments waited 11 s to over 25 s more. Another process with 16 clients mostly waited under 5 s.

**Cause.** A session tries up to 12 nodes within 0.3 s, and discovery tries all, so each client ends with a connection to every validator.
When the link returns, the dials of attempts that have long ended make their handshakes too. In one profile after the heal, TLS handshakes
took 46% of the process's CPU time (measured). The slower the process, the more nodes each session tries.

**Partial fix.** While eight handshakes run in the process, a dial whose request has ended closes its socket instead of starting another.
The cost (estimated) is that a later request may have to dial again. `TestDialOfAnEndedRequestSkipsItsHandshakeOnlyInABusyProcess` shows it.

Measured with the tester's script on eight cores of a shared machine, whose load average was 60 to 100:

| Build | Longest wait after the heal, s | Descriptors afterwards |
|---|---|---|
| No limit on dials | 18.1 (11.1 in the tester's run) | 8,049 |
| [Three pending dials for each node](forwarded-reads-exhaust-descriptors.md) | 15.4 (while profiled), 17.2 | 8,020, 8,068 |
| And the partial fix | 9.4, 10.9 | 5,058 in the first run |

At load averages of about 150 to 250, all three builds stalled for the whole window of 25 s, and left about 10,000 payments unfinished.
The second did so once more at about 100, but finished every payment.

**Failed attempt.** The tester tried `MaxConnsPerHost: 2`, and measured 30.1 s in one run.

## Second fix: the handshakes of a busy process take turns

All pending handshakes shared the CPU, so they all finished late, and few requests had ended before their handshake began. Now a busy process starts one for each pass
through Go's run queue, and runs one at a time for each server. The first ones finish, their sessions open, and the dials of the other candidates are skipped.
With idle CPU time a pass takes microseconds, so a session still finds the nearest node. No turn of the process is held while a server is silent.

Measured with 40 validators with TLS on three shared cores, and 200 clients that each pay once on a fourth; three alternating runs, or two with paused validators.
A patched dial function stood in for the cut.

| Case | Handshakes before | After | Longest wait before, s | After |
|---|---|---|---|---|
| Heal after 8 s | 6,983 to 7,103 | 2,573 to 3,382 | 7.4 to 9.9 | 4.7 to 6.5 |
| All clients start at once | 4,444 to 5,787 | 1,100 to 1,743 | 7.5 to 10.7 | 5.8 to 7.8 |
| The same, with 10 validators paused | 4,304 to 5,053 | 1,062 to 1,264 | 8.0 to 9.2 | 4.9 to 8.3 |

**Tests.** `TestProcessWithoutCPUTimeStartsNoHandshakeForAHedgeThatEnds`, `TestPausedServerDelaysOnlyItsOwnHandshakes`.

**Cost** (by reading). In a process that is short of CPU time, a handshake can start up to 2 s later.

**Rejected** on paper. A fixed limit on running handshakes lets paused nodes occupy it. Slower hedging leaves a session on a distant node.

**Open.** A session still connects to each of its candidates if the nodes themselves are slow: `TestKnownBugSlowSessionOpeningMultipliesTheHandshakes` shows that mechanism, not the stall.
The process still holds up to 19,400 descriptors during the cut. Connections shared between clients were not tried, and the tester's script was not run again.
It is not shown that this explains the earlier stalls on hundreds of machines.

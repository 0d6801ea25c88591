# A process with many Go clients stalls after a heal

**Partly fixed.** Found by an independent model tester of large networks, and earlier in [cut-latency.md](cut-latency.md).

**Symptom.** 40 validators with TLS, and 200 clients in one process with `GOMAXPROCS=2`. After the clients' link had been cut for 25 s,
their payments waited 11 s to over 25 s more. Another process with 16 clients mostly waited under 5 s.

**Cause.** A session tries up to 12 nodes within 0.3 s, and discovery tries all, so each client ends with a connection to every validator.
When the link returns, the dials of attempts that have long ended make their handshakes too. In one profile after the heal, TLS handshakes
took 46% of the process's CPU time (measured). The slower the process, the more nodes each session tries.

**Partial fix.** While eight handshakes run in the process, a dial whose request has ended closes its socket instead of starting another.
A dial with a waiting request is never delayed, so paused nodes cannot block a healthy one.
The cost (estimated) is that a later request may have to dial again. `TestDialOfAnEndedRequestSkipsItsHandshakeOnlyInABusyProcess` shows it.

Measured with the tester's script on eight cores of a shared machine, whose load average was 60 to 100:

| Build | Longest wait after the heal, s | Descriptors afterwards |
|---|---|---|
| No limit on dials | 18.1 (11.1 in the tester's run) | 8,049 |
| [Three pending dials for each node](bug-forwarded-reads-exhaust-descriptors.md) | 15.4 (while profiled), 17.2 | 8,020, 8,068 |
| And the partial fix | 9.4, 10.9 | 5,058 in the first run |

At load averages of about 150 to 250, all three builds stalled for the whole window of 25 s, and left about 10,000 payments unfinished.
The second did so once more at about 100, but finished every payment.

**Failed attempt.** The tester tried `MaxConnsPerHost: 2`, and measured 30.1 s in one run.

**Open.** Waiting sessions still multiply their handshakes: `TestKnownBugSlowSessionOpeningMultipliesTheHandshakes` shows that mechanism, not the stall.
The process still holds up to 19,400 descriptors during the cut. Slower hedging and connections shared between clients were not tried.
It is not shown that this explains the earlier stalls on hundreds of machines.

# A leader with stalled certificate writes kept its term for seconds

- **Found by** the trial at 70,000 payments/s [on 40 machines](../version-4-on-40-machines.md#what-stands-in-the-way). One partition certified three batches in 6 s, and the leader's certificate writes took 4.3 s in all (measured).
- **Wrong guess.** I first wrote that nobody deposed that leader, because every sample of the timeline shows round 0. That field is the round of the *next* height. The leader had applied
  only batch 10516 when 10518 appeared, so it cannot have proposed that one. The slowest batches also spent 1.49 s in failed rounds, which fits one round timeout of 1.5 s.
- **Cause** (by reading, and reproduced). A leader proposes, and sends heartbeats, only once the parent's certificate is durable and applied. Three rules then add up:
  1. The round timeout is three times the slowest recent step, up to 1.5 s for one leader, and the successor inherits it. So a write of 0.4 s makes voters tolerate 1.2 s, and one of 1 s makes them tolerate 1.5 s.
  2. A leader does not judge the first two batches of its term, however long they take.
  3. It judges a batch when it applies it, and resigns in its next proposal. Both wait for the stalled write. So would its own timeout, which must be durable.

  The report has no round timeouts, so I do not know what had raised it on the 40 machines.
- **Fix.** A leader that has not applied the parent batch for 150 ms sends a stall notice, which is unsigned and so needs no write. Its voters then use the
  configured round timeout instead of the raised one. They count from their own start of the round, so a stall of every disk ends no round.

  | Four members, certificate writes of 1, 1.4 and 3 s after one of 0.4 s; measured in virtual time | Term | Ended by |
  |---|---|---|
  | Before | 4.5 s | A round change |
  | A leader also judges its first two batches if they take over 500 ms (not committed) | 1.35 s | A handover, which waits for the write |
  | Stall notice, and voters wait 250 ms (not committed) | 0.35 s | A round change |
  | **Stall notice, and voters wait 500 ms** | 0.6 s | A round change |

  With 250 ms, a test whose leader has random delays of up to 200 ms per write lost that leader. A noisy disk would do the same, and each round change suspends split checks for 3 s.
- **A review found** that disks which are all slow, but unevenly, then ended up to 78% of the first rounds. A voter now also waits three times its own slowest recent write and apply.
  With random writes of up to 1.2 s for two minutes, three seeds had 5, 4 and 5 round changes without notices, 36, 15 and 21 with the first version, and 6, 4 and 4 now (measured in virtual time).
- **Tests.** `TestDisksThatAreAllSlowAndUnevenEndFewRounds`, `TestLeaderWithAStalledCertificateWriteLosesItsTermAfterTheShortestRoundTimeout` and `TestStallOfEveryDiskEndsNoRound`.

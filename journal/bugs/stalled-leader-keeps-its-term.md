# A leader with stalled certificate writes keeps its term for seconds (open)

- **Found by** the trial at 70,000 payments/s [on 40 machines](../version-4-on-40-machines.md#what-stands-in-the-way). One partition certified three batches in 6 s, and the leader's certificate writes took 4.3 s in all (measured).
- **Wrong guess.** I first wrote that nobody deposed that leader, because every sample of the timeline shows round 0. That field is the round of the *next* height. The leader had applied
  only batch 10516 when 10518 appeared, so it cannot have proposed that one. The slowest batches also spent 1.49 s in failed rounds, which fits one round timeout of 1.5 s.
- **Cause** (by reading, and reproduced). A leader proposes, and sends heartbeats, only once the parent's certificate is durable and applied. Three rules then add up:
  1. The round timeout is three times the slowest recent step, up to 1.5 s for one leader, and the successor inherits it. So a write of 0.4 s makes voters tolerate 1.2 s, and one of 1 s makes them tolerate 1.5 s.
  2. A leader does not judge the first two batches of its term, however long they take.
  3. It judges a batch when it applies it, and resigns in its next proposal. Both wait for the stalled write. So would its own timeout, which must be durable.

  The report has no round timeouts, so I do not know what had raised it on the 40 machines.
- **Test, expected to fail.** `TestKnownBugLeaderWithStalledCertificateWritesKeepsItsTermForSeconds` has four members, and certificate writes of 1, 1.4 and 3 s.

  | Measured in virtual time | Term | Batches | Ended by |
  |---|---|---|---|
  | After a predecessor's write of 0.4 s, as in the test | 4.5 s | 3 | A round change |
  | Without that write, so with a round timeout of 0.5 s | 0.63 s | 1 | A round change |
  | As in the test, with the trial fix | 1.35 s | 2 | A handover |

- **Trial fix, not committed.** In `leaderSpeed.recordOwnBatch`, the first two batches are exempt only if they take under 500 ms, the configured round timeout. It fails
  `TestLeaderIsSlowOnlyInComparisonWithItsPredecessor`, and I ran no simulator test with it. It needs a review, because under overload the first batch of every term may be that slow.
  A threshold of ten times the expected duration did nothing in a variant of the test, probably because the preceding slow batches had raised that average.
- **Better, by reasoning.** Count only the duration of the leader's own log writes against the exemption, since the work of a leader change does not explain a slow disk.
  A single write of over 1.5 s would still cost one round timeout.

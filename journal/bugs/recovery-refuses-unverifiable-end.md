# `archive recover` refused a store whose end could not be verified, even with `--before`

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A backup tool copied `epochs/` before the segments, and a committee change came in between. After the loss of everything else, every
  recovery failed and asked for an object that existed nowhere. A damaged last segment or a damaged epoch object had the same effect.
- **Cause.** `PlanRecovery` verified the last segment and every epoch object, whatever `--before` said.
- **Fix.** `FindStoredEnd` returns the last valid segment, and apart from it the damage that follows. The recovery proceeds if a valid batch before the damage
  is at or after `--before`. Otherwise the error prints the latest such time over all partitions. An unreachable store and a damaged resume record
  still stop it. The first segment of an unknown epoch is found by bisection, because years of them can follow. `--apply` takes the epoch objects
  from the listing: one that stayed behind a damaged one could otherwise extend the resumed history.
- **Test.** `TestRecoveryCanGiveUpAnUnverifiableEnd`.
- **Cost.** None for an intact store.
- **Not tried.** Rebuilding the absent change from the admin chain's batch. It would keep the later payments if the copy has that batch, but the copy
  of that partition can precede the change too, so `--before` had to work in any case.

# A faulty peer kept its pivot against few correct holders

- **Found by** a model developer, by reading, after an earlier fix to the choice of pivots. It was shown in a package test, not with processes.
- **How it showed.** After a mass wipe, one correct peer holds a pivot and a faulty one offers a newer pivot. If that one served slowly, a restore of 3 s took 269 s.
  If it sent offers but no chunks, the restore had not finished after an hour (both measured, in simulated time).
- **Cause.** Only more than f holders could displace a pivot, and a new search after a failure chose the same one again.
- **Fix.** Pivots with at most f sources take turns: the least recently failed source comes first. Such a pivot also yields after 30 s if another peer offers another one.
  That timeout doubles for its sources, so a long download from a correct one finishes.
- **Tests.** `TestSoleCorrectHolderDisplacesThePivotOfAFaultyPeer` fails without the fix. `TestFaultyHolderOfAnEarlierPivotOnlyDelaysALongDownload` guards the reverse case.
- **Cost** (estimated). Another peer's offer interrupts a long download from a sole correct holder, once for each doubling of its time. A slow peer can take as long as that holder for each turn. Stored pages are reused.
- **Failed attempt.** At first, refusals were forbidden only while a better ranked pivot was on offer. The slow correct holder's offer waited behind its own chunks and missed the poll,
  so the faulty peer made the joiner refuse a chain. Refusals now also need f+1 sources for 30 s after a timeout.
- **Still open.** A sole correct holder that lacks a chain cannot displace a faulty peer that keeps offering a newer pivot.
  It is the price of the rule on refusals: the joiner cannot tell that holder from a faulty one. `TestKnownBugSoleHolderThatLacksAChainCannotDisplaceAFaultyPeer` shows it.

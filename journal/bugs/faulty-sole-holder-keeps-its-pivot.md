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

## A holder that lacks a chain

- **Found by** the same developer, as the price of that rule. Another model developer found the second case by reading.
- **How it showed.** The only correct holder lacked one chain, and the restore had not finished after an hour of simulated time. The faulty peer either kept offering a newer pivot,
  or offered the same pivot and stayed silent, so that the holder's answer was never that of a majority.
- **Cause.** The joiner waited without bound for a peer that might have the chain.
- **Fix.** A source is awaited for three failed attempts. After those, the joiner refuses the chain, runs the others, and keeps fetching that chain from every peer. A refusal deletes no local copy.
- **Tests.** `TestSoleHolderThatLacksAChainDisplacesAFaultyPeer` and `TestSilentSourceOnlyDelaysARestoreFromAHolderThatLacksAChain` fail without the fix.
  `TestChainThatAFaultyPeerWithholdsIsRepairedFromAVerySlowHolder` covers the reverse case.
- **Cost** (measured, in simulated time). Each slow faulty peer delays such a restore by up to 210 s. If the only correct holder needs longer than that, a faulty one can make the joiner refuse chains until their repair.
- **Rejected, by reasoning.** Awaiting a source for as long as it makes progress lets a faulty one send an item per timeout.

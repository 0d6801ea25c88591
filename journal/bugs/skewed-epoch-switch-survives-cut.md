# With clock skew, a recovery kept an epoch switch whose committee change was lost

**Found by** an independent model tester of the operator's tools.

**Symptom.** The leader of the admin chain's partition had a clock 3.5 s ahead, and a disaster lost the batch with a committee change. `archive recover`
and `resume` both kept another partition's batches of the new epoch. After the resume, that partition replayed for ever, and no documented step repaired it.

**Cause.** `FindCut` examined only the batches from the earliest end's timestamp on, because no batch uses a later one. Voters enforce that for messages
and acks, but not for an epoch switch or for the readiness certificates of a change. So the switch could precede the tails.

**Fix.** `locateTails` also extends the tails until no partition is, before its tail, in a later epoch than one that can lose batches, and until
they include the change itself. A timestamp rule for switches was not built: existing history has such batches, so the search needs this rule anyway.

**Test.** `TestFindCutFollowsCommitteeChangesUnderClockSkew` compares 500 seeded histories with an exhaustive search, and repeats each cut.

**Cost.** If a change is in progress at the earliest end, the search reads back to that change: normally a few seconds of batches (estimated).

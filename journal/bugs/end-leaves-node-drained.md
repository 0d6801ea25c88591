# A node that missed its release stayed drained

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node was paused during `maintenance end --no-wait`. A second `end` called it ready, while it refused clients.

**Cause.** A release needed only a quorum, and `end` looked only at reservations that the committee had not refuted.

**Fix.** `end` also releases each ended reservation that still drains a node of the subject, and repeats that until a survey shows none. No other attempt was made.

**Test.** `TestEndEndsTheDrainOfANodeThatMissedItsRelease`.

**Cost.** One more survey for each `end` without a restart.

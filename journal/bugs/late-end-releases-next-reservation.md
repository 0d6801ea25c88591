# A late `maintenance end` released the next job's reservation

**Found by** an independent model tester of leads from code reading.

**Symptom.** Job A outlasted its reservation, and job B got the next one for that validator. A's `end` released it, a third job was granted, and the quorum ended.

**Cause.** `end` released whichever reservation had the name.

**Fix.** A node remembers, for 24 hours, its own reservations that expired without a release. Each `end` ends one outage. While such a one is open, `end` releases the
current reservation only if a node has restarted in it or none is drained by it, or with `--no-wait`.

**Failed attempt.** The first version required a restart of a node that had stored the grant. An independent model tester showed that the manual's job, repeated
after one that died with the node stopped, then kept its reservation. With several nodes per validator that case still looked like a late `end`, until [jobs got an ID](repeated-wipe-job-keeps-its-reservation.md).

The second version released a reservation that its running node had missed, and dropped that case from the test. A model that reviewed the test changes
restored the case. Such a node's start time is now compared with the time in the reservation's ID, so a clock error can misjudge a restart within that error of `begin`.

**Rejected, not built.** An ID that `begin` prints and `end` requires would be exact, but every existing job would stay unsafe or break.
A job that restarts several machines under one reservation can still lose it to a late `end` after its first restart.

**Test.** `TestLateEndKeepsTheReservationOfTheNextJob`, `TestEndReleasesAnOutageThatFollowedThatOfADeadJob`.

**Cost.** After a job has died, one later outage without a restart, or on a replaced machine, needs a second `end`.

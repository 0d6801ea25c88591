# Open: a leader that trickles messages is not deposed

- **Found by** a model reviewer of the delivery streams, by reading.
- **Symptom.** A faulty leader that takes one of the oldest messages per batch delays all others until its term ends, 10 s by default, instead of about 6 s.
- **Cause.** While acks arrive, a source watches only messages that were passed over. Any ack on the watched channel also ends the wait.
- **Test, expected to fail.** `TestKnownBugLeaderThatTricklesMessagesIsNotSuspected` passes while the bug shows.
- **Failed attempt** (measured). I watched every overdue message, and ended a wait only with that message's own ack. All four voters then suspected the trickling leader.
  But four also suspected the correct leader of a slow destination, and three that of a halted one (`TestCorrectLeaderIsNotSuspected`), so every large backlog would cause leader changes.
- **Not built.** Counting only batches that have room would spare most correct leaders. A faulty one can pad its batches with its own operations, and a correct one
  with a slow provider has room too. Voters cannot see what reached the leader.

Two related limits also remain, and I attempted neither. A leader that is slow on purpose raises the round timeout to 16 s, because voters cannot tell it from a slow network.
Colluders can name each other for up to twice their number of terms, which can exceed an operation's lifetime. Only a schedule that no leader influences would end that,
and it would give terms to members that are down.

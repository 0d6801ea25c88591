# `deploy generate` deployed a retired key if only a wiped node answered

**Found by** an independent model tester of the operator's tools.

**Symptom.** During an outage, the layout got the retired member, and its successor was deleted from the nodes file.

**Cause.** Without a node that serves the admin chain, any node's knowledge counted as the current committee.

**Fix.** `generate` takes a committee only with a current certificate, and otherwise applies its rules for a network that does not answer. `committee show` marks an
unconfirmed record, and does not write genesis as a trust root on the word of a node without state. No other attempt was made.

**Test.** `TestWipedNodeAloneDoesNotDefineTheCommittee`.

**Cost.** During an outage, `generate` can need a trust root file.

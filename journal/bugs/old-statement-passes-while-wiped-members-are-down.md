# A used statement passed while the wiped members were down

- **Found by** an independent model tester, by reading; shown by a package test only.
- **Symptom.** After a second loss, a member with an old directory took the first statement again. It could then authorize the wiped members when they started.
- **Cause.** The check for a later loss counted only members that had answered.
- **Fix.** A member that has not reported its log counts as possibly wiped. The node refuses while those and the wiped ones are a quorum.
- **Test.** `TestStatementIsRefusedWhileAQuorumMayHaveLostItsDisksAgain`.
- **Cost.** A submission can need a repeat while members restart (estimated).

# One member could resume a network without governance

**Found by** an independent model tester of the core, from a lead. A faulty member accepted a statement with its own key. The three correct members then served
and signed from a state that lacked a credited payment.

**Cause.** A flag in one fence answer replaced the statement.

**Fix.** Members send the statement itself, and each node verifies its signatures. The flag counts only for a batch that a verified, unexpired statement covers.

**Tests.** `TestOneMemberCannotAuthorizeAResume`, `TestRunningNodeAcceptsAStatementOnlyFromMoreThanFMembers`.

**Cost.** One small broadcast per member, partition and second while a statement is valid. Every node must run this release for a resume.

**Limit.** With every other disk lost, the fault bound is exceeded, and a faulty member can still claim in its answer that it has stayed up with an intact log. Only the
progress records of the others contradict that.

# `payroll --dry-run` ignored a configured backlog limit

- **Found by** a model fixer of the dry run, by reading.
- **Symptom.** With `replica.max_channel_backlog` lowered, the dry run passed a payroll that the nodes refused. With it raised, it refused one that they admit.
- **Cause.** The command applied the default, because nodes did not report their limit.
- **Fix.** `GetChannels` returns the answering node's limit. The default remains for nodes of earlier releases. If nodes have different limits, the dry run has that of the node it asked.
- **Test.** `TestDryRunAppliesTheConfiguredBacklogLimit`.
- **Cost.** One more read if the payer has undelivered messages (counted, not timed).

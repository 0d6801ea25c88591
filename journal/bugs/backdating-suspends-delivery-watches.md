# A leader that backdated its batches suspended every delivery watch

- **Found by** a model fixer of [the trickling leader](trickling-leader-is-not-deposed.md), by reading.
- **How it showed.** With timestamps 5 s in the past, a leader could withhold or trickle messages and acks until its term ended.
- **Cause.** A node whose latest batch was over 1.5 s old took itself for lagging, and watched nothing.
- **Fix.** A node whose vote is in the certificate does not lag. It times a backdated batch by its own clock: the leader chose the content after
  the node had applied the parent. At least f+1 correct members are in every certificate. No wait starts at an old batch any more: the next
  leader's first timestamp was enough to end it, so that a correct leader was suspected.
- **Test.** `TestSignersSuspectABackdatingLeaderThatWithholdsOrTrickles`. `TestCorrectLeaderAfterABackdatingOneIsNotSuspected` shows the second fault.
- **Gain** (measured). In the simulator, with one batch per second, the longest backlog fell only from 14 s to 12.3 s.
- **Cost** (estimated). One search of the votes for each backdated batch.
- **Rejected.** Accepting older timestamps: a lagging node would suspect correct leaders, and so would all nodes when the next leader's first batch is 5 s after its parent.
- **Limit.** A source's leader that repeats one timestamp delays the moment at which its messages count as overdue, by up to the skew bound.

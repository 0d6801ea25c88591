# A large backlog without its batches was never delivered

- **Found by** an independent model tester of the ledger.
- **Symptom.** Of 1.2 million payments whose batches were pruned or wiped, none was credited 75 s after every node was ready.
- **Cause.** The repair loop collected the senders of the whole backlog before it sent the first checkpoint proof, at about 230,000 messages
  a second. Voters deposed the silent leader after 3.4 s, and the next session started again.
- **Fix.** Proving starts after 8,192 scanned messages, so the first delivery of a session does not depend on the backlog's size, and acks carry
  the progress to the next leader. A step that uses up its budget is followed by another after 5 ms, not after the next tick.
- **Test.** `TestEveryTermDeliversPartOfAPrunedBacklog`, with terms of 40 ms.
- **Cost.** Senders share manifest pages only within one group, so proofs of sparse senders are somewhat larger (estimated).
  `TestBacklogOlderThanTheLogDrainsWithinTwiceTheTime` passes unchanged.
- **Failed attempts.**
  - The first version counted sendable messages. Only the first message of a channel is sendable, so long channels never reached the limit.
    The original script passed with it, because of its 900 recipients; the new test did not.
  - The earlier first credit made `TestPaymentPassesTheBacklogOfAnotherPayer` fail, with 1.04 s against 200 ms. That was an old defect: a
    message that was certified just before a new session fell to the repair loop, behind the backlog. The head cursor now starts at the
    oldest pending batch in memory if older ones wait.

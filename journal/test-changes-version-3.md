# Tests that changed with the fixes for protocol version 3

Independent model testers who wrote none of these changes compared each with its predecessor.

| Change | Verdict | Follow-up |
|---|---|---|
| The consensus, replica and simulator harnesses keep a progress record across a wipe | Less strict: no older case loses the record any more | The rollback of every member also runs without records. The replica harness has lost and rolled-back records again, and so has `TestSeedsWithLostProgressRecords` in the simulator. |
| The simulator switches from version 1 to 3 | As strict, but version 2 no longer ran | It also switches from 2 to 3. |
| `mayRefuseChain` records restores explicitly | Slightly looser: any single savepoint without the chain counts as a restore | Open |
| `TestStoppedChainPinsTheLogOnlyWithoutAQuorum` has an archive | The old test required the loss. The new one restarts every node, not only the stopped ones. | Open |
| `TestRecoveryIDIsComparedWithAnUnappliedBatch` has a logged batch | As strict for that input. No test asserted the refusal for a node that has not answered. | `TestNoResumeBatchIsSelectedWhileANodeHasNotAnsweredTheFence` |
| `GetRecoveryLog` is exempt from the stopped-chain check of `test/answers` | It returns whole batches, so the exemption is doubtful | Open |
| The credit lookup's fixture, the retired keys' set-up, the upgrade tests, the golden digests and the model | As strict | |

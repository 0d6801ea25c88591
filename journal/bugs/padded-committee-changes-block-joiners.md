# Padded committee changes kept wiped validators from joining

- **Found by** an independent model tester of faulty peers.
- **Symptom.** After six changes that one member had padded to 6 MB each, a wiped validator stayed at epoch 0.
- **Cause.** A response held up to 16 changes, whatever their size, and the transport dropped it above 32 MiB.
- **Fix.** A response ends at 4 MiB, after at least one change, and the receiver asks again after any new epoch. `ListEpochChanges` uses the same limit.
- **Test.** `TestResponseWithPaddedCommitteeChangesFitsAMessage`.
- **Cost.** One more request after each learned change.
- **Left.** A member can still pad a change, up to the size of a block. Receipts carry every change, and are refused above 192 MiB unless `--first-epoch` is used.

# A record of a lost batch did not stop the others if a committee change was lost too

**Found by** an independent model tester of the [fix](refusing-member-is-outvoted.md) that passes a record on.

**Symptom.** Three old members became ready beside the one with the record, and a payment was spent twice.

**Cause.** Nobody knew the epoch of the recorded certificate, so the peers ignored it and counted the answer.

**Fix.** When its record enters another epoch, a node keeps the previous certificate, for up to 8 epochs. While it does not know its record's epoch,
its fence answer carries them all, because a query does not say which epoch its sender knows.

**Tests.** `TestRecordOfALostEpochStopsEveryMember`, `TestProgressFileKeepsTheLastCertificateOfEarlierEpochs`.

**Cost** (estimated). Two fsyncs for each partition at a committee change. With 40 members, up to 16 KB more in a wiped node's first fence answers.

**Not covered.** Old disks from more than 8 recorded epochs ago, and a member that recorded nothing above them before the change.

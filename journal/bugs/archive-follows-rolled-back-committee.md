# An archive set real batches aside after a rollback and a committee change

- **Found by** a model that read [the fix for misled nodes](misled-node-keeps-forged-batches.md), which caused it.
- **Symptom.** While an archive without a history store was down, every validator returned to an old image, continued, and changed the committee. The archive then took its own
  batches for a fork and asked for a rollback below a confirmed payment. Without the change it stopped with `conflicting certificates`.
- **Cause.** The history of the later committee always won.
- **Fix.** An archive rolls back only if every block that it would give up is dated after its committee retired, which proves a forgery. Otherwise it keeps its log and stops, as without the change.
  A batch that its history store should have, but does not deliver, is read again instead of being skipped.
- **Test.** `TestArchiveKeepsConfirmedBatchesAfterARollbackOfTheValidators`, and `TestPaymentFromAfterItsCommitteeRetiredIsNotKept` for the other side.
- **Cost.** Availability: retired keys that backdate a payment now stop the archive that they have misled until an operator replaces its disk. Its certificates are those of the rollback,
  so any rule is wrong in one of the two cases. An earlier version of this entry concluded that no fix is possible; but only one of the two errors loses data.
- **Rejected without building.** The local time at which the archive stored a batch would expose backdating, but a member that was not rolled back can also deliver real batches late.
- **Limit.** A validator still sets such batches aside as remnants, because it must return to the current history unattended.
- **Open.** `TestKnownBugArchiveMisledWithABackdatedPaymentStaysStopped` shows the cost, and is expected to fail. Its archive has the same inputs as one after a rollback.

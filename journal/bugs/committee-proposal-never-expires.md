# A signed committee proposal had no deadline

- **Found by** a model review of governance, and reproduced by an independent model tester of known limits.
- **Symptom.** Anyone who held an abandoned, signed proposal could apply it at any time, until another change took its epoch number.
- **Cause.** The signed record had no time.
- **Fix.** From protocol version 3 a record can have `NotAfter`, which the signatures cover. Execution and admission compare it with
  certified time. `committee propose` sets it to 7 days, or to `--valid-for`, and `sign` prints it.
- **Test.** `TestCommitteeChangeExecutesOnlyUntilItsDeadline`.
- **Cost.** A change of a certified format. Proposals of a network on version 1 or 2, including the switch to 3, still have no deadline.
- **Rejected.** A field in every version 3 record: a build of f5c4ce1 could not decode the switch, and so could not say that it needs an upgrade.
  A deadline beside the record would need a second signed digest.

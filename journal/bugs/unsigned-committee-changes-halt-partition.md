# One call of unsigned committee changes halted a partition

- **Found by** an independent model tester of the ledger.
- **Symptom.** One `Submit` call with 1,000 unsigned changes of 256 members delayed the payments of the admin chain's partition by over 20 s.
- **Cause.** Admission ran `Operation.Validate` on the event loop, before any signature check. It tests each of 321 keys for torsion, twice.
  Forwarded operations, `open_chain` and `change_owner` took the same path.
- **Fix.** The loop runs only `ValidateFields`. The signature stage verifies the signatures first, and then the record and the keys of
  what is authorized. A source holds at most 32 committee changes, because each can carry 64 signatures and payments wait for the open check.
- **Tests.** `TestKeysAreValidatedOnlyAfterTheSignatures` and `TestOneCallCannotFillASignatureCheckWithCommitteeChanges`.
- **Cost.** An encoded operation with both an unsafe key and a wrong signature is now refused for its signature. An encoded committee
  change with an invalid record is refused as unauthorized, with the record's defect in the message.
- **Rejected.** Checking only the first signature of each governance key would bound the work too, but could invalidate a certified change.

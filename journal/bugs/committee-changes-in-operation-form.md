# Unsigned committee changes in the `operation` field still halted a network

- **Found by** an independent model tester of the clients, while checking the fix for encoded changes.
- **Symptom.** 600 concurrent calls with 10 unsigned changes each delayed a payment on another validator by 27 to 46 s.
  By reading, such changes also took the 32 pending slots of a node's clients, so that a real change was refused.
- **Cause.** `apiconv.ParseOperation` validated all 321 keys in the API handler, before any signature check or limit.
- **Fix.** It validates only the fields, like the encoded form. The limit of 32 applies to one signature check instead of the
  mempool, so a real change waits its turn. Admission refuses a change whose first signature under a governance key is invalid,
  so a change without an approval costs one signature check instead of 64.
- **Tests.** `TestParseOperationLeavesKeysToTheSignatureCheck` and `TestUnsignedCommitteeChangesDoNotDisplaceAnApprovedOne`.
  `TestOneCallCannotFillASignatureCheckWithCommitteeChanges` required the refusals. It now counts the changes of each check, with the same limit.
- **Cost.** A change with enough valid approvals behind an invalid one is refused, and the error names the key. Voters still accept it.
- **Remains.** A flood that outruns the signature checks gets the admin chain's operations refused, as for any other chain that it names.

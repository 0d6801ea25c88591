# An account without money could log small operations without limit

- **Found by** a model reviewer of the quotas, by reading.
- **Symptom.** Declined transfers, record overwrites, events and other operations of at most 2 KiB counted toward no quota, so each validator and archive stored as many as one chain could submit.
- **Cause.** Protocol version 2 exempts them, so that ordinary use leaves a chain's state hash as it was in version 1.
- **Fix.** In version 3, every such operation that the owner signs and that moves no money counts toward `unpaid_bytes_per_hour`, with an eighth of its size. Small operations
  may exceed the quota by 8 MiB, or by the quota if that is more, so they still execute after large ones are refused. The audit applies the same rule with its own code.
- **Test.** `TestVersion3MetersSmallOperationsThatMoveNoMoney`. `TestSmallUnpaidOperationsHaveAQuotaFromVersion3` audits histories at and above the limit. The golden tests of versions 1 and 2 are unchanged.
- **Cost** (calculated). By default a chain sustains 64 MiB of them per hour: about 170 declined payments or 16 events of 1 KiB per second. Beyond that, even a change of owner waits
  for the next hour or the registrar. A chain's first such operation adds about 12 bytes to its state.
- **Rejected.** Counting the full size would limit existing publishers to two large events per second.
- **Remains.** Versions 1 and 2 are unprotected, because a limit at admission would grant the quota once per node. Transfers that move money are not metered, by design.

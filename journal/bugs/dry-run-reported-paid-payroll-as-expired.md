# A dry run said that a paid payroll had expired

**Found by** an independent model tester of the clients.

**Symptom.** With the archive down, or a trust root after the payroll, `payroll --dry-run --id` said "has expired".

**Cause.** Every failed lookup counted as an expiry or an absence, chosen by the local clock.

**Fix.** Only `ErrExpired` and `ErrNotFound` mean those. Any other error is an unknown outcome, also in the check of recipients.

**Tests.** `TestFailedLookupIsNeitherAnExpiryNorAnAbsence`.

**Cost** (estimated). A dry run with `--id` fails while the lookup does.

**Failed attempts.** None.

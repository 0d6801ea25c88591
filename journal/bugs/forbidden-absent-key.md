# A store that answers 403 for an absent key stopped uploads

**Found by** an independent model tester.

**Symptom.** `archive recover` failed, and no segment was stored after a committee change.

**Cause.** Absence was recognized only by `NoSuchKey`.

**Fix.** After a 403, a successful listing without the key means that it is absent.

**Tests.** `TestForbiddenReadMeansAbsenceOnlyForAnUnlistedKey`.

**Cost (estimated).** One listing for each 403.

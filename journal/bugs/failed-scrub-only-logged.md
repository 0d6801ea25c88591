# A failed scrub was only logged

**Found by** the model that added [the repair of the manifest](wrong-manifest-page-is-only-logged.md).

**Symptom.** If a scrub could not read the manifest, it skipped the remaining chains. No status or alert showed that, even if the repair never succeeded.

**Cause.** The scrub loop had no warning.

**Fix.** A failed pass raises the warning `scrub` until one succeeds, and the next pass starts after a minute instead of an hour.

**Test.** `TestFailedScrubIsReportedUntilOneSucceeds` covers the new function, so it was not run against the earlier code.

**Cost** (estimated). A node whose scrub keeps failing reads up to 4 MiB/s most of the time.

# An old nodes file let a wipe pass while every archive was down

- **Found by** an independent model tester of leads from reading the code.
- **How it showed.** With a nodes file from before the archives were added, `status --can-wipe` and `maintenance begin` exited 0 with both archives dead.
- **Cause.** The required number of archives came only from the caller's file.
- **Fix.** Each node reports `archive_count`. The check, and the problem list of `status`, use the larger of the own count and the one that more than f members report.
- **Test.** `TestAssessWipe`, with f and with f+1 reporters.
- **Cost** (estimated). None. Members of the previous release report no count.

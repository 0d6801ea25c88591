# A revocation left calls on the admin listener open

An independent model tester of the API revoked a token during a trace of 10 s, and still received all of it.

**Cause.** Only the API watched for revocations.

**Fix.** `RequireCaller`, which also guards `cairn web`, closes the connection and cancels the request. Canceling alone would still send the profile so far.

**Test.** `TestRevocationEndsAnOpenRequest`. **Cost.** None.

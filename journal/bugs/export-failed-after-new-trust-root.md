# An interrupted export failed once the trust root was updated

**Found by** an independent model tester of [the fix that binds an export to its history](export-reused-discarded-statements.md), which caused it.

**Symptom.** Every repetition exited 1 with `unknown epoch 0`.

**Cause.** The batch that identifies the export's history preceded the new trust root, so the client refused its certificate.

**Fix.** The command says so and writes every statement again, as for a directory that records no history.

**Test.** `TestExportFromBeforeTheTrustRootIsWrittenAgain`.

**Cost.** That export takes its full time again, and replaces statements of a discarded history instead of refusing the directory.

**Rejected.** Comparing the hash without a certificate, or from genesis: one node, or retired keys, could then vouch for discarded statements.

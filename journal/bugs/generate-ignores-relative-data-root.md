# `deploy generate` ignored a relative `--data-root`

**Found by** an independent model tester of the operator's tools.

**Symptom.** It exited 0 and put the data in the network directory.

**Cause.** Every relative path meant the default.

**Fix.** The command refuses it.

**Test.** `TestRelativeDataRootIsRefused`.

**Cost.** None.

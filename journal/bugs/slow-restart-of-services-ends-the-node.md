# A slow restart of the services ended the process

**Found by** an independent model tester of the [adoption of the members' time](rolling-restart-after-clock-step-halts.md).

**Symptom.** A member with a slow disk and a fast clock exited with `shutdown did not finish within 5s`.

**Cause and fix.** Only a repair was exempt from the shutdown timeout. The restarts after a clock adoption and after a resume statement now are too.

**Test.** `TestRestartOfTheServicesHasNoTimeout`.

**Cost** (by reading). On a hung disk, such a restart waits until the process is told to stop.

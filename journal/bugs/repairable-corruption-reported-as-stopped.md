# A repairable corruption was briefly reported as "stopped until restart"

- **Found by** a model fixer, in one failure of `TestFourthCorruptionStaysStoppedUntilRestart` on a loaded machine.
- **How it showed.** The node logged the warning just before its first repair. The test later took that line for the fourth corruption's.
- **Cause.** The store could fail between the maintenance's check for a repair and its update of the warnings.
- **Fix.** The warning is raised only for a failure that the node will not repair.
- **Test.** That one, which shows the race only now and then. No deterministic test was added.
- **Cost.** None.

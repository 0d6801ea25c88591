# A recovery took a store without its mount for an empty one

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** On new machines, `archive recover` planned from the store that was behind, without a warning. The payments that only the unmounted directory held were discarded.
- **Cause.** An absent directory lists as empty, and the plan needed only one store with batches.
- **Fix.** The command refuses a listed store that has no segment of the network. That also covers a mistyped bucket prefix.
- **Test.** `TestRecoveryRefusesAStoreWithoutBatches`.
- **Cost.** A store that really is empty must be removed from `store_urls` for the command.
- **Limit.** An archive without a marker record that is started before the mount, on a machine that does not configure that mount, fills the directory below it. The command cannot tell that from a store.
- **Same mistake.** From a tester's lead, `resume propose` took the empty store of a wiped archive for one without later batches. That archive now fails the survey (`TestWipedArchiveWithAnEmptyStoreDescribesNoRecoveryLog`), within the same limit.

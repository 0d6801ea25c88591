# Chain repairs starved another partition's restore

- **Found by** an independent model tester, who saw it once: 23,663 repairs delayed a restore by over 40 s. A package test reproduces it.
- **Cause.** Repairs requested download slots with the rank of their partition's last restore, which precedes that of every later one.
- **Fix.** Repairs have the last rank.
- **Test.** `TestRepairsDoNotStarveTheRestoreOfAnotherPartition`.
- **Cost** (estimated). Repairs wait while a restore on the same node fills every slot.

# One validator and one archive with an old scope failed lookups

- **Found by** an independent model tester.
- **How it showed.** With four validators and two archives, lookups sometimes failed with "permission denied", although four nodes would have answered.
- **Cause.** `nodepool.Call` ended once a third of its candidates had denied the permission. Those two could both be faulty.
- **Fix.** It ends only once more than a third of the validators have, which includes a correct one. An archive's denial only starts further calls.
- **Test.** `TestCallEndsOnlyOnceMoreThanAThirdOfTheValidatorsHaveDenied`.
- **Cost** (by reading). A true denial takes up to one more call for each archive, and waits if two thirds of the validators are paused.
  A call is still denied while more than a third of the validators have the old scope: asking every node would let a [paused one](one-old-scope-ended-a-read.md) delay each denial.

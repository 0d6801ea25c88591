# A node whose trust root a resume had undone waited without a reason

**Found by** the model that let a resume statement undo a committee change, by reading. It was reproduced in a package test, with a root that was never certified.

**How it showed.** A node with a `trusted_epoch_file` of the lost epoch never became ready, and reported no failure.

**Cause.** It kept asking its peers for the change to its trust root, which they had deleted.

**Fix.** After 40 maintenance intervals in which a quorum of that committee is still before the root, its status names the cause and the remedy. It keeps asking.

**Test.** `TestTrustRootThatNoPeerProvesIsReported`.

**Not fixed.** [Running clients](client-kept-undone-committee.md) were fixed later. A node is not told if another change has meanwhile started an epoch with the same number.

**Cost.** None on a working node.

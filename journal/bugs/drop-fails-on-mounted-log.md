# `drop` never succeeded for a mounted log

**Found by.** An independent model tester of the operator's tools.

**Symptom.** Each `drop` exited 1, and the node kept advising it.

**Cause.** It removed the log directory itself, and an empty directory counted as data. For a symbolic link it removed only the
link.

**Fix.** It deletes the entries first, and leaves a mount point. An empty log directory raises no warning. It is still marked as
unhosted, because its mount may be absent.

**Test.** `TestDropPartitionEmptiesAMountedLog`.

**Cost.** None.

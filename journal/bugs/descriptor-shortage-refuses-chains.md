# A short lack of file descriptors refused healthy chains

**Found by.** An independent model tester of the known bugs.

**Symptom.** Four seconds of EMFILE refused chains, and a failed file creation stopped the store until restart.

**Cause.** The callers took every failed open for a failed read or write.

**Fix.** The data directory's file system repeats an open that fails with EMFILE or ENFILE, which has read and written nothing.

**Test.** `TestDirectoryWaitsForAFileDescriptor`.

**Cost.** The caller blocks as on a slow disk. After a minute it gets the error as before, so that a limit that is always too low
is reported.

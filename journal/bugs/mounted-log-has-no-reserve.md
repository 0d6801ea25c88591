# A log on its own mount had no warning and no reserve

**Found by.** An independent model tester of storage.

**Symptom.** The mount filled without a warning, and no restart could open the log.

**Cause.** Only the data directory's own file system was measured and had a reserve.

**Fix.** Each file system with a labelled part has a reserve and its own threshold. The status, the metrics and `inspect` report
the fullest.

**Test.** `TestLogOnAnotherFileSystemIsMeasuredAndHasItsOwnReserve`.

**Cost.** 64 MiB for each further file system, and a few `stat` calls per part in each maintenance interval (not measured).

# A restart during a restore discarded the download

- **Found by** an independent model tester of process faults.
- **How it showed.** A joiner on a slow link that restarted every 4 s never finished 80 MB.
- **Cause.** Imported pages became durable only after every 64 MiB of a partition.
- **Fix.** A download also syncs the store once per second. That covers a crash too, which a sync at shutdown would not.
- **Test.** `TestCrashLosesOnlyTheLastMomentsOfASlowDownload`.
- **Cost** (estimated). One more flush per second for each partition that downloads.

# With read-only key directories, a wiped network started again from genesis

**Found by** an independent model tester who reproduced the known limits on separate processes.

**Symptom.** A network that lost every disk within its launch window restarted with its opening balances.

**Cause.** A failed write of the launch record was only logged, and any error of `Stat` counted as an absent record.

**Fix.** A node writes its [progress file](stopped-member-rolls-network-back.md) at every start, and refuses a start from genesis if
that write or a read fails. Later updates overwrite the file in place, so a full disk does not stop them. A later failure raises the
warning `progress_record` and is retried with each batch. `doctor --config` checks the directory.

**Tests.** `TestLaunchNeedsAWritableProgressRecord`, `TestUnwritableProgressFileIsReportedAndRetried`.

**Cost.** A launch fails without a writable `launched/`, which the manual already required. No other fix was tried.

# `archive verify` passed a store whose resume record was damaged

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The record in the second of two stores was truncated. `archive verify` exited 0, but `archive recover` from that store failed and named no remedy.
- **Cause.** Each record was read only from the first store with a valid copy.
- **Fix.** The command reads every record of every store. A store with a batch from after a statement must have a signed copy of it. The expected statements are those of all stores
  and of the data directory. They are compared by content, because a record's name also covers its signatures. Both errors say where to find a copy.
- **Test.** `TestEveryStoreNeedsItsOwnResumeRecords`.
- **Cost** (counted). One listing, and one read per recovery, for each store and partition.
- **Limit.** A record that is absent from every store and from the data directory leaves no trace.

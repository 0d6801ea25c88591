# A lost store counted as a copy

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** An archive with `cache_size` warned that both of its directory stores were gone, and still reported the evicted batches as intact. The wipe of the only other copy was granted, and 7 of 8 payments lost their receipts.
- **Cause.** A failed listing ended the scrub and left the confirmations. The marker check had turned a lost directory, which the scrub used to find, into such a failure.
- **Fix.** After a failed listing, the store's confirmations do not count: those of one group if the store still answers, and otherwise all. Once it answers, the archive lists each group again, from the latest, restores what is there, and repairs the rest.
- **Rejected.** Dropping the confirmations would make every short outage cost a read of the whole store. Restoring them without a listing would trust a bucket that was created again.
- **Test.** `TestStoreCountsAsNoCopyWhileItsListingsFail`.
- **Cost** (estimated). One listing per 10,000 batches after an outage. During the outage of any store, evicted batches are not intact, so a wipe that depends on them is refused.

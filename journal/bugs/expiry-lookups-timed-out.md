# Concurrent lookups of expired payments timed out

An independent model tester of the API fixes found this regression of [the proof of an expiry](one-archive-forged-an-expiry.md).
When only the archive had a period with 270,000 payments, 64 concurrent lookups of unexecuted IDs all reached their timeout of 90 s.

**Cause.** Each call downloaded and verified twice `operation_ttl` of batches. Calls shared nothing, and a cancelled call lost its progress.

| Option | Result |
|---|---|
| Run the proofs in order | Not tried: the total work stays the same. |
| One scan for all waiting IDs | Not tried: an ID that arrives during a scan needs another one. |
| Cache a summary of each verified batch | Chosen |

**Fix.** A summary holds the batch's timestamp and a seeded 64-bit hash of each operation. A collision can only fail a proof. One call at a time
downloads a segment of 64 batches from one archive, and the others use its summaries. A retry continues where a cancelled call ended.

**Tests.** `TestExpiryProofsShareTheirDownloads`: without the fix, 8 lookups requested 1,085 batches of a history of 140.

**Cost** (estimated). Up to 32 MiB per node, which holds four million operations. The first lookup of a period still downloads all of it,
and so does each later one if the period exceeds the cache.

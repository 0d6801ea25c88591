# Years of history in S3

A review of the code named three problems that only a large bucket or another service shows. Each was reproduced first, in
`internal/storage/historystore/bucket_s3_test.go`, with the real client on an in-memory transport and a virtual clock. No test has run against Amazon's or Google's service.

## The scrub read 20 times what was written

Passes followed each other at 2 MiB/s for each partition and for the snapshots: up to 1.6 TB a day with 8 partitions, for 67 GB written (both from the constants).
A bucket's service charges for each byte that leaves it.

| Option | Why not, or why |
|---|---|
| Trust the service's checksums, and read nothing again | An object that someone has overwritten has a valid checksum, and the store is not trusted. |
| A long pause between passes | At five years one pass takes about 80 days anyway (estimated), so the pause would have to be years. |
| **Chosen:** later passes over a bucket read at a 16th of the rate, and a separate pass only lists it | At most 102 GB a day. The test's 417 reads in 20 s became at most 43 (measured). |

The cost: at 67 GB a day, an altered segment is found by the scrub only after about three quarters of the store's age, or when a read needs it (estimated). The likelier fault,
a deleted object, is found sooner than before: 4 billion batches of a partition are listed in 19 days (estimated). Directories keep the full rate, because their reads are free and
their file systems often have no checksums.

Not solved: after a restart, the first pass still reads the whole store, because no batch counts as a copy before this process has verified it. Saving the verified ranges would end that.

## The listing of `index/` outgrew its timeout

The client fetches 1,000 names for each request (minio-go 7.4.1, `api-list.go`), and the whole listing had 30 s. At 25 to 50 batches/s, a partition has 120,000 to 240,000 parts
after five years, which take that long at 0.13 to 0.25 s a request (estimated). Subdirectories would change the layout of stored archives, and a start still needs every name.
So a listing now has the rule of a transfer, 30 s without progress. The check for an unreadable part takes the other parts' names from the index instead of listing them again.

## No snapshot could be stored at Google

For the host `storage.googleapis.com`, `PutObject` always sends one request, and refuses an unknown size together with an MD5 checksum (`api-put-object-streaming.go`). That also
hit the copies of index parts. Google's page "XML API multipart uploads" says that those are compatible with S3's and suit streams, so the store now sends parts itself for every service.
A temporary file would have needed disk space for a snapshot, and dropping the checksum would have left a request without a size. An object below 32 MiB now takes one request instead of three.

# Each log kept a buffer of its largest batch

- **Found by** an independent model tester of storage.
- **Symptom.** With 16 partitions and `memory_limit = "128 MiB"`, about 13 payrolls of 7,000 legs made every node refuse all payments until a restart.
- **Cause.** `Log.writeEntries` encoded a whole body into a buffer that the log reused, so each partition retained up to one body, in no budget.
- **Fix.** The log copies a body through its buffer in parts of 256 KiB.
- **Test.** `TestLogRetainsNoBufferOfALargeBatch`. Without the fix the buffer keeps 8.4 MB.
- **Cost.** One more call of the file's `Write` per 256 KiB of a large body (estimated as negligible). The format is unchanged.
- **Rejected.** The first attempt passed a large body directly to the file. `vfs.File.Write` may modify its argument, and the replica still uses the body.
- **Left.** Each hosted partition still has about 2 MiB of fixed buffers, which do not grow with use.

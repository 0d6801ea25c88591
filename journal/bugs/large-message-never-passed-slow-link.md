# A large message never passed a slow link

**Found by** an independent model tester of the clients.

**Symptom.** At 1 Mbit/s, a payroll of 0.75 MB restarted its upload until the timeout, and `chain watch` never passed its block.

**Cause.** The watchdogs counted whole messages, and a node sends nothing while its only request is arriving.

**Fix.** Each 16 KiB of a response restarts the timeout of a stream or a block proof. A session allows for the upload of its largest message,
at 4 MiB/s at first and a quarter of that after each silent session, down to 32 KiB/s. Messages shrink with that rate, so the allowance does not grow with a backlog.

**Tests.** `TestLargeOperationEventuallyPassesASlowLink`, `TestStreamWaitsForAMessageThatIsStillArriving`.

**Cost** (estimated). A paused node is left up to 0.25 s later, or after a single large operation's allowance. HTTP/2 frames are limited to 16 KiB. That payroll loses about 5 s to its first attempts.

**Rejected.** Counting uploaded bytes: socket buffers accept the whole message at once. Suspending hedges while bytes arrive: a faulty node could then delay every read.

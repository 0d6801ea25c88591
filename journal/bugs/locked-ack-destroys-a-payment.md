# A lock in an intact partition acknowledged a credit that a resume had given up

**Found by** an independent model tester of the recovery fixes.

**How it showed.** The payer's partition had locked a batch with the ack of a credit that the other partition lost. After the resume it certified that batch,
and removed the message from its outbox. The payment of 900,000 was never credited, and the channel stayed blocked.

**Cause, fix, tests and cost.** Those of [the locked credit](locked-batch-credits-a-lost-debit.md).

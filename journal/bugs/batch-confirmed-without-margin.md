# A short lag and a mass wipe silently lost a credited payment

**Found by** the simulator, and shown on separate processes by an independent model tester who checked the clients' record.

**Symptom.** Two of eight validators were cut off for 0.3 s, and the other six were wiped. A credited payment was gone, although the
leader had reported `margin_missed: false`.

**Cause.** A collector released a certificate without the durability margin after 80 ms, but reported the loss only after three such certificates.

**Fix.** A collector sends its report to every peer before any commit certificate that lacks the margin, and a replica publishes it before
it applies the batch. While the missing members still count as voting, the first such certificate waits three margin waits for them, and one
more after the report. If the signers are wiped after that, the [progress record](stopped-member-rolls-network-back.md) halts the partition
with a report. The payment is then lost, but not silently; a bare quorum must be able to confirm payments.

**Tests.** `TestCertificateWithoutTheMarginFollowsTheReportOfItsLoss`, `TestLagOfTheSurvivorsBelowFourMarginWaitsCertifiesNothing`,
`TestStatusShowsTheLostMarginBeforeAClientHearsOfABatchWithoutIt`.

**Cost** (computed from the intervals, not measured on machines). None while the margin is prompt, or after its loss is reported. When
a quarter of the members fall silent, one batch waits 320 ms instead of 80 ms. Members that are late by less can delay two of every eight
batches by up to 240 ms without a report.

**Failed attempt.** With the longer wait alone, the leader judged itself slow and resigned, which two existing tests caught. The extra
wait no longer counts as its own time.

**Rejected by reasoning.** Certifying at once and delaying only the answers needs a second visible height in reads, streams and delivery.
A wait that grows with the round timeout would let a late voter raise each with the other.

## The remainder: no fix is possible

A batch that is confirmed after the report is still lost if all its voters are wiped before another node has it.
`record/mass_wipe_loses_confirmed_payment.py` in `test/knownbugs` shows it, and is expected to fail.

1. Payments must continue with a bare quorum, so 27 of 40 members must confirm a batch while the other 13 and the archives are unreachable.
2. Nothing that the 27 send then arrives, so every byte of that batch is on their machines.
3. A wipe of 30 can include those 27. No protocol can rebuild the batch from disks that never received it.

Each way out drops a premise. Confirming only with the margin stops payments when 10 of 40 are down, instead of 14. Waiting for an archive or
a store makes it a single point of failure. Keeping the batches beside the key only redefines the wipe: it needs every batch since the
survivors fell behind, without a bound, and does not outlast the loss of a machine. What is possible is done: the loss of the margin is reported
first, and after the wipe one [surviving record](refusing-member-is-outvoted.md) halts the partition instead of replacing the batch.

## A recorded run that lost batches

An independent model tester's record check lost 16 and 12 batches of two partitions: the survivors' messages were delayed for 4 s, and three of four
members were wiped. It is this remainder, not a new loss. The record has no samples of the metric. It shows one gap of 0.55 s and one of 0.33 s where the delay
began, which fits the four margin waits, about 3 s before the first lost batch. A repetition with the same seed polled the three members' status every 10 ms (measured, one run).
Each reported the lost margin after 0.32 to 0.33 s, still at the last height from before the delay, and until the wipe. In the original run, both partitions halted with a report.

# A payroll to a halted partition slowed its payer's relayed payments in a running one

- **Found by** an independent model tester of the recent fixes. It was a regression from [the limit on a relay's new channels](concurrent-transfers-pass-placeholder-limit.md).
- **Symptom.** After a relayed payroll to 10,000 new recipients in a partition without a quorum, the payer's next one, within a running partition, advanced by 8 legs per second.
- **Cause.** The credits for the halted partition filled the payer's limit for all partitions. The exemption for a partition that acknowledges covered only 16 credits of a selection, and the rest waited for a retry.
- **Fix.** The credits for a partition no longer count once the recipient's partition has acknowledged a message 4 s or more after that one stalled. The 16 credits obtain such an ack from an idle partition.
  Partitions that all run, or have all halted, still share one limit.
- **Test.** `TestPayrollToAHaltedPartitionDoesNotSlowOneToARunningPartition`.
- **Cost.** The second payroll can wait for one retry, or until the other partition has been stalled for 4 s: 2,000 legs took 4.0 s on a loaded machine (measured), and 0.4 s before the limit existed (the tester's figure).
  Partitions that halt at least 4 s apart can each hold 10,000 first credits of one payer, until the relay is congested (by reasoning).
- **Rejected, by reasoning.** A separate limit for each partition would multiply the burst of placeholders by the number of partitions, even without a fault.

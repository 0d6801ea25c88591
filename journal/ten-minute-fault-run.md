# Ten minutes of faults on separate machines

Seven validators and an archive ran on their own VMs at 2,000 payments/s. The faults were drawn at random: power loss
of one machine or of all, with loss of unsynced writes; pauses; network partitions; and three machine replacements.

**Measured:** all 1,200,000 payments were credited, and the audit from genesis found no violation.

The run had two gaps. It recorded no vote traces. And six validators were not compared at the end, because they had just
restarted and were in the fence's 30 s wait for an absent member. The probable cause of that absence was a dangling data
directory link in the test script. The later [promise check](promise-check.md) on separate machines has traces and checks every validator.

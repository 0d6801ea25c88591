# Version 4 on 480 small machines

## The question

With one core per node, 0e0bb7a's leaders worked while its voters idled, and with two nodes per machine one partition collapsed for 20 s. The proposal tree, the batch sizer and the leader choice have changed since,
and were checked only in virtual time. Do those changes hold on real one-core VMs, during a wipe and at four times the peak? Each partition needs 40 separate machines, so nothing smaller than the small layout answers that.

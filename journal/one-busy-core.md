# One busy core: the leader and the joiner at national scale

[The national run](national-scale-run.md) had two limits, each one busy core. This entry has what was changed for them, apart from the signature checks and the choice of leaders, which have their own.

## The questions for separate machines

1. With two partitions of the national network on 80 one-core VMs, where does the time of a leader, a voter and a joiner go, and why is a load worker late?
2. With two nodes on each of 40 one-core VMs, do the vote tree and the shorter interval gain or cost, and what does a joiner do until its peers answer?
3. Is the same network valid on VMs of two cores, and does it rejoin in 15 s there?
4. Does a one-core leader still need the vote tree, now that it no longer checks every signature?

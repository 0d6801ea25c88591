# Votes and certificates through the tree

## Problem

With 40 members a leader handles 195 messages per batch and a voter 5. On one-core hosts with 100 ms batches, a leader's host was 95% busy
and a voter's 30% (taken from an earlier run on 960 machines).

## Options

| Option | Messages on the leader | Verdict |
|---|---|---|
| Direct | 195 (**measured**) | The default |
| Only the proposal, lock and certificate through six forwarders | 129 (calculated) | Not built alone |
| Votes too, in bundles | 73 (**measured** in simulated time; 63 with no late vote) | Built, behind `VotesThroughTree` |
| A signed proposal in place of the 33 notices | 40 (calculated) | Not built. The notice is how a leaf detects a dead forwarder. |

A forwarder can forge a bundled vote. Counting its member as a sender would block the real vote, and comparing it with others would frame the member for
a double vote. So a forwarder may bundle only its own leaves, and the leader verifies what it has before it asks the missing members. With 8 of 40 members
dropping or forging what they forward, the longest gap between batches rose from about 70 to 140 ms, with no timeout and no missed margin (**measured** in simulated time).

## Measurements

All **measured**: 40 processes on one shared 32-core machine, one partition, 100 ms batches, 200 payments/s for 10 s, runs alternating.
The CPU time is that of the whole process, per batch.

    cairn localnet up --validators 40 --partitions 1 --chains 1000 --leader-term 10m --batch-interval 100ms \
        --cores-per-node 1 --internal-option replica.proposals.votes_through_tree=true

| | Direct | Through the tree |
|---|---|---|
| Leader, ms | 26.1, 25.7, 25.0 | 21.3, 21.2, 20.3 |
| Median voter, ms | 8.7, 8.7, 8.6 | 9.7, 9.6, 9.3 |
| Settlement p50, ms | 178, 179, 186 | 185, 187, 188 |
| Settlement p99, ms | 232, 234, 240 | 237, 245, 242 |
| Messages in all; time per batch with delays of 0 to 4 ms (simulated) | 195; 18.7 ms | 238; 30.6 ms |

The guess was that messages make most of a leader's excess. On loopback the 122 saved ones were 4.7 of its 17 ms, or 38 us each. In a profile of a
leader with the tree, signatures are 21%, the transport 21%, the Go scheduler 12% and building the batch 10%. So the leader fell from 3.0 to 2.2 times a voter, and is not near one.

## Choice

It was off by default. The committee as a whole uses 8% more CPU time, and a batch is slower. It should pay only where a leader's single core is the limit and a
message costs more than on loopback, and that was not measured.

## On one-core machines

That case is now **measured**: 40 VMs of one core with one partition, one run of 15 s each, without an audit. The direct runs had drafts, which the tree then excluded.
The two sides had different leaders, and the direct side's load generator lost more time to other guests, though it was at most 92 and 289 ms late.

| | 2,500/s, direct | 2,500/s, tree | 14,000/s, direct | 14,000/s, tree |
|---|---|---|---|---|
| Median batch, ms | 79 | 54 | 203 | 177 |
| Its operations | 181 | 144 | 3,686 | 2,611 |
| From the prepare votes to the logged certificate, ms | 54 | 27 | 62 | 47 |
| Settlement p50 / p99, ms | 283 / 509 | 168 / 310 | 1,530 / 3,482 | 794 / 3,891 |

The tree halves the fixed part, and drafts need less time for each operation. So a header message can now name forwarders, and the tree is the default of a node with one core in a committee of at least 25.
That threshold is a guess. With more cores it stays off.

It costs latency where messages are cheap. With 28 validators pinned to one core each over loopback, at 8,000 payments/s, p50 / p99 were 68 / 184, 46 / 83 and 46 / 83 ms without it, and
60 / 112, 52 / 93 and 52 / 91 with it (**measured** alternately on an idle machine; the first pair lost time to other guests). The busiest node used 0.65 to 0.69 cores, and then 0.57 to 0.61.

**What stands in the way.** A leader verifies every forwarded owner signature before it proposes. That was 41% of its CPU time at 8,300 payments/s, or 25 us each (one profile of seven local validators), and the build 13%.
On those VMs that fills about 40% of the core. Checking only its own half would need a rule for a member that forwards a forgery, which then costs a round.

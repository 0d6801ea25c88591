# The leader's cost on small machines

## The tree

On 480 one-core machines a leader sent 33 MB/s and had 21% idle time, while its voters had 66% (**taken from** [the first table](where-the-time-goes.md)). Its proposals of about 85 KB were below
the fixed threshold of 160 KB, which was [tuned on machines of four cores](proposal-tree.md).

| Option | Verdict |
|---|---|
| A lower fixed size | Not built. On four busy cores, forwarders that waited for a core made leaves fall back 5,057 times for 1,107 proposals. |
| Try both routes, and keep the faster | Not built. Batch durations vary by more than the difference, and a term has only about 200 batches. |
| **Compare the leader's time for the copies with the delay of a hop** | Chosen. The leader knows its spare cores and the members' loads already. |

The rule's 4 ns per byte is the measured cost on those VMs. With 1.2 spare cores it predicts 12 ms for sending 130 KB directly, which is what 40 machines had measured.
The 3 ms of a hop on an idle host is **estimated**. The threshold becomes 11 KB in the small layout, and stays near its former value on four cores, at 123 KB (calculated).

**Measured** with 28 validators pinned to one core each, over loopback, at an offered 21,000 payments/s, in [three noisy runs](signature-lists.md#results):

| | Every copy from the leader | With this rule |
|---|---|---|
| Proposal transfer per operation, us | 6.4, 16.2, 13.1 | 4.5, 2.9, 4.7 |
| Payments settled per second | 18,848, 11,043, 14,852 | 12,761, 20,187, 15,699 |

The throughput shows nothing, and proposals of that size took the tree before too. At 6,000/s they were below the former threshold, and the transfer fell from 2.3 to 2.8 ms to 1.5 to 1.6
without signature lists. The whole batch took as long as before, because the batch interval sets it. Bytes cost more between machines than on loopback.

What remains is the leader's fixed cost, about 16 ms of CPU time per batch with 28 members (calculated from the batch periods at two rates). The batch interval keeps as much
idle again, so a one-core leader's batches take 45 ms where their steps need 28.

## The interval of a node with one partition

That interval protects other partitions from a leader's cost. A node with one partition has none, and its leader's steps follow each other anyway, so it now omits the factor of five.
**Measured** on an idle machine, with 28 validators pinned to one core each, one partition and 8,000 payments/s, in three alternating runs of 12 s without an audit:

| | Before | After |
|---|---|---|
| Median batch, ms; of which the interval | 40, 33, 37; 19, 17, 19 | 16, 17, 15; 4, 4, 4 |
| Settlement p50, ms | 98, 78, 85 | 47, 49, 44 |
| Settlement p99, ms | 172, 138, 142 | 97, 84, 73 |
| CPU time per payment and validator, us | 43, 41, 40 | 51, 51, 54 |

Each batch also stores a certificate of about 2 KB. At 1,000 payments/s in a partition, 60 batches a second instead of 27 add about 65 bytes to each payment's history (calculated).
A node with several idle cores already had an interval below its batches' duration.

**Not changed: the order of the certificate's broadcast and its write.** On 480 machines the write seemed to take 12 ms, because the same core first sends 39 copies. The leader needs both
before it builds, and the voters need the certificate before they can use the next draft, so another order only moves the wait (reasoned, not measured). Sending fewer copies does help: see [the vote tree](votes-through-the-tree.md#on-one-core-machines).

## Two nodes on one machine

A process already handed over one of two partitions that it led. Two processes on one core did not know of each other.

| Option | Verdict |
|---|---|
| The declared load of the host | Already there, and too late: at the start of a slot all partitions change leaders at once, and the load follows over 4 s. |
| The source certificates in deliveries | Not built. They arrive only under load, and differ between protocol versions. |
| **The validator's nodes with the same host in their address tell each other about each term** | Chosen. It is one message per term, and the existing rule does the rest. |

`TestNodesOnOneMachineDoNotKeepLeadingTogether` timed out without the messages. The gain in latency was not measured. Nodes of different validators on one machine,
and containers with their own addresses, are not recognized.

# Sharing the mempool between peers

## Problem

A review found that validly signed operations had no limit per peer. One Byzantine validator that owns a chain could fill every mempool. In
`TestPeerThatFloodsValidOperationsDelaysOthersByOnlyAFewBatches`, nodes then refused their clients. Four rules took part: the capacity, the order of signature checks, the delay limit,
and relaying, which gave the flood the identity of each correct member.

## Options

| Option | Result |
|---|---|
| A fixed share of 1/n | Not built. With 40 validators it is 409 operations, a tenth of a batch, although all clients may use one node. |
| Evict from the longest queue when full | Not built. It needs a search for each admission, and ends operations that were admitted. |
| **A source holds at most twice the free space** | Chosen. It is one comparison. One source gets 10,923 of 16,384, and a node's clients can submit 8,192. Thirteen flooding peers tend to 1,214 each and leave 607 free (derived). |

Space alone leaves a payment behind the flood, so signature checks take one operation from each source in turn. The delay limit counts only the node's own clients.
A node that does not propose next relays at most 128 operations of peers at a time. It keeps the rest, because peers may learn of its term before it does.

Separate queues would let a peer that has seen an operation hold it at the end of its own. So a copy from another source also enters that source's queue.
For the same reason as the delay limit, the restriction after an invalid signature now counts only that peer's operations: an owner change can bring it on a correct peer.

## Cost

**Measured** in alternating runs of `cairn load --rate 22000 --duration 10s`, which overloads four validators that share four cores with the generator. 20,000 chains, on a busy machine.
The changes were not measured separately.

| Clients | Before, thousands settled per second | After |
|---|---|---|
| 1, so one node per partition | 13.2, 12.6, 8.9 | 13.2, 11.8, 11.8 |
| 4 | 12.7, 12.2, 9.1, 8.5, 14.0, 14.2, 14.3, 15.7 | 10.3, 8.7, 13.2, 8.8, 14.8, 13.7, 13.8, 15.1 |

With four clients the mean is 2% lower and the median 1% higher. The noise is far larger.

## What is left

Under a flood, an operation still waits for up to two checked batches on its node and two on the leader. A leader that ends its term forwards those it has checked, flood included, under its own key.
Each of k flooding peers takes as much of the capacity as one busy correct node.

## Shares between chains

Sources were fair, but all clients of a node are one source, and an operation counted as one whether it had 1 leg or 10,000. One payer's outbox
reached 1.8 million messages that way (taken from a review), because the only limit was per channel.

| Option | Result |
|---|---|
| A fixed limit per chain in the mempool | Not built. One merchant may rightly use the whole capacity while nobody else needs it. |
| Two queues per source, for chains within and beyond their share | Not built. A chain's 17th operation could pass its first. |
| **A queue per chain, served in turn; the excess of other chains does not count against a chain within its share** | Chosen. It adds two map entries per operation. |

A limit on a chain's messages over all its channels counts those of waiting operations too. Without that, ten payrolls in one request all pass.
Both tests in `fairness_test.go` failed before the change: the other chain's payment was refused, and 100,000 messages were admitted.

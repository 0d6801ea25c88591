# One paused node blocked its validator's other nodes

An independent model tester of the API fixes found this regression of [floor publication](reads-went-back-across-nodes.md).
While one node was paused, a client with a timeout of 10 s never got an answer about its partitions from the validator's other node.

**Cause.** Each forwarded answer waited 14.5 s, until a host without its batch would be stale, and each retry read a later batch.
Staleness was also too weak: it does not stop a read with `allow_stale`. And a refused connection counted as proof that no host runs.

| Option | Result |
|---|---|
| One timer per height | A host that resumes can be fresh and still lack the latest batches. |
| Leases, used once a node has seen the host request one | Built, and failed the reproduction: the pause can precede the first request. |
| The host surveys a quorum every second or so, without leases | Not built. It costs while all nodes are healthy, and each forwarded answer still waits. |
| Leases, which every node assumes from its start | Chosen |

The failed attempt tried to protect a host of the previous release. That release promised monotonic reads only per address, and its
forwarders publish nothing, so a validator has the stronger property only once all its nodes are upgraded in any case.

**Fix.** A host holds a lease of 2 s from each of its validator's other nodes, and each grant carries the grantor's floor. A forwarder whose
publication fails waits until its earlier grants have expired. Without a lease, the host surveys a quorum for each read, `allow_stale`
included. It surveys once more after a gap, in which a grantor can have answered and restarted. Neither side trusts a refused connection.

A survey used to add 1 to the highest height, so a read in an idle partition waited up to a second. Members now report whether they may
have sent a commit vote for the next batch, and the survey adds 1 only then.

**Tests.** `TestForwarderWaitsForAnUnreachableHostOnlyUntilItsLeaseExpires`, `TestLaggingHostAnswersNoReadAfterAGapInItsLease`,
`TestLeaseCarriesTheFloorOfItsGrantor`, `TestCommitVotersReportTheNextBatch`.

**Cost** (estimated). Two calls per second for each hosted partition and each other node of the validator. The first forwarded answer after a
host is killed waits up to 2.25 s, where it did not wait. While a node is down, reads on its validator's other nodes take about 0.1 s more.
If no quorum answers them either, they refuse `allow_stale`. Validators with one node pay nothing.

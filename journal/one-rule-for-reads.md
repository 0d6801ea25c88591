# One rule for reads

**Rule.** Only a validator's host of a partition answers for it. The host passes on another validator's or an archive's answer only if it
has verified a proof of the whole answer. Otherwise it returns a retryable error that names other nodes.

## The problem

A node that could not answer asked any other node, and compared answers without a proof among f+1 members. There were four kinds of
comparison: state, statements, idle ranges and results. Each left out some field, and six known issues followed: a false position, an
archive's unchecked rows, unchecked timestamps and proofs, an omitted checkpoint, comparisons that exhausted the memory budget, and answers
for a chain that the validator had stopped.

Any node of a validator could also show a height that its host had not reached. P5 therefore needed a floor on every node, its
publication to the host, leases for an unreachable host, and a survey of a quorum for each read without a lease.

## Options

| Option | Result |
|---|---|
| Compare the remaining fields too | Rejected. Timestamps and congestion advice differ among honest nodes, and an archive is often the only source. |
| Every node fetches proofs itself | Rejected. A proven block shows its height too, so the publication and the leases would stay. |
| Only the host fetches proofs, and the other nodes forward to it | Chosen. The floor is one integer on the host, and the signing fence covers it after a restart. |
| Forward submissions, and verify the block of the result | Rejected. A refusal has no proof, and each payment would cost a block proof. An operation that never leaves the validator also keeps a true "not applied". |
| Forward `WatchChain`, and hold each block until the next links to it | Not built. It would keep plain consumers on a validator after pruning, for about 70 lines (estimated). |

## Decisions within the rule

- **Pruned streams.** Two simpler answers were rejected before they were built. `PRUNED` with the other nodes added would mean "lost everywhere" to a
  consumer of the previous release, which may then skip events. An error that is always retryable would have lost history retried for ever. The host now
  opens the stream on other nodes until one shows a response, which it discards. That costs the archive a second search, of at most 1 s.
- **A silent host.** Hedging to other validators had hidden a paused host. A timeout cannot replace it, because a credit can take any time.
  A forwarded call that lasts 250 ms now shares a probe of the host, and fails if that gets no answer for 1 s.
- **Hints.** Admission and the tracing of credits still read channels on other validators while the validator's own host is down. Such an answer can
  cause retryable backpressure or start a search for blocks. It never refuses a recipient or reports a credit.
- **`DisableDiscovery`** limits a Go client to the nodes that its user has listed. Following the error would send the token elsewhere, and
  would accept one unlisted member's word where the listed node had compared f+1. Such a client gets the error. Any other runs discovery.
- **The survey stays** for the node's own refusals and for cursors beyond the latest batch. It passes on no answer.

## Result

| Measured with `wc -l`, without tests | Before | After |
|---|---|---|
| Routing, floors, leases, comparisons, proofs and surveys in `node/api` | 2,632 | 1,411 |
| Change of the whole package | | -1,455 |

**Costs.** A plain client must follow `other_nodes`. A payment lookup needs one validator whose hosts of all its partitions run; two
quorums share at least f+1 members, and three at least one. While a validator runs nodes of both releases, an old node can pass on a
later height than its new host has, because the new host requests no lease.

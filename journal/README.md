# Design journal

Each entry records one decision: the problem, the options with their figures, and what failed. An entry describes the code of its time,
so its figures and paths can be out of date. The [manual](../docs/internals/architecture.md) describes the present, and
[Performance](../docs/performance.md) has the current figures. [bugs/](bugs/) has one entry for each bug, fixed or open.

An entry without a note applies to every protocol version. The code of versions 1 to 3 is frozen, and a new network starts with version 4.

## Protocol version 4

| Entry | Scope and status |
|---|---|
| [Version 4's formats](version-4-formats.md) | Version 4 |
| [Version 4's executor](version-4-executor.md) | Version 4 |
| [The engine of protocol version 4](version-4-engine.md) | Version 4 |
| [Controls, holds and idempotency keys](account-rules.md) | Version 4 |
| [The size and the default lifetime of idempotency keys](idempotency-keys.md) | Version 4 |
| [An index of references](reference-index.md) | Version 4 |
| [The interfaces between a node and a protocol version](engine-interfaces.md) | |
| [Streams between partitions](streams.md) | Version 4 |
| [The watch of a leader, and other limits of delivery](leader-watch.md) | Version 4 |
| [The inbox](inboxes.md) | Version 4 |
| [The manifest and the rows of version 4](manifest-and-rows.md) | Version 4 |
| [Savepoint files of version 4](savepoint-files.md) | Version 4 |
| [The rejoin of version 4](rejoin-in-one-pass.md) | Version 4 |
| [What a joiner of version 4 does before it is ready](records-first.md) | Version 4. The two passes are superseded by [standby](standby.md) |
| [One pass, with finished partitions on standby](standby.md) | Version 4 |
| [Filling a joiner's link, and sparing slow joiners](filling-the-link.md) | Version 4 |
| [Eight million chains on one node](eight-million-chains.md) | Version 4 |
| [Preparing a network of 100 million chains](national-scale.md) | Version 4 |
| [The national scale on 480 machines](national-scale-run.md) | Version 4 |
| [One busy core: the leader and the joiner at national scale](one-busy-core.md) | Version 4 |
| [A wiped archive restores like a validator](archive-restore.md) | Version 4 |
| [The cut check on nodes](cut-check.md) | Version 4 |
| [Reads, proofs and credit lookups on version 4](reads-on-version-4.md) | Version 4 |
| [The audit of protocol version 4](audit-version-4.md) | Version 4 |
| [The account rules in the API, the client and the commands](account-rules-for-users.md) | Version 4 |
| [History on version 4](version-4-history.md) | Version 4. Its sizes are superseded by [history-bytes](history-bytes.md) |
| [History under 300 bytes per payment](history-bytes.md) | Version 4 |
| [What a payment costs a voter](payment-cost.md) | Version 4. Its result is superseded by [voter-cpu-account](voter-cpu-account.md) |
| [A voter's CPU time, with the kernel's part](voter-cpu-account.md) | Version 4 |
| [Draining a network for its upgrade](drain.md) | Versions 3 to 4 |
| [Converting a drained partition](conversion.md) | Versions 3 to 4 |
| [An independent review of version 4's libraries](version-4-review.md) | Version 4 |
| [An independent review of version 4's storage and rejoin](version-4-storage-review.md) | Version 4 |
| [The pause of the upgrade](upgrade-pause.md) | Versions 3 to 4 |
| [Checking version 4 against the bugs of earlier releases](version-4-acceptance.md) | Version 4 |
| [Version 4 as the default](version-4-default.md) | Version 4 |
| [Version 4 on 40 machines, again](version-4-second-measurement.md) | Version 4 |
| [The hard cases on 40 machines](version-4-hard-cases.md) | Version 4 |
| [Version 4 on 480 small machines](version-4-on-small-machines.md) | Version 4 |
| [Version 4 on 40 machines](version-4-on-40-machines.md) | Superseded by [the second measurement](version-4-second-measurement.md) |
| [Where a version 4 joiner's CPU time goes](version-4-joiner-cost.md) | Version 4 |
| [The published figures of versions 2 and 3](figures-of-versions-2-and-3.md) | Superseded by the manual's |

## Consensus and leaders

| Entry | Scope and status |
|---|---|
| [What the signing fence and the durability margin needed beyond the first design](consensus-fence-and-margin.md) | |
| [What the durability margin costs](durability-margin-cost.md) | |
| [Detecting a failed leader without deposing a slow one](consensus-failure-detection.md) | |
| [Stalls that one member, chain or clock could cause](stalls-by-one-member.md) | |
| [A leadership that Byzantine members cannot keep](leader-cycles.md) | From version 2 |
| [Choosing leaders that are not slow](leader-choice.md) | Extended by [slow-leaders](slow-leaders.md) |
| [Slow leaders, and the slowest members of a bare quorum](slow-leaders.md) | Extended by [slow-successors](slow-successors.md) |
| [A slow leader excused its successor](slow-successors.md) | |
| [Leaders that slow each other](leaders-that-slow-each-other.md) | |
| [A leader does not collect garbage](leaders-and-collections.md) | |
| [The leader's cost on small machines](leader-cost.md) | |
| [Distributing large proposals](proposal-tree.md) | The fixed size threshold is superseded by [leader-cost](leader-cost.md) |
| [How long a leaf waits for its forwarder](forwarder-wait.md) | |
| [Shorter batches](shorter-batches.md) | |
| [Votes and certificates through the tree](votes-through-the-tree.md) | |
| [Proposals that carry only inputs](input-only-proposals.md) | Built and removed |
| [Who checks owner signatures](split-signature-checks.md) | |
| [The signature stage](signature-stage.md) | Key prediction is superseded by [signature-lists](signature-lists.md) |
| [Owner signatures ahead of the proposal](signature-lists.md) | Busy batches of version 4 use [drafts](drafts.md) instead |
| [Voters build the batch while the leader does](drafts.md) | Version 4 |
| [A leader's host skips the other partitions' signatures](shedding-checks.md) | Version 4; its threshold is revised in [capacity](capacity.md) |
| [100,000 payments per second on 40 machines](capacity.md) | Version 4 |
| [A leader trusts the entry nodes' signature checks](vouchers.md) | Version 4 |
| [Hints instead of square roots](point-hints.md) | Version 4 |
| [A cache of decompressed owner keys](owner-key-cache.md) | Version 4 uses it only without [hints](point-hints.md) |
| [Review of the voting path](voting-path-review.md) | |
| [Throughput of a bare quorum](bare-quorum.md) | |
| [Settlement over three regions](three-regions.md) | |
| [Scaling out to 1,280 nodes](scale-out.md) | |

## Batches and admission

| Entry | Scope and status |
|---|---|
| [One event loop per partition, and one log per partition](replica.md) | Execution has since [left the loop](execution-off-the-loop.md) |
| [Executing batches outside the loop](execution-off-the-loop.md) | |
| [Scheduling a node's work on few cores](compute-slots.md) | |
| [When a leader proposes](batch-pacing.md) | The formula is changed by [shorter-batches](shorter-batches.md) |
| [Batch size and admission under overload](overload.md) | The batch size rule is superseded by [batch-size](batch-size.md) |
| [One rule for the size of a batch](batch-size.md) | |
| [Sharing the mempool between peers](mempool-sharing.md) | |
| [Chain quotas](chain-quotas.md) | Placeholders exist only in versions 1 to 3 |
| [Peer transport](peer-transport.md) | |

## Ledger

| Entry | Scope and status |
|---|---|
| [The authenticated map](authenticated-map.md) | |
| [Saves, checkpoint pacing and the repair of one chain](ledger.md) | Versions 1 to 3. For version 4, see [savepoint-files](savepoint-files.md) |
| [The cost of executing a payment](chain-execution.md) | Versions 1 to 3 |
| [Prefetch in execution](execution-prefetch.md) | Versions 1 to 3 |
| [Loading chains before their first use](chain-preload.md) | Versions 1 to 3 |
| [Chain state that the garbage collector can ignore](garbage-collection.md) | Versions 1 to 3. For version 4, see [manifest-and-rows](manifest-and-rows.md) |
| [Changing chains in place, at commit](in-place-commit.md) | Versions 1 to 3 |
| [Recycling the memory of old versions](recycled-versions.md) | Built and removed |
| [Networks with hours of channels](many-channels.md) | Versions 1 to 3. Superseded by [cold-channels](cold-channels.md) |
| [Recent and cold channels](cold-channels.md) | Versions 1 to 3 |
| [Credit in the same batch](same-batch-credit.md) | Built and removed |

## Delivery

| Entry | Scope and status |
|---|---|
| [The outbox is the unfinished record](outbox-as-unfinished-record.md) | Versions 1 to 3. For version 4, see [streams](streams.md) |
| [Evidence outside the body, and bundles](evidence-and-bundles.md) | Versions 1 to 3. For version 4, see [streams](streams.md) |
| [Source certificates in a proposal](source-certificates.md) | |
| [Delivery retries and leader changes](delivery-retries.md) | Superseded by [delivery-backlog](delivery-backlog.md) |
| [Draining a delivery backlog](delivery-backlog.md) | Versions 1 to 3. The retries are superseded by [delivery-streams](delivery-streams.md) |
| [Delivery as subscribed streams](delivery-streams.md) | Versions 1 to 3. For version 4, see [streams](streams.md) and [inboxes](inboxes.md) |

## Rejoin

| Entry | Scope and status |
|---|---|
| [Choosing and trusting snapshot sources](snapshot-sources.md) | |
| [Bulk transfers on slow links](slow-links.md) | |
| [Latency and backlog when many validators rejoin](mass-recovery.md) | |
| [Batches from before the trust root](trust-root-catch-up.md) | |
| [The CPU time of a rejoin](rejoin-cpu.md) | Versions 1 to 3 |
| [Replaying one chain at a time](replay-by-chain.md) | Versions 1 to 3 |
| [The late pivot](late-pivot.md) | Versions 1 to 3. For version 4, see [standby](standby.md) |
| [Limits on requested checkpoints](requested-checkpoints.md) | Versions 1 to 3 |
| [The cost of a joiner and of its sources](joiner-cost.md) | Versions 1 to 3 |
| [Review of extents](extent-review.md) | Versions 1 to 3 |

## Recovery

| Entry | Scope and status |
|---|---|
| [Resuming after every member has lost state](resume.md) | The conditions are superseded by [recovery-rule](recovery-rule.md) |
| [One rule for recovery](recovery-rule.md) | |
| [The certified generation](generations.md) | Version 4 |
| [Losses that no recovery rule can prevent](recovery-limits.md) | |
| [The known losses and wrong answers of 0e0bb7a](known-losses.md) | Each with its test or its limit, and the size of recovery |
| [Review of the recovery rule](recovery-review.md) | |

## Storage and history

| Entry | Scope and status |
|---|---|
| [Store layout and restore path](store-layout.md) | The large blocks are superseded by [joiner-cost](joiner-cost.md). Version 4 keeps its rows in [savepoint files](savepoint-files.md) |
| [How much the checkpoint store writes](store-write-volume.md) | Versions 1 to 3 |
| [Stalls that the store causes on all nodes at once](store-stalls.md) | |
| [Repairing a corrupt store in a running node](store-repair.md) | |
| [Engine failures, crash order and the scrub](store-failures-and-scrub.md) | |
| [Labels, and setting a store aside](store-labels.md) | |
| [Direct I/O for logs and restored record pages](direct-io.md) | |
| [Log recovery, scrub and refill](log-scrub-and-refill.md) | |
| [History index](history-index.md) | |
| [The history store](history-store.md) | |
| [Years of history in S3](years-of-history-in-s3.md) | |

## API and clients

| Entry | Scope and status |
|---|---|
| [Client API: credits, verification and overload](client-api.md) | |
| [Answering a credit query](credit-lookup.md) | For version 4, see [reads-on-version-4](reads-on-version-4.md) |
| [Answers that have no proof](attested-answers.md) | Forwarding is superseded by [one-rule-for-reads](one-rule-for-reads.md) |
| [Stale nodes, forwarded reads and failover](stale-nodes.md) | Forwarding is superseded by [one-rule-for-reads](one-rule-for-reads.md) |
| [One rule for reads](one-rule-for-reads.md) | |
| [Leaving a lagging entry node](lagging-entry-nodes.md) | |
| [Three answers that could make a backend pay twice](answers-that-can-pay-twice.md) | |
| [Reads outside the loop](reads-outside-the-loop.md) | |
| [Pipelined balance reads](pipelined-reads.md) | |
| [Watch streams](watch-streams.md) | |
| [Receipts that prove one leg](private-receipts.md) | From version 2 |
| [Access control](access-control.md) | |
| [Budgets for API clients](client-budgets.md) | |
| [Chain IDs and amounts in JSON](json-integers.md) | |
| [Ambiguous and foreign amounts in tables](ambiguous-amounts.md) | |

## Operations

| Entry | Scope and status |
|---|---|
| [Auditing a live, pruned network from outside](audit.md) | For version 4, see [audit-version-4](audit-version-4.md) |
| [Closings and recovery](closings.md) | |
| [One list of problems](health.md) | |
| [Where rate, latency and alerts come from](monitoring.md) | |
| [Alerts under real faults](alerts-under-faults.md) | |
| [Naming a slow member](slow-members.md) | |
| [Reservations of planned outages](maintenance-reservations.md) | |
| [Replacing validators](validator-replacement.md) | |
| [Telling private keys from public keys](key-possession.md) | |
| [Which options are tuning keys](tuning-keys.md) | |
| [Command timings](command-timings.md) | |

## Tests and benchmark tools

| Entry | Scope and status |
|---|---|
| [What the simulator can detect](simulator.md) | |
| [Deliberate bugs, and the tests that detect them](deliberate-bugs.md) | |
| [Bugs that tests found](bugs-found.md) | |
| [Faults that other ledgers shipped, and their tests](peer-bugs.md) | |
| [Expected failures for the open bugs](known-bug-scripts.md) | |
| [The promise check](promise-check.md) | Version 1. Superseded by [promises-of-version-4](promises-of-version-4.md) |
| [The promise check for protocol version 2](promise-check-version-2.md) | Version 2 |
| [The promise check after the rewrite of the node](promise-check-rewrite.md) | Versions 1 to 3 |
| [The promise check on separate machines, with power loss](promise-check-separate-machines.md) | Versions 1 to 3 |
| [Ten minutes of faults on separate machines](ten-minute-fault-run.md) | |
| [The timeout of seed 8803 with race-built nodes](race-build-timeout.md) | |
| [Changes to fault tests](test-changes.md) | |
| [Review of the test changes for protocol version 2](test-changes-version-2.md) | |
| [Tests that changed with the fixes for protocol version 3](test-changes-version-3.md) | |
| [The promises of version 4, and their independent check](promises-of-version-4.md) | Version 4 and the upgrade |
| [The tests on two cores](tests-on-two-cores.md) | |
| [Test networks](test-networks.md) | |
| [Load generator and benchmarks](load-generator.md) | |
| [Stalls of the load generator](generator-stalls.md) | |
| [Checks of a benchmark run](benchmark-checks.md) | |
| [Aged state at genesis](aged-genesis.md) | |
| [Measuring one voter of 40 on one machine](voter-benchmark.md) | |
| [The CPU time of a voter at equal loads](voter-gate.md) | Version 4 |
| [The steps of a batch and of a payment](batch-steps.md) | |

## Measurements of earlier commits

| Entry | Scope and status |
|---|---|
| [Baseline](baseline.md) | Versions 1 to 3 |
| [What the single-machine measurements found](single-machine-measurements.md) | Versions 1 to 3 |
| [Settlement latency and rejoin on 40 machines](latency-at-40-machines.md) | Versions 1 to 3 |
| [Figures of 444d282 and earlier versions](released-figures.md) | Versions 1 to 3 |
| [Figures of 444d282 and earlier versions, on one machine](released-figures-single-machine.md) | Versions 1 to 3 |
| [Memory that rose through the soak](soak-memory.md) | Versions 1 to 3 |
| [A validator's CPU time per payment](payment-cpu.md) | Versions 1 to 3 |
| [The cost of a payment, and the latency tail, on 40 machines](cost-and-tail-on-40-machines.md) | Versions 1 to 3 |
| [Every row on separate machines, and what still limits them](rows-on-two-sets-of-machines.md) | Versions 1 to 3 |
| [Where the time goes when validators are cut off](cut-latency.md) | Versions 1 to 3 |
| [What the fixes after f5c4ce1 cost together](cost-of-the-fixes.md) | Versions 1 to 3 |
| [Where the time goes at 0e0bb7a](where-the-time-goes.md) | Versions 1 to 3 |

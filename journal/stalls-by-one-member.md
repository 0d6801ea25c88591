# Stalls that one member, chain or clock could cause

All figures are measured unless marked. Simulated times come from the consensus tests.

## A chain stops between the two vote phases

With one of four members down, a lock exists, and then a save of one of its chains fails on one voter. That voter's commit
vote excludes the chain, no certificate has three votes for it, and the lock forbids any other batch.

| Option | Verdict |
|---|---|
| Drop the exclusion from votes that follow a lock | No format change, but the vote would vouch for a stopped chain, which P3 and the audit forbid. |
| A signed "I saw a lock" flag in each vote, or a third phase | Sound. It changes the vote digest, the voting state and double-vote detection. Not built. |
| Carry the first lock inside each later one | Sound, and doubles what a timeout carries. Not built. |
| Count exclusions only in a lock of round 0; later, a member with an exclusion votes only after a lock | Chosen. No byte changes, and the argument is the one that split signature checks already use. |

The price: in a later round, a member with a stopped chain cannot vote for a fresh batch that has it. So a leader of a later
round leaves out every announced chain. That also ends a stall that I had not looked for: one Byzantine member that withholds
its vote, beside one stopped chain. Spin's first run of the rule, with the restart of the other cases, passed 24 million states
and its 2 GB. Without the restart it ends at 11.5 million, and finds the violation in 9,183 once the rule is removed.

Two tests asserted the old rule on commit certificates. They now assert it on the first lock, and on everything in version 1.

## One timeout in a bare quorum

A member now times out when one has, and fewer than a quorum can still vote. My first version made the case with 13 of 40
cut off, 12 of them successors, worse: 0.91 s became 1.30 s. The new reason came before "the leader took no part", and unlike
that one it is paced by 5 ms per round number. With the order corrected the test passes with its limit unchanged.

## Lagging members

A member that was cut off saw its operation wait, suspected the term, and kept that suspicion after the heal. Two such cuts in one
term deposed a healthy leader of four. Resetting the wait whenever a member had not validated a batch was rejected: a Byzantine
leader could omit a different member from each proposal. The wait now ends at the last applied batch, and restarts while the lag exceeds half the timeout.

## A second process with the same key

Before, the newest connection won, so a clone displaced the original and voted. Making the clone exit on a peer's word would let one
Byzantine peer stop any node. Instead each peer keeps the process that answers a ping, and the clone never collects fence answers.
The cost is 2 s when a process was replaced without its connections closing. Two processes that start at the same instant can
still divide the peers between them, which counts as one Byzantine member.

## Frames

52 headers of 7 bytes allocated 3.3 GB (from the report). Growing a buffer as bytes arrive only makes the sender send them, and costs a
copy on each snapshot chunk. A budget per key bounds both cases, at 64 MiB for all of one member's connections.

## Clocks

| Option | Verdict |
|---|---|
| Bound the advance of certified time per batch | A network that was off for 400 days would take that many batches to catch up, and 3 s of batches would still move it far. |
| Accept a step that nears the certified time | Fails when two of four start wrong: nothing is certified, so no correction is accepted. |
| Accept a step that nears the clocks of f+1 members | Chosen. |

A laptop that sleeps steps all its nodes at once, so the kernel's count of suspended time also explains a step. There is no way back from
a certified time that a quorum started with: it would need a floor on operation IDs in every chain's rules, and a new ID scheme for clients.

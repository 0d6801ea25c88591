# The certified generation

## Problem

A resume statement was only gossiped. After a mass wipe, members took an expired one from more than half of the intact members and archives, and
[forgot it otherwise](bugs/wipe-forgets-resume-statement.md). An old disk could then reinstate a committee change that the recovery had undone.
One sender could not suffice, because governance may have signed a statement that nobody used, and that one would discard real history.
So what was missing is a proof of use.

## Options

Only the last was built. The rejections are reasoned.

| Option | Why not, or why |
|---|---|
| The plan: a recovery is an epoch record with a generation and a cut | An epoch starts from a certified batch of the admin chain, in all partitions at once. A recovery often has neither: it names only the waiting partitions, and can discard the change that started the present epoch. Nodes, clients, stores and the audit would each need a second way into an epoch. |
| The first batch holds the statement, and the partition's state keeps it | A snapshot would then always have it. It changes the body, the state hash, the snapshot, the history columns and the audit's model, for a few hundred bytes that peers already send. |
| **A header names its latest statement, and each statement the one before** | Chosen. The header had the field, and it costs five more bytes only after a recovery. |

A generation is the statement's `not_before`, and no counter, because an unused statement and a used one would have the same number.

## What each rule is for

| Rule | Without it |
|---|---|
| A voter signs a new generation only if it has accepted the statement. | A faulty leader certifies an unused statement. |
| A voter never demands a new generation. | One member with an unused statement, beside a dead one, halts the partition. |
| A leader offers one only while the statement is valid, or in the first batch after it. | That member loses each of its terms forever. |
| A member without the statement does not vote, and asks every second. | It forgets, as before. |
| That applies only to statements of the present epoch. | A node with a later trust root cannot verify an old statement, and would wait forever. So would all joiners, once such nodes had replaced the others. What an older statement discards has the votes of retired keys, which count for nothing. |
| A certificate of a retired epoch vouches only for a statement that undoes the end of that epoch, and that all later governance has signed. | Either retired keys certify an unused statement, or a wiped member that met the old disk first never believes the real committee. |

## Wrong guesses

- Streams refused a header of another generation, tips of an older one were ignored, and ack heights started again. That assumed one instant for all partitions. One that stays down until
  the statement has expired would have lost its streams for good. Discarded headers were already refused by the statement itself, so the three rules are deleted.
- The generation was to replace the majority of the data holders. Networks of versions 1 to 3 still need that, and it covers the batches before a leader has offered the generation.

## Cost

If every data directory and history store has lost a statement of the present epoch while the batches after it survive, the partition waits for the signed file.
`TestMembersDoNotVoteWithoutTheStatementOfTheirGeneration` deletes every copy, and resumes on that file.

## Acks of replaced batches

`FindCut` matched an ack by height, so it missed one whose batch a rolled-back partition had certified again. It now compares the acknowledged length with the consumed length at that height.
If the destination's tail consumes nothing from that stream, the ack is wrong exactly if the source's tail has sent its message. A search before the tails was rejected: for an idle stream it reads all of history.

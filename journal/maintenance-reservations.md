# Reservations of planned outages

## Problem

`status --can-wipe` judged one instant and reserved nothing. Seven cron jobs that started together were approved to wipe six of seven
validators (taken from the operator trial). Stopping a leader also cost a round timeout.

## Options

| Option | Why not, or why |
|---|---|
| A record on the admin chain | Linearizable and replicated for free, but it needs a signing key on every cron machine and a change to certified formats. Not built. |
| Each member judges a request and votes | With a limit above one, quorums that intersect pairwise are not enough: three requests can each be seen by only one other (A sees B, B sees C, C sees A). Rejected on paper. |
| Write to a quorum, read the union of all answers | Safe, but one faulty member blocks all maintenance by inventing a reservation. |
| **Write to a quorum, then survey; 2f+1 members refute** | Chosen. The last write of any set precedes a survey that sees the whole set. Nodes only store, and the one judgement, `AssessWipe`, stays in the tool. |

Where to store: memory is lost in a power cut and `data_directory` in the very wipes that are coordinated, so the file is beside the key. Relearning from
peers at each start needs a rule for when a node's list is complete, which a new network cannot satisfy while one member is absent. `end` copies instead.

## What failed

- The first version granted both archives at once (measured, on real processes). Just after a restart the validators reported nothing as archived, so their own
  logs counted as copies. That is true at the instant of the survey and false a second later. Archives now go one at a time.
- Draining was first tied to the stored reservation. A restarted node would then fail `/readyz` until `end`, and scripts that wait for readiness before `end` would hang.
  Only a grant that the running process received drains it.

## Numbers

Measured on one loaded machine with seven validators, two archives and 100 payments/s:

| | |
|---|---|
| Seven concurrent jobs, reservations only | 41 s: a leader stayed leader until its term ended |
| The same with the withdrawal from leadership | 15 s, about 2 s per job |
| Round timeouts at the other members, three planned wipes of a leader | 0; an unplanned wipe causes some |

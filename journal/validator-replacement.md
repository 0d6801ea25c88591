# Replacing validators

**Problem.** Validators change weekly, keys are held separately, and a wrong committee cannot be undone
without a quorum of that same committee.

## Choices

- **A proposal is one JSON file that collects signatures.** The signed digest covers only the network ID and
  the next epoch record. The readiness certificates and the operation ID are added at submission, because an
  operation ID lives for 60 s and a signing ceremony takes days. The cost is that a signed proposal has no expiry.
- **The new member restores before the change,** as an observer, and `submit` refuses while it is not ready.
- **"The old member may stop" is a certificate, not a status report.** `submit` waits for a batch of the new
  epoch in every partition, which only a quorum of the new committee with the state can produce.
- **A node never deletes a partition that it no longer hosts.** The deletion was built and then removed, because
  calling it at start would let a mistyped `partitions` list delete unarchived history.
- **A node asks its siblings at start, but does not wait for them.** Requiring an answer would make one dead
  machine stop the rest of its validator.

## What failed

- The first run replaced all 7 validators in 14.7 s (measured), and 5,118 of 9,000 payments then failed. The
  network was fine. The client refreshed its node list every 30 s, and had lost every address that it knew. It
  now also refreshes when a node fails.
- The first test of retired keys listed every current node among the fork's peers. A member of the previous
  epoch may still connect, so the fork could have learned the real changes and stopped, and the test would have
  passed without testing anything. It now has a control: the same joiner follows the fork from genesis, and
  refuses it from a current trust root.

## Latency during replacement

The goal is that no 10 s window's p99 exceeds twice the steady one. Measured with 7 validators, one archive,
2,000 chains and 500 payments/s for 110 s, replacing one validator every 10 s from second 35:

```sh
cairn localnet up --validators 7 --chains 2000 --relay-chains 3,17 --archives 1
cairn load --rate 500 --duration 110s --history history.jsonl --series --json > load.json &
sleep 35; for i in 0 1 2 3 4 5 6; do sleep 10 & cairn localnet fault replace --validators $i; wait $!; done; wait
cairn audit --history history.jsonl
```

| Run | Load average on 32 shared cores | Failed of 55,000 | Audit | p99 of a quiet second | Worst window's p99 |
|---|---|---|---|---|---|
| 1 | 94 | 0 | passed | about 145 ms | 538 ms |
| 2 | 251 | 0 | passed | about 180 ms | 979 ms |
| 3 | 229 | 0 | passed | about 180 ms | 717 ms |

These runs miss the goal, and they cannot attribute the miss. In run 1 the worst second (588 ms) came before
any replacement; the worst seconds during the first six were 143 to 231 ms, and 460 ms around the last. Runs 2
and 3 overlapped, 26 s apart, and their worst seconds fell at the same wall-clock time, which points to other
work on the machine.

On a machine without other work, `test/measurements/replacement.sh` meets the goal with no change for that purpose. In three
runs the steady p99 was 128 to 129 ms and the worst window's 130 to 131 ms, no payment failed, and the audits passed (measured).

Six later runs had 6 cores of a busy machine, and the first three shared them with a soak. No payment failed, and the worst window was
1.4, 1.4, 3.4, 4.0, 1.0 and 2.6 times the steady p99 (measured). The three slow moments of the last three runs came within about a second of
a replacement, which suggested a round timeout at the switch. Then 91 replacements with debug logs did not reproduce that. Their only
slow moment held both partitions for about 200 ms at once, with no round change, as a stall of the shared disk would. The cause remains open.

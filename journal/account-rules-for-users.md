# The account rules in the API, the client and the commands

**Problem.** The ledger executes controls, holds and idempotency keys. But the API, the verifying client, receipts and statements all assumed that an operation's
signed legs are what it pays, under its own ID. That is false for a capture, a sweep, a repeat and a new hold.

All figures are measured unless marked, on one shared machine of 32 cores with a load average of 30 to 150.

## What a repeat returns

| Option | Verdict |
|---|---|
| `DECLINED` with the reason `repeated`, as in the block | Not built. Every existing client reads "declined" as "no money moved, pay again". |
| A new status for submissions | Not built. Each caller would need a second lookup, and the first payment's outcome leaves the log after minutes, while a key lasts 24 h. |
| The first payment's status and credits, with `first_id` | Chosen. The legs are equal by definition, so the existing credit queries work with the other ID. A client that ignores `first_id` still sees that the order is paid. |

A lookup or a receipt of the repeat's own ID has the status `REPEATED` instead. With `CREDITED`, a payer could show two receipts for one payment.

A repeat took 50 ms with an archive after the first outcome had left the log, and reported `credited`. Without history it took 84 ms and reported `sent` (one run each).

## Receipts

The first plan left the entry format alone. Reading the client showed that it derives an operation's digest from a receipt with one leg, as that of a plain transfer.
For a keyed transfer or a capture that digest is wrong, and a late retry would have ended in a false, final `CONFLICT`. Such an entry now names its operation's kind,
and the hold or the first operation. The client then takes the digest from the block. A plain transfer's entry is unchanged, and `PaymentEntry` has not grown.

A new hold has no entry, so its receipt needs the whole block. An entry would look like a payment to any verifier that ignores its kind.

## What a capture has paid

The outcome log does not have the payout, and a merchant's token cannot read the payer's block. So the node reads it from the batch, but only for `WAIT_CREDITED`
or `include_payout`: a wait for `SENT` must not depend on history. The attestation covers the payout and the first ID, so f + 1 validators can confirm them.

| The node reads the payout from | Share of the nodes' CPU time (3 profiles each, alternating; 8,000 payments/s, a third held, batches of 50 ms) |
|---|---|
| A block proof, which expands and hashes the batch for each group of submissions | 1.75%, 1.06%, 1.83% |
| The one block of the batch in memory (chosen; the proof remains for older batches) | 0.69%, 0.68%, 0.25% |

The same profile has 6.8% in the validation of resolver keys at admission, which a node has cached since.

## Closed recipients

A node remembers for ever that a recipient is open, so a payment needs no lookup. Refusing closed recipients would need an expiry in that cache, which every account would pay for,
and would turn the repeat of an older payment into an error. So a closed chain refunds. Only `cairn payroll`, `hold create` and `chain close` check first, because their refunds are hard to repair.

## Statements and the search by reference

Events are off by default, because programs treat any row that is not a credit as a debit. The held amounts of a closing go to a file of their own for the same reason.

| Search | Verdict |
|---|---|
| An index from reference to payment | Not built. No certificate covers it, so the absence of a payment would need a second method of verification. It also adds about 12 bytes to each side of each payment (estimated). |
| A filter on the statement | Chosen. The agreement of several nodes and the proof from blocks apply unchanged, so the answer is complete. |

Its cost is linear in the chain's rows since `--from`. A merchant with a tenth of 30,000 payments/s would need about 30 s for each day (estimated from the table below).

## Commands

Five runs each, on 4 validators and 2 archives, with the start of the process and all verification. The large chain has 10,000 open holds, near its limit of 1 MiB.

| Command | Small, ms | Large, ms |
|---|---|---|
| `pay` | 50 to 79 | 35 to 56 |
| `pay --idempotency-key`, once and then repeated | 49 to 62 | 38 to 43 |
| `payroll --idempotency-key` of 10,000 rows, likewise | | 149 to 229 (without a key, 154 to 201) |
| `hold create` | 45 to 62 | 43 to 64 |
| `hold capture` | 51 to 61 | 128 to 159 |
| `hold void` | | 90 to 118 |
| `hold list` | 32 to 52 | 226 to 262 |
| `chain show` | 36 to 52 | 103 to 114 |
| `chain freeze`, `chain close` | 40 to 61 | 32 to 50 |
| `chain recover` | 46 to 51 | 94 to 137 |
| `payment find`; large is 3 million rows | 266 to 1,002 | 390 to 1,278 |

`payment find` waits for a batch after its start, which takes up to 1 s on an idle network. The whole statement of that chain took 30.5 s.
A page of `ListChains` could have had 1,000 chains of 1 MiB each, so it now ends after 2 MiB of holds.

## Stateless workers under faults

Twelve workers on four verifying clients repeated random keys under new IDs, and raced two captures and a void for each hold, for 70 s. Meanwhile each of 4 validators
was wiped, one was paused, and two were killed together. Outcomes were kept for 16 s. One run each:

| | Keys | Repeats | Of those, with an unknown credit | Races | Slowest call |
|---|---|---|---|---|---|
| With an archive | 1,871 | 5,238 | 0 | 1,842 | 3.7 s |
| Pruned, without one | 1,521 | 2,987 | 656 | 1,530 | 6.6 s |

Each key was paid once and always gave the same ID. Each race had one winner, and the reported payouts added up to the recipient's balance.

## What a review found

The wallet example took f from its nodes file, so a short file made it believe one node. A worker that had crashed after its capture could not tell `HOLD_NOT_OPEN` from a void.
The commands accepted a hold or a sweep for a closed chain. A repeat whose credit was unknown said so only on standard error. All four are fixed.

## The mixed load

`cairn bench rejoin --chains 250000 --state-bytes 0 --cores-per-node 2 --rate 12000 --wipe-after 40s`, on 4 validators, three runs each, alternating. All six were valid and passed the audit.
The mix is `--hold-share 0.333 --hold-duration 10s --keyed-share 0.1`: a third more operations, about 40,000 open holds and 50,000 keys at the wipe.

| | Transfers only | Mixed |
|---|---|---|
| Rejoin, s | 1.02, 1.03, 1.02 | 1.87, 1.64, 1.43 |
| Downloaded state, MB | 57, 58, 59 | 72, 74, 75 |
| Joiner's peak memory, MB | 440, 449, 470 | 662, 628, 552 |
| Settlement p50, ms | 43, 56, 48 | 58, 73, 90 |
| Settlement p99, ms | 121, 118, 95 | 120, 155, 174 |
| Generator's CPU time, s | 31, 29, 33 | 45, 46, 46 |

The generator creates each hold ahead of its payment. Delaying the capture instead would have counted every open hold as a pending, late payment.

# Who checks owner signatures

## Problem

With every voter checking every owner signature, those checks took 37 to 43% of the validators' CPU (measured
below). Safety needs only one correct member to check each.

## Options

| Option | Share per voter | Result |
|---|---|---|
| Every voter checks all | 100% | Built: `replica.proposals.split_min_operations = 0` |
| Assign each signature to 2f+1 members, so that any quorum has f+1 of them | 27/40 | It needs no new rule, but saves only a third. [Built later](mass-recovery.md) for the batches that cannot use halves. |
| Two halves; the lock needs f+1 votes from each | 20/40 | Built, and the default |
| Three groups | 13/40 | Impossible: a group of 13 cannot give 14 votes |

The rule is on the lock, not on the certificate, so clients, receipts and other partitions verify what they did
before. The flag is in the header, so that a vote signs how much its voter checked. Any 13 dead members of 40 leave
one half with at most 13, which is why later rounds and degraded committees check everything. The safety argument
is in [consensus.md](../docs/internals/consensus.md#split-signature-checks).

## Measurements

Ten validators on one overloaded machine (32 cores, load average 60 to 130), two partitions, 5,000 chains,
`cairn load --rate 8000 --duration 6s`, three alternating runs. All figures are **measured**.

| | Check all | Split |
|---|---|---|
| Process CPU per payment and validator | 89, 72, 71 us | 81, 80, 79 us |
| The same in a second series, from CPU profiles | 62, 87, 83 us | 74, 78, 78 us |
| Share of those profiles: voters' checks of owner signatures | 32.9, 28.5, 30.2% | 21.2, 20.8, 20.8% |
| Share of those profiles: checks at admission | 10.4, 8.3, 9.1% | 9.3, 9.6, 9.2% |

The totals show no gain: they vary more between runs than between options. The shares are stable. Relative to all
other work, the voters' checks fall by 40%, which would be 12% of the total (derived). We expected 50%; smaller
signature batches probably cost more per signature. Admission weighs a quarter as much with 40 validators.

The leader waits for the slower half. With 40 members and delays of 0 to 4 ms, that lengthens a batch from 18.5 to
19.0 ms (measured in simulated time, mean of 50).

## Costs and checks

- A forged operation now needs 14 Byzantine members of 40 instead of 27. Both are outside the fault model.
- Dead followers can now fail a round. The first design left that to the round timeout. The leader instead times out
  as soon as a half is unreachable, or 250 ms after it has a quorum, and nobody splits for the next 3 s.
- `TestForgedOwnerSignatureIsNeverCertified` has Byzantine leaders forge a signature while all Byzantine members vote
  for it. We removed each safety rule in turn. Without the lock rule, 4 validators certified the forged operation.
  Without the rule for later rounds, 7 did.

## On 40 machines

At 30,000 payments/s on 40 VMs of 4 cores, signature checks take 0.56 of a validator's 2.0 busy cores with the split
(**measured**, CPU profile). The change landed together with relays, and the two together moved p50 from 1,389 to
477 ms (**measured**, one run each). Turning relays off again changed little, so most of that gain is probably the split's.

# Throughput collapsed with a bare quorum and one late member

- **Found by** [the model's runs with a bare quorum](../bare-quorum.md).
- **Cause.** Without spare voters the target duration of a batch was one round timeout. If the late member alone made a batch take longer, the limit shrank toward 1,024, which shortened nothing.
- **Fix.** Two slow batches whose costs differ by half give the part of the duration that does not depend on the cost. The target is that part plus a quarter of a timeout, up to two timeouts.
- **Test.** `TestBareQuorumShrinksOnlyTheBatchesThatTheirSizeDelays`.

Credits per second, **measured** once each in virtual time: four members, one down, 2,000 payments/s offered, over 10 s that start 6 s after the delay.

| Delay of one member's messages | Before | A constant target of two timeouts | The fix |
|---|---|---|---|
| 250 ms | 1,832 | 1,831 | 1,831 |
| 350 ms | 1,236 | 1,778 | 1,817 |
| 450 ms | 751 | 1,532 | 1,670 |

I rejected the constant: with a member that is slow per message, it would push each step of a batch to the round timeout.

**Cost** (calculated). Such batches take up to a quarter of a timeout longer. **Not measured** on real processes, where a member's pauses vary and the estimate follows the shortest batch.

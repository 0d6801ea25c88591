# One payer's flood on several nodes got other payers refused

- **Found by** an independent model tester of the ledger.
- **Symptom.** While one payer sent 8,192 transfers to each of four nodes, 2 to 6% of other payers' payments got `OVERLOADED`.
- **Cause.** The mempool compared a whole source with its free space, whatever part of it exceeded a chain's share. Forwarded operations shrank that space on the leader.
- **Fix.** For a chain within its share, only operations within their shares count, in number and in bytes, for clients and for peers. All others together leave an
  eighth of the mempool free. A share also ends at 256 KiB, because 16 large operations could fill the mempool.
- **Test.** `TestFloodFromManySourcesLeavesSpaceForOtherChains`.
- **Cost.** A flood on many nodes is refused at seven eighths of the leader's mempool.

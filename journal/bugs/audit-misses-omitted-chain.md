# The audit passed a node that omits a funded chain

**Found by** an independent model tester, from a documented limit.

**Symptom.** A proxy removed a chain that held 900,000 from one validator's `ListChains`. The audit exited 0, because the chain was opened after genesis.

**Cause.** Pages were compared only with the genesis accounts.

**Fix.** The audit keeps each page's range, batch and chain IDs. After the replay, it requires every chain that existed at that batch, by genesis, the closing,
a replayed block or another answer at the same or an earlier batch. Nodes after the first now list from chain 0, and not from the first node's lowest chain.

**Failed attempt.** The first version took a closing's chains to exist from batch 0. An independent model tester showed that this blamed a correct node that lags behind the closing.

**Test.** `TestDetectsAnOmittedChainThatIsNotInGenesis`, from genesis, from state and from two closings, and `TestListingBeforeTheFirstBlockOfAChainIsComplete`.

**Cost.** 8 bytes for each compared chain state, at most about 100 MB (estimated).

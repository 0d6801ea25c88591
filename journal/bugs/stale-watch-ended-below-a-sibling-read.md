# `WatchChain` with `allow_stale` ended below a read of the validator's other node

- **Found by** an independent model tester who checked a record of clients' requests.
- **Symptom.** A host was cut off from its peers and from its validator's other node, which returned block 2 of a chain. The host then ended `WatchChain` at block 1 without an error.
- **Cause.** The stream was exempt from the lease, like a read of a fixed range. But its end is a claim about the chain's latest block.
- **Fix.** The stream needs the lease or a survey, like every other read with `allow_stale`. Archives need no exemption either: one with a single
  node needs no lease, and the proof of a statement starts with a `GetChannels` call that was never exempt.
- **Test.** `TestStaleHostWithoutALeaseRefusesWatchChain`.
- **Cost** (by reading). Such a host refuses the stream until it has its leases or reaches a quorum.

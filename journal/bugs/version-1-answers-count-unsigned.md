# The Go client accepted unsigned answers from the addresses of its members

- **Found by** the models that made the client work with 444d282, as the cost of [two](balance-reads-failed-across-releases.md) [fixes](upgraded-client-could-not-look-up-payments.md).
- **Symptom.** Whoever controlled the connections to f+1 configured members could deny a chain, forge an expiry or present an old state, without any member's key.
- **Cause.** In protocol version 1, a member in `Config.Nodes` counted by its address. So it did for records and listings in version 2, and for statements in every version.
  Activating a later version did not help a client whose trust root was older, because impostors can withhold the committee change.
- **Fix.** These answers count only with a signature. A chain's state from nodes that sign nothing, as those of 444d282, is proven instead: its position must be later than the start of
  the call by the skew bound, and the batches up to it must hold no later block. An unsigned statement is [compared with the blocks](sole-archive-is-believed.md).
- **Tests.** `TestImpostorsAtMembersAddressesCannotDenyAChain`, `TestUnattestedStateOfVersion1NeedsTheLaterBatches`, `TestNodesOfVersion1ProvePaymentsButNoExpiry`.
- **Cost.** On nodes of 444d282, a balance read takes 5 s (the default skew bound), downloads the batches since the chain's last block, and relies on the client's clock. An expiry is `unknown` there.
  Records, listings and outboxes need f+1 upgraded validators or `Validator`, also on nodes of f5c4ce1.
- **Unchanged.** Unsigned heights still count in the survey after a relayed credit. They are certified, and only set the minimum of a read that f+1 members then attest.
- **Failed attempt.** Requiring signatures without the proof was the first behaviour, and failed every balance read during an upgrade.

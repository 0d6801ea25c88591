# One faulty peer became a joiner's only source

- **Found by** an independent model tester of the peer protocol.
- **How it showed.** A faulty archive offered a valid certificate that is no savepoint, before any correct peer had answered, and served one item
  per 0.8 s. The restore would have taken hours. By reading, such a sole source could also make the joiner refuse healthy chains.
- **Cause.** The first 100 ms decided the pivot, and later offers counted only for that pivot.
- **Fix.** A download keeps collecting offers, and chooses again if they would have outranked its pivot. Such a rival needs more than a third of the
  peers. A pivot with fewer sources refuses no chain until a full poll has confirmed it.
- **Test.** `TestJoinerLeavesAPivotThatOnlyASlowPeerOffers` and `TestSoleSourceCannotMakeAJoinerRefuseAChainBeforeAFullPoll`.
  The simulator's Byzantine members now do the same, and `TestPrivatePivotDoesNotStallARestore` takes 1.4 simulated seconds instead of 11.5.
- **Cost** (estimated). Another search takes 1 s, and reuses what was downloaded.
- **Rejected.** Waiting for a third of the peers before any choice would stop a restore from the one reachable holder.

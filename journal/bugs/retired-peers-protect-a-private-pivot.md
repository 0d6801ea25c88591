# Retired peers kept a joiner on a faulty peer's pivot

- **Found by** an independent model tester of the core, by reading.
- **How it showed.** In a package test with four silent peers, a joiner took 269 simulated seconds on one slow source's pivot, although two correct peers offered another.
- **Cause.** A rival pivot needed more than a third of the peers, and those include archives and the previous committee.
- **Fix.** More than f of the latest committee's size is enough too. The limits on refusing a chain still count all peers.
- **Test.** `TestRetiredPeersDoNotKeepAJoinerOnAPrivatePivot`.
- **Cost** (estimated). More than f faulty peers can make a joiner choose again while they outnumber the sources of its pivot.
- **Limit** (by reading). At most f correct holders, as after a mass wipe, cannot displace a pivot whose source keeps answering.

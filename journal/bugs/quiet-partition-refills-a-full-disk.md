# A partition with a small log used up the reserve while another waited to prune

- **Found by** an independent model tester of the archive fixes. Another had seen the same form in validators by reading.
- **Symptom.** Archives restarted on a full disk. One partition waited for its stores, the other fetched its backlog until ENOSPC, and after two such restarts the archives could not open their logs.
- **Cause.** Each replica decided on the wait from its own log, although the disk is shared.
- **Fix.** Each replica publishes whether it has pruning pending, and the others wait for that too while space is low. A validator's partition still continues if it stalls without its vote.
- **Test.** `TestReplicaOnAFullDiskWaitsForTheOtherPartitions`, for both roles. The connection in the host was checked only with the tester's script.
- **Cost** (estimated). On a nearly full disk, a store or an archive that is down keeps all of the node's partitions waiting, instead of some.

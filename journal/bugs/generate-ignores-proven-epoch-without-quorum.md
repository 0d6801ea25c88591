# `deploy generate` deployed a retired key during an outage

- **Found by** an independent model tester of the operator's tools. It was a regression of the fix that made `generate` require a confirmed committee.
- **Symptom.** A member had been removed, its entry was still in `nodes.toml`, and two of four members were down. `committee show` printed epoch 1,
  but `generate` wrote a layout of the genesis committee, with the retired key.
- **Cause.** `findCurrentCommittee` treated the lack of a fresh certificate as if no node had answered.
- **Fix.** Without a certificate it surveys every node, and takes the latest epoch that any of them proves. That record replaces the trust root,
  under the checks for an unconfirmed committee: it must match the validators in `nodes.toml`.
- **Test.** `TestGenerateUsesAProvenEpochWithoutAQuorum`.
- **Cost.** Up to 2 s more if a node does not answer (estimated from the timeout).
- **Rejected without building it.** `SyncEpochs` alone asks one node, which may have missed the change.

# An archive with a trust root lost the proofs of earlier epochs

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Every node got `trusted_epoch_file` and its weekly wipe. No node could then prove a payment of epoch 0, or the change to epoch 1.
- **Cause.** The setting applied to both roles, so an archive skipped the earlier epochs and never stored their committee changes.
- **Fix.** The configuration is refused, by the node, `doctor` and the offline commands.
- **Test.** `TestInvalidFileNamesTheCause`.
- **Cost** (estimated). An archive that has the setting needs it removed at the upgrade.
- **Alternatives and limits.** Ignoring the setting was rejected: an operator would believe that it protects the archive from retired keys.

# With `--genesis`, `receipt verify` ignored the directory's trusted epoch

**Found by** an independent model tester of the clients.

**Symptom.** A holder with `trusted-epoch.json` in the `--network` directory still accepted a receipt that retired keys had signed.

**Cause.** The command read that file only without `--genesis`. It also took an empty `--trusted-epoch` for an absent one.

**Fix.** The directory's trusted epoch applies unless its genesis file is of another network. That is an error with `--network`, but not
with `CAIRN_NETWORK`, which may be set for other work. Empty paths are refused. It costs nothing.

**Test.** `TestReceiptVerifyAppliesTheTrustedEpochOfItsNetwork`.

# A private key without its prefix is accepted as an owner (open)

**Found by** an independent model tester, from a documented limit.

**Symptom.** `chain change-owner --owner` accepts about one in 16 key files of the first release. That publishes the key and locks the balance.

**Cause.** Those files are 64 hexadecimal digits, as a public key is, and the 32 bytes are valid as both. Later key files have a prefix, and are refused.

**Partial fix.** `--owner` and the rows of `chain open --file` refuse each private key that the command can recognize: those in the keyring, and those whose
public key is of a node, or a member, governance key or registrar of the genesis or the latest epoch. Before, only `--owner` was checked, and only against the keyring.
That protects the keys that are in use, but not a new one, nor the accounts of `genesis`. It costs one call for the epoch, and one key derivation for each row.
`TestCommitteeCommandsPreventIrreversibleMistakes` shows it.

**Failed attempt.** Requiring the proof of possession that `keygen` prints refused all 160 files. It also refused every bare public key, which is the
documented form of `--owner` in both releases and the only one that other key tools produce. Nine of the project's own scripts stopped at their set-up.

Searching nearby files for the value was rejected on paper: a file with a bare public key has the same content, and a key file can be anywhere.

**Why no complete fix exists.** The command sees only the 32 bytes. For a new key that is in no keyring, both cases have the same input, so any rule that
accepts bare public keys accepts these too. The choice is between this mistake and the documented interface, and the interface was kept.

**Test.** `known/k13_private_key_accepted_as_owner.py` in `test/knownbugs`, expected to fail.

# A private key without its prefix was accepted as an owner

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

**Fix.** The command sees only the 32 bytes, so any rule that accepts bare public keys accepts these too. A public key now has the prefix `cairn-public-key:`,
which other key tools can add without a signature. A proof of possession also suffices, so the `.pub` files of earlier releases still work, and so does a member's key that
`nodes.toml` lists. `keygen` and `chain show` print the prefix, so that their output can be passed on. Stored files and the API keep the bare digits: the network ID
is a hash of the genesis file, and a program signs the key's bytes itself. The partial fix stays, for a script that puts the prefix before the wrong column.

**Tests.** `TestGenesisRefusesAnOwnerThatMayBeAPrivateKey` and `TestCommitteeCommandsPreventIrreversibleMistakes`.

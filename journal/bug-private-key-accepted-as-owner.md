# A private key without its prefix is accepted as an owner (open)

**Found by** an independent model tester, from a documented limit.

**Symptom.** `chain change-owner --owner` accepts about one in 16 key files of the first release. That publishes the key and locks the balance.

**Cause.** Those files are 64 hexadecimal digits, as a public key is, and the 32 bytes are valid as both. Later key files have a prefix, and are refused.
So is any value that is a private key of the keyring.

**Failed attempt.** Requiring the proof of possession that `keygen` prints refused all 160 files. It also refused every bare public key, which is the
documented form of `--owner` in both releases and the only one that other key tools produce. Nine of the project's own scripts stopped at their set-up.

**Why no other fix exists.** The command sees only the 32 bytes. For a key that is in no keyring, both cases have the same input, so any rule that
accepts bare public keys accepts these too. The choice is between this mistake and the documented interface, and the interface was kept.

**Test.** `known/k13_private_key_accepted_as_owner.py` in `test/knownbugs`, expected to fail.

# Telling private keys from public keys

**Problem.** Both kinds were 64 hexadecimal digits. A private key file pasted into `--governance-keys` was certified, which
locked governance and published the key. Reproduced on four processes; `genesis` and `chain change-owner` accepted it too.

| Option | Result |
|---|---|
| Check that the key is in the prime-order group | 1 private key in 16 still passes (calculated: half are points, an eighth of those have no torsion). The tests draw such a key. |
| Prefix public keys | Changes the API, every CSV file and `nodes.toml`. Not built. |
| Prefix private key files | Chosen. It cannot help with existing files, which must still open. |
| New keys co-sign the proposal | The private key is already in a circulated file by then, and a genesis would need a second round with every key holder. Not built. |
| `keygen` prints the key with a signature of itself | Chosen. `"$(cat governance.pub)"` carries the proof, so the launch commands are unchanged, and the proof also detects typing errors. |

The proof names no network and can be copied. It guards against mistakes, not against a governance threshold, so the
commands check it and the certified rules do not.

**Easy to miss.** pflag quotes a flag's value in its errors, so refusing a private key in a flag's parser would print it.
Key flags are therefore parsed when the command runs.

**Remaining gap.** Owner keys need no proof, because customers create them with their own software. An unprefixed private key
given as an owner is refused if the keyring has it or the command [knows its public key](bugs/private-key-accepted-as-owner.md), and otherwise in 15 of 16 cases.

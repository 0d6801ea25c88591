# After root ran `chain open`, the keyring's owner could no longer pay

**Found by** an independent model tester of [the fix that replaces the keyring atomically](key-append-corrupted-keyring.md), which caused it.

**Symptom.** `read keyring: ... permission denied` after `sudo cairn chain open`.

**Cause.** The new file of mode 0600 belonged to root.

**Fix.** It gets the old file's owner and group before the rename. It costs nothing.

**Test.** `TestAddingAKeyKeepsTheOwnerOfTheFile`, which needs root.

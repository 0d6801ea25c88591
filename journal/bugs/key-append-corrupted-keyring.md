# Adding a key made the keyring unreadable

**Found by** an independent model tester of the clients.

**Symptom.** After `chain open` with a UTF-16 `owner-keys.csv`, or after a short write, every signing command failed.

**Cause.** ASCII was appended in place, whatever the encoding, and a partial line stayed.

**Fix.** Under a lock on its directory, the file is read, extended and atomically replaced in UTF-8. Truncating after a failure would not
survive a crash. A new key or token file is removed after a failed write. A file that is already damaged is not repaired.

**Tests.** `TestKeyIsAddedToALinkedUTF16File`, `TestShortWriteLeavesNoPartialKey`.

**Cost** (estimated). Each added key rewrites the file, 18 MB for 250,000 keys. Its directory must be writable.

**Failed attempts.** None.

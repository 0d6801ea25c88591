# One flipped bit in Pebble's MANIFEST silently deleted the store

- **Found by** an independent model tester of storage.
- **Symptom.** The scrub passed. The next start deleted the intact tables and extents, with no report and nothing set aside.
- **Cause.** Pebble takes an invalid record for the end of the MANIFEST, opens the older version and deletes the later tables. The scrub did not read that file.
- **Fix.** Each scrub verifies the MANIFEST. Before Pebble opens a store, an invalid record that a valid one follows counts as corruption, so the files are set aside.
- **Test.** `TestScrubFindsADamagedManifest` and `TestOpenTellsADamagedManifestFromAnInterruptedWrite`.
- **Cost.** One unpaced read of the MANIFEST per start and per scrub (estimated as negligible).
- **Failed attempt.** The scrub first took `record.ErrUnexpectedEOF` for a write in progress. Pebble returns it for a wrong checksum too. The
  original script passed with that version, through the check at the start; the scrub's test did not.
- **Left.** Damage to the last record, which [a later fix](damaged-manifest-tail-deletes-store.md) covers.

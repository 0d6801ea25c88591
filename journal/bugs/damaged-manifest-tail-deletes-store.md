# Damage to the MANIFEST's last record deleted intact extents without a report

**Found by** an independent model tester of the earlier fix for damaged MANIFEST files.

**Symptom.** After a clean stop and one flipped bit, the next start deleted 3 of 7 extents, logged nothing and restored from peers.

**Cause.** An invalid last record always counted as a write that a crash had interrupted.

**Fix.** A clean close records the MANIFEST's name and size in an empty marker file. Any invalid record or other size is then corruption, and the files are set aside.
The value is in the marker's file name, so it needs no disk space and has no content that could be damaged. After a crash, the two cases cannot be
told apart. The node then logs a warning and opens the previous version, because setting stores aside after a power loss could halt the network.

**Failed attempt.** Pebble's own `atomicfs.Marker` panics if the directory's fsync fails, which the test that fails each I/O call showed.

**Test.** `TestOpenFindsADamagedManifestTailAfterACleanClose`. `TestOpenTellsADamagedManifestFromAnInterruptedWrite` closed the engine cleanly and then
expected a damaged tail to open, which is this bug. It now opens a crash image, with the same assertions.

**Cost.** Two fsyncs for each stop (estimated).

# A respelled `file://` URL, or a first use, hid a missing mount

- **Found by** an independent model tester of the disk fixes.
- **How it showed.** After a slash was appended to the URLs, archives without their mounts wrote to the local disk, and every node deleted a batch that no mounted store had.
- **Cause.** The marker record was named by the URL as typed. Without a record, any directory counted as a new store.
- **Fix.** The record is named by the cleaned path. Without a record, a directory below a mount point that `/etc/fstab` or a systemd unit lists is unreachable until that is mounted. This also covers a replaced machine. An archive now writes its marker when it starts: one whose peer had uploaded every object first had no record either.
- **Test.** `TestRespelledDirectoryKeepsItsMarker`, `TestArchiveThatHasUploadedNothingRecognizesItsStore`, `TestFirstUseOfADirectoryNeedsItsConfiguredMount`.
- **Cost** (estimated). Three small reads per request until the marker exists. A stale entry in `/etc/fstab` blocks a first use, and the warning names it.
- **Alternatives and limits.** A mount that neither file lists is still missed at a first use, on a replaced machine, and under another path: nothing tells that directory from a new, empty store. Copies of the record in the other stores would help only while one of those is reachable, and then no batch is lost anyway. Refusing the device of the data directory would refuse every test network and single-disk setup.

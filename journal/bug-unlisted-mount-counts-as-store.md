# Open: a mount that no table lists is missed at a store's first use

- **Found by** an independent model tester of the disk fixes. It is the remainder of [the fix for first uses](bug-respelled-store-url-has-no-marker.md).
- **Symptom.** An archive without a marker record starts before a mount that neither `/etc/fstab` nor a systemd unit lists. It fills the directory below the mount point, and counts that as a copy.
- **Test, expected to fail.** `TestKnownBugEmptyMountPointCountsAsACopyAtItsFirstUse`.
- **Why the archive cannot detect it.** That test's set-up is also the one of every test with a new directory store: the same configuration, tables and empty directory. The difference is a mount that has not happened yet.
- **Not built.** A fix needs a new input: an operator marks each new store once, while it is mounted, and an archive refuses an empty directory without that mark.
  Every first start that the manual describes would then run without its store until someone does that.

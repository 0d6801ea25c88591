# A mount that no table lists was missed at a store's first use

- **Found by** an independent model tester of the disk fixes. It is the remainder of [the fix for first uses](respelled-store-url-has-no-marker.md).
- **Symptom.** An archive without a marker record starts before a mount that neither `/etc/fstab` nor a systemd unit lists. It fills the directory below the mount point, and counts that as a copy.
- **Test.** `TestEmptyMountPointIsNoCopyUntilItIsInitialized`.
- **Why the archive cannot detect it.** That test's set-up is also the one of every test with a new directory store: the same configuration, tables and empty directory. The difference is a mount that has not happened yet.
- **Fix.** A new input: `cairn archive init-store` labels a new directory once, while it is mounted, and an archive refuses a directory without that label.
  A directory that has objects of the network needs none, so the stores of every release and restored backups open unchanged. This replaces the check of the mount tables.
  The command takes one URL and no configuration file, because initializing every listed store would also label the mount point of one that is down.

## Failed attempt: refuse a first use on the file system of the data directory

It was built as a comparison of device numbers before the first marker is written. The test above then passed as fixed. It was dropped for two reasons.

- **It stops correct set-ups.** Two of the three scripts with directory stores that were run failed in their set-up: no segment was uploaded, and the validators never pruned (measured).
  Every test network has that layout, and so have the commands in `docs/performance.md`. A store that an earlier release has used has no marker yet, so an upgrade would stop its uploads.
- **It misses the usual case.** With the data directory on a disk of its own, the empty mount point is on the root file system, which is another device.
  Refusing the root file system too would reject a store on the system disk, which the manual allows as "another disk".

Exempting a store that already has objects, or a network on one machine, would not remove the second reason.

**No rule without a new input is sound.** Take one machine whose store is meant to be an empty directory on its system disk, and one that will later mount a volume there.
Until that mount, the archive sees the same configuration, tables, devices and files on both. It must use the first, so it uses the second.

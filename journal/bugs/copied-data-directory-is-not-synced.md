# Open: a node runs on a copied data directory without making it durable

- **Found by** an independent model tester who checked a record of clients' requests under power losses.
- **Symptom.** A data directory was put back with `cp -a`, the node started, and the machine lost power within about 30 s. The inherited files were empty, and the node
  exited with "incompatible data directory". It was an archive, so the validators waited for it after a mass wipe. No wrong answer was seen.
- **Cause.** A start accepts existing files and does not sync them.
- **Not fixed; nothing was built.** To try: one `syncfs` of the data directory at the start.
- **Test.** None. The reproduction needs root and loop devices.

# `deploy generate` gave validators the data of removed members

**Found by** an independent model tester of the operator's tools.

**Symptom.** After four of eight members were removed, the others opened the removed members' directories. Six credited payments vanished, and every check passed.

**Cause.** Directories are named by member index, and nothing bound a log to the key whose votes it holds.

**Fix.** The label of a validator's log records its key at the first start, and a node with another key exits and names both. That also covers directories that are mixed up by hand.
A log that no node of this release has opened has no key yet.

**Rejected, not built.** Naming directories by key would give every existing deployment empty ones, and a removal also changes the hosts.

**Test.** `TestLogOfAnotherValidatorIsRefused`.

**Cost.** A validator can no longer start on a copy of another's logs, or keep its logs under a new key. It restores from its peers instead.

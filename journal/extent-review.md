# Review of extents

A model that did not write extents, the leaf hashing or the buffer pools read them for data loss, wrong answers, leaks and stalls.

## Defects

Each has a test that failed before its fix.

| Defect | Fix |
|---|---|
| Nothing kept 444d282 from opening a store with extents, in which it would read each locator as a damaged page. | `IDENTITY` gains a line before the first extent. |
| `DeleteAll` left extents to the scrub, which no offline command runs. `archive verify` kept all records once per period, and `snapshot import` once per attempt. | It removes them. |
| The scrub counted each copy of a page in one extent as live, and ignored entries that a crash had left without locators. Files of three times their live size stayed (measured). | It compares offsets, and uses the size of the file. |
| An extent was unlinked under the lock that every cursor and record read takes. | The lock only waits for earlier readers. |
| `Import` passed its caller's pages to `vfs.File.Write`, which may modify them. Only Pebble's memory file system does, in race builds, so `TestExtentsRecoverFromFailureOfEachCall` failed there. | It writes a copy, for about 0.1 CPU-seconds per 2 GB (estimated). |
| Each read of an extent opens it. Without a free file descriptor, the scrub of snapshots refused every chain with records. | That pass ends with the error. |

## Where the version goes

The options were compared by reasoning.

| Option | Result |
|---|---|
| Format 3 in the store's `LABEL` | 444d282 reads no label. |
| A later Pebble format | 444d282 takes that for corruption and deletes the store. |
| Change `IDENTITY` at the first start | A node that was upgraded too early could not go back. |
| Change `IDENTITY` before the first extent (chosen) | 444d282 compares the whole file. It costs two fsyncs in each process that imports records. |

## Checks that found nothing

Every test in `statesync` used the memory engine, which has no extents. These ran on Pebble:

| Check | Result (measured) |
|---|---|
| A power loss before each fsync of a restore, keeping none, half or all of the unsynced data | 58 disks, each of which finished with the exact state |
| A lying, slow, silent or vanishing source of records, and then the joiner as the only source | Exact state |
| Processes under load with altered, truncated and missing extents | Repaired, with clean audits |
| Six restore scenarios, in a temporary build that pools payloads of every size and overwrites each released buffer | Passed |

The new `statesync` tests fail in a build that omits the fsync of an extent and the hashes of a response's first three leaves.

## Changed tests

| Test | Verdict |
|---|---|
| `TestDropPartitionReleasesItsSpaceAndKeepsTheOthers` | As strict: it adds the extents to the same sum, with the same bound. |
| `TestSummaryMustBeExactlyThatOfItsManifestEntry` | As strict: only a receiver changed. |
| `TestInvalidAccountsAreRefused` | Stricter: two more cases. |
| `FuzzReadAccounts` | As strict for format 1. It exempts a format 2 file without any past, which decodes to the same accounts as format 1. |
| The two tests of the serving pace | [Weaker, and since completed](test-changes-version-2.md#the-serving-pace) |

## Left open

- One damaged page of an extent sets the whole store aside, although a repair of one chain could replace it.
- After a restore onto an old disk, replaced extents stay until the next scrub reaches them.
- Without a free file descriptor, execution that reads a record from an extent refuses that chain until it is fetched again.
- The scrub of snapshots logs a wrong manifest page with a valid checksum, but does not repair it.

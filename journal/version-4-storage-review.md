# An independent review of version 4's storage and rejoin

The review read the manifest, the pieces, the savepoints, `engine/v4` with `durable` and `rejoin`, and three changes to code that
released versions run. It asked of each step what a crash, a failed read or a faulty source leaves. Each defect has a test that failed first.

## Defects

| Defect | How it showed (measured in the test) | Rule now |
|---|---|---|
| A restore lost a chain that no savepoint had ever had. | The first save of a new chain failed on all four validators, and each then restored from the others. No node ever ran the chain again, although every log had its only block. A restore stores the leaf of a chain that no peer serves, and the repair took that entry for damage. | If the stored snapshot is unreadable, the replay starts from a chain without blocks. The parent links and the certified leaf decide whether that was right. |
| A second restore forgot where that replay starts. | With the first fix alone, the same test failed once each node restored twice. | A restore keeps the `ReplayFrom` of an unsaved chain, whatever its stored snapshot. |
| A fetch listed the replaced record pages as garbage at once. | After a fetch and a restart, garbage collection deleted a page of the node's only savepoint. In a node, it takes records that return to an earlier value, because a save writes only the difference from its stored version. The chain would be refused and fetched again. | The fetch returns those pages. The chain's next save makes them garbage, except those that it needs. |
| A chain with unreadable records could be listed as unsaved with an outdated leaf. | After a checkpoint with such records and an omitted one in the same interval, the piece did not match the manifest. A start would restore the whole partition, and the node would serve an invalid piece. | An omission also updates the leaf of the pending records. |

A wrong first idea for the first defect was to store an empty snapshot for the chain. The format has no encoding of a chain without a kind.
The third fix has a cost: a crash between a fetch and the next save leaves those pages on the disk until the next restore or fetch of that chain.

## Found sound, by reading

| Subject | Why |
|---|---|
| 16-lane SHA-256 | Each load is masked by the remaining length, clamped to [-1, 64], so a finished or empty lane reads nothing. Every instruction is in AVX-512 F or BW, or in AVX. `cpuid` reports those only if the kernel saves their registers. The frame needs 847 of its 848 bytes. Without the SHA extensions, the remainder goes to `crypto/sha256`. |
| Uvarints | `ReadUvarint` still rejects a final zero byte, and the decoder a tenth byte above 1. Its other caller, `MeasureEntry`, precedes a strict decoding of the same bytes. |
| The refactored pivot search | The refusal conditions are the same expressions, and `pivot`, `transfer` and `download` are set together and never reset. |
| Manifest proofs | The verifier walks down from the certified hash and count, and takes each child's range and count from a parent that has matched. So the prover chooses no path, and a proof can neither omit a leaf nor add one. |
| Pieces | A leaf is recomputed from every decoded field, and nothing is allocated from a record's count before its leaf has matched. The largest entry, about 290 KB, fits a response. |
| Crash order | A file without its commit record is ignored. If that height is committed later, the newer file supersedes it. Pruning stays at or below the synced savepoint. |
| Merges over damage | Lost ranges pass into the result, and each piece that overlaps one is verified before use. |
| Sources of only leaves | One such source costs one request for a piece. Two can force its chains to be fetched singly, which costs time and refuses none. |

Two random tests on four replicas in virtual time found nothing more after the fixes. They are not in the repository.

| Runs | Each run (measured) |
|---|---|
| 120 | 40 steps of record writes and, on one node, damaged pages, tables and savepoint files, failed saves, scrubs and restarts |
| 60 | 30 steps of record writes, payments, failed saves on one node or all, restores and restarts |

## Left as it is

- A lost range stays in every later table, even after its chains are saved again. Each read of single chains there verifies a whole piece until the next restore.
- If the latest savepoint's own file is damaged, a restore keeps no local copy of a chain that no peer serves, although an older savepoint may have one.
  The same holds if the read of that copy fails for a passing reason.
- A passing error in `Prune`, such as a lack of file descriptors, fails every later save until a restart.

## Not reached

- No test ran on a processor without AVX-512, or cut the power of a real disk. The random tests keep unsynced writes at a restart.
- The executor, the streams and the inbox's pages were outside this review. The swarm's shares, the flow control and the snapshot file were only read.
- No test used a source that combines faults, or a savepoint's header near the limit of a message (256 partitions with full congestion lists).

## A review of the fixes

A model that had written none of them read the fixes above, the repair that requests a checkpoint, the links of a receipt, `moveList` and `readClocks`.
It found no fault in the storage fixes. Each mutation and figure below was run (measured).

| Subject | Result |
|---|---|
| Links of a receipt | **Defect, fixed.** They ignored a relayed credit's final recipient. So a forward to another chain, from another history with the same operation ID, showed the leg as credited. The test failed first. |
| A repair on an archive | Sound: the leader follows an archive's request for a checkpoint. The new test fails without that request. |
| A repair beside a gap in the streams | By reading: the chain runs, but can stay unsaved until the gap is filled, because the node neither requests a checkpoint nor fetches one. |
| `TestRepairFetchesANewerCheckpointAndLeavesNoReplacedPage` | It compares the same pages, but its own helper now does the save. `TestVersion4FetchesAChainWithDamagedRecords` covers the saver: it fails if that ignores `surplusPages` in `SaveChain` or in `startWrite`. |
| `TestOutcomesTraceARelayedPaymentWithinOnePartition` | **It had become weaker**, and passed with a wrong recipient in a forward's outcome. That assertion is back. |
| The delivery backlog with a limit of 6 on version 4 | The assertions are the same, and the drain is as fast. After the load, version 3 drains 300 messages in 2.3 s, and version 4 drains 216 in 1.5 s. With a limit of 1, it drains 1,333 in 53 s and does not stall. |

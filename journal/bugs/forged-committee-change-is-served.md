# A node kept serving the history of a forged committee change

- **Found by** the model that wrote [the fix for misled nodes](misled-node-keeps-forged-batches.md), by reading. A package test then showed it.
- **Symptom.** A node that had accepted a change which retired governance keys forged went on serving after it reached the real committee, whose certificates it rejects.
- **Cause.** A node asked only for the changes after its latest epoch, so it never saw that its peers had another one.
- **Fix.** While its nodes file lists at most f members of its latest committee, a node compares its peers' changes with its own. If they differ, and the file lists a quorum of the
  other committee, it answers no reads, counts as no copy, and names the remedy.
- **Test.** `TestNodeWithAForgedCommitteeStopsServingOnceItReachesTheConfiguredOne`.
- **Cost** (estimated). Nothing with a current nodes file. Otherwise every change is verified again each 2 s, and retired validators that the file still lists, with retired governance keys, can stop the node's reads.
- **Second fix.** The node noticed nothing while its file listed the forged committee too, or if the forger padded that with real members. It now also stops once more than a third
  of its listed validators have proved other changes. It asks each for the latest change alone, until two thirds agree, and verifies the whole sequence only of the others.
  So a correct node stops only if the forger has over a third of its file, which must then list retired validators. That costs reads, and no answer is wrong.
  Tests: `TestNodeWithAForgedCommitteeStopsServingAlthoughItsNodesFileListsThatToo`, `TestForgedCommitteeOfAThirdOfTheConfiguredValidatorsStopsNoOtherNode`.
  The check asks one validator each 2 s, so with 40 it takes an estimated minute.
- **Rejected without building.** Stopping on any valid other sequence: one faulty member with retired keys would stop every node.
- **Left.** The node does not return by itself.
- **Why no rule can fix that.** The two sequences of changes are signed by the same keys, and the forger chooses the length and the timestamps of its own. Swapping them turns the inputs
  of a misled node into those of a correct node with the same file. A rule that makes the first drop its history makes the second drop the real one, and every node has the same file.

# A node that retired keys had misled kept their batches

- **Found by** an independent model tester of the known issues.
- **How it showed.** A quorum of retired validators ran from old data. A wiped validator that reached only them served a forged balance. It restored the real state later,
  but `GetBlock` still returned the forged transfer. An archive that had followed them stopped with `conflicting certificates`, or waited for ever.
- **Cause.** Nothing ever compared a log that ends in a retired epoch with the current committee's history. A restore kept the batches below
  its gap, the machine ignored certificates below its tip, and an archive never discarded a batch.
- **Fix.** A certificate of a later epoch refutes a tip that it cannot descend from. The replica stops serving, follows parent hashes down to the last shared
  batch, and the node restarts its services to set the rest aside, as after a resume statement. A batch that does not extend a retired tip starts the same comparison.
  The fence also compares epochs: a node whose progress record, which outlasts a wipe, is of a later epoch than its peers' highest batch serves nothing.
- **Test.** `TestWipedNodeRefusesACommitteeBeforeItsRecordedEpoch` and `TestMisledNodeReturnsToTheHistoryOfTheCurrentCommittee`.
- **Cost** (estimated). The batches from the fork to the tip are downloaded twice, with 32 bytes of memory each. An honest node pays that
  only if a peer sends it a forged batch, which used to stop it. Every partition of the node restarts once.
- **Rejected.** Linking every retired batch before it is executed would double the download of every new archive. Setting aside the whole log
  would give up real batches that may be a last copy. Storing the committee changes beside the key would spread one that a recovery has given up.
- **Left.**
  - A new node with only genesis and only retired peers has the same inputs as one in a network without a change, so no rule can protect it.
  - An archive with a history store needed [another fix](misled-archive-with-store-does-not-roll-back.md).
  - A short, backdated fork stays below the gap of a restore, and is [withheld](backdated-fork-survives-below-a-gap.md).
  - Forged committee changes, which also need retired governance keys, leave [two committees](forged-committee-change-is-served.md) between which only an operator can choose.

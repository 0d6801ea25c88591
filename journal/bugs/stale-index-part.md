# Index parts of a discarded history falsified statements

**Found by** an independent model tester of backup and restore. After a store had missed a recovery, `statement --all` exited 0 with 943 false rows, and without 758 of 2,186 true ones.

**Cause.** A part's signature showed who wrote it, but nothing compared it with the archive's history.

**Fix.** The index ignores a file that [a resume statement discards](returning-store-halts-network.md). Before the first use of any stored part, it also compares the
signed timestamp of the part's last batch with its own batch. A header hash in the footer would prove no more, because a resumed history is later than every
batch that it replaces, and it would have made every archive rebuild its index.

**Test.** `TestPartOfAnotherHistoryIsNotRead`, with and without a statement.

**Cost** (estimated). The first use of a part after a start reads one header, which is a segment of up to 8 MiB if the log no longer has it. The read fails while no store has that segment.

# `snapshot export` refused a savepoint that was two epochs old

- **Found by** the model that fixed [the same refusal in restores](restore-after-committee-changes-needs-quorum.md), by reading.
- **How it showed.** After two committee changes within one savepoint interval, or with a trust root after the savepoint, the export failed.
- **Cause.** A file authenticated each savepoint by its own votes, which prove nothing for a retired committee.
- **Fix.** Such a file also carries the headers from the savepoint to the last logged batch, whose votes must be current.
- **Test.** `TestSnapshotLinksASavepointOfARetiredCommittee`.
- **Cost** (estimated). About 300 bytes per batch after the savepoint, only in such a file. Earlier releases cannot read it. Other files are unchanged.

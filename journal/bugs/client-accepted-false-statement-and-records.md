# The verifying client accepted one node's false statement, record, listing and outbox

**Found by** an independent model tester of the known issues.

**Symptom.** With one faulty node, commands exited 0 with a credit of 702.50 for 2.50, a false record, and empty listings.

**Cause.** These answers have no proof, and the client returned the first one.

**Fix.** Nodes attest records, listings and outboxes, and the client needs the same content from f+1 members. A busy chain differs between
their positions, so the client then asks all of them for a future batch. For a statement it compares the hashes of each 1,000 rows
from two archives, an archive and a member, or f+1 members. It reads a longer statement once more, and checks each page before passing it on.

**Tests.** `TestOneNodeCannotFalsifyRecordsOrListings`, `TestOneArchiveCannotFalsifyAStatement`.

**Cost** (estimated). f+1 calls per page, and two or three reads per statement.

**Not fixed.** An archive that is the only reachable node with a period is trusted. A first version refused the statement while
another archive was down; that broke the failover between archives, which `TestArchiveWithoutAStoreContinuesAfterAGapAndBackfills` requires.
Streams are not signed, so a statement's sources count by address.
`GetChannels` and the fallback of `AllowStale` still use one node.

**Considered, not built.** Deriving a statement from linked blocks. Its completeness needs the first block after the period, and the API
cannot find a block by time. Proofs for records would leave outboxes and listings, which need agreement anyway.

**Later.** A single archive's statement is now [compared with the blocks](sole-archive-is-believed.md), and [sources count only by signature](version-1-answers-count-unsigned.md).

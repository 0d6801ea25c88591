# A refused `drop` or `snapshot import` deleted the disk reserve

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** Another writer took the space, and the next start failed with ENOSPC.
- **Cause.** Both commands opened the directory for writing, which releases the reserve, before their checks.
- **Fix.** They check on the read-only directory first, and allocate the reserve again after a write.
- **Test.** `TestRefusedCommandKeepsTheReserve`.
- **Cost** (estimated). The store is opened twice. Like `prune`, `drop` now needs a store that opens without a repair.

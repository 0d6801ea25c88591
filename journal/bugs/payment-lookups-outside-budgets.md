# Payment lookups were outside the client's budgets

**Found by** the models that fixed the budgets of other reads, by reading.

**Symptom.** `GetPayment` held up to eight decoded blocks, and with `disclose_blocks` all of them, under a fixed charge of 512 KiB. It and `FindBlock` could scan history on every core.

**Cause.** The lookup's searches skipped the charge that `FindBlock` makes. Searches took no read slot, so that a long one would not delay the client's other reads.

**Fix.** Each block is charged when it has been read, or as it arrives from another node, and discounted once the lookup has dropped it. A search that reads the log or the index
takes a read slot, and renews it after each batch or file. Blocks in memory need none. The node's own searches, for credit queries and for the check of a retry, stay exempt:
a payer could otherwise fill its budget to make that check fail.

**Test.** `TestPaymentLookupIsChargedAndNeedsAReadSlot`. The forwarded path reuses the tested charge of `FindBlock`, and has no test of its own.

**Cost** (estimated). One client's searches of old payments use a quarter of a validator's threads, and a lookup can fail with `OVERLOADED`.

# Late retries stayed unknown although history had the answer

**Found by** independent model testers of the clients and of the ledger.

| Retry of | Cause | Fix |
|---|---|---|
| An expired payment | The lookup discarded every error, also an expiry that f+1 members had attested. | It returns that expiry, from protocol version 3 on. Released nodes attest [one archive's claim](one-archive-forged-an-expiry.md), which must not permit a second payment. |
| A payment, with a token for one chain | The lookup asked for whole blocks, which include the recipient's. | After a denial it uses one-leg receipts, and the payer's own block for the other fields. |
| A large payroll, after `outcome_retention` | The lookup of all legs costs a node one search per recipient, and had 5 s. | Above 100 legs it looks up one leg, and takes the others from that credit's batch. |
| A large payroll whose batches are pruned | Each credit query made a node run that lookup. | The client asks f+1 validators first, then history by leg, and only then queries the credits. |

An expiry at first stayed unknown before version 3, because the client could not tell which release had attested it. It now repeats the lookup with `attest_proven_expiry`. Only an upgraded
node includes that field in what it signs, so f+1 of those suffice (`TestLateRetryInVersion2BelievesOnlyNodesThatProveExpiries`). It costs a second lookup.

Before protocol version 3, history comes before the validators, because only the block rules out a conflicting transfer.

**Tests.** `TestLateRetryReportsTheExpiryThatHistoryProves`, `TestLateRetryIsAnsweredOneLegAtATime`.

**Cost** (estimated). With a token for one chain, one lookup per leg. Credits that validators confirm name no block.

**Unchanged.** `payroll` and `chain subscribe` need to read the other chains, as the page on access says. A node's lookup of all legs is as slow as before.

**Failed attempts.** None.

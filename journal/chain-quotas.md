# Chain quotas

## Problem

From a report on the first release: an account without money wrote 394 MB of records in 15 s, others created 240,000 placeholder
chains, and declined 10,000-leg transfers logged 20 MB/s. The options below were reasoned about, not built. The defaults are estimates.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where | Admission only: each node would grant the whole quota again | Certified state, encoded only if it is not zero, so other chains keep their state hash |
| Declined transfers | Declining them as over quota, which logs the same bytes | They do not execute. Admission and the mempool sweep apply the same rule, or voters would suspect the leader of censorship. Overwriting one record has the same cost, so it shares the counter. |
| Placeholders | Charging every new recipient, which changes every payer's state hash and blocks a first payroll | Charging the first refund from each chain, with the excess carried into later hours |
| The burst before those refunds arrive | A certified rule on the outbox size, which replay by chain does not reproduce because it applies acks first | Leaders and admission defer transfers with several legs to new recipients while 10,000 messages are pending. In the test, one such payroll executes instead of all four (measured). |
| Subscribers | A list of refused chains, which is unbounded | A list of at most 64 approved chains. Relays require it by default, because their events copy other people's payments. |

Transfers that move money are not metered. Operations of at most 2 KiB are [from protocol version 3](bugs/small-operations-are-not-metered.md).

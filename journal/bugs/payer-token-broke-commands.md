# With a payer's token, `payroll` failed and `delivery explain` reported an outage

**Found by** an independent model tester of the clients.

| Command | Cause | Fix |
|---|---|---|
| `payroll` | It checks each recipient's kind, which needed the permission to read that chain. | `submit` covers a query for a kind. The node removes the rest of the answer. |
| `delivery explain` | Each refused status counted as an unreachable node. | It fails and names the permission. |

**Tests.** `TestPayerCommandsWithATokenForOneChain`, `TestPayerLearnsOnlyTheKindOfAnotherChain`.

**Cost.** A payer can list which chains are open without submitting transfers. `payroll` still needs the wider token with released nodes, and `chain subscribe` with all.

**Rejected.** Skipping the check after a denial: a node's own check is advisory, so part of a payroll could be refunded.

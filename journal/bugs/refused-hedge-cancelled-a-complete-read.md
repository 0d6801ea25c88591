# The refusal of a hedged response cancelled a read that had succeeded

- **Found by** a model that fixed the budgets of forwarded reads, by reading.
- **Symptom.** A node that had received a large block from one peer, and was still checking it, answered `OVERLOADED` if a second peer's copy did not fit its budget.
- **Cause.** Any refusal cancelled every attempt of the call.
- **Fix.** Once a unary call has been charged for a complete response, a refusal fails only its own attempt.
- **Test.** `TestRefusalOfAHedgedResponseDoesNotCancelACompleteOne`.
- **Cost** (estimated). If that response then proves invalid, the node can try further peers although its budget is exhausted. **Failed attempts.** None.

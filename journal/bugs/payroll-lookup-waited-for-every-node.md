# A payroll could not be looked up while one node was down

An independent model tester of the clients found this. With one validator paused, `cairn receipt` timed out for a payment with two legs. With one
archive down, it could fail too.

**Cause.** `GetPayment` first asks for a one-leg receipt, and falls back after `INVALID_REQUEST`. The client took that answer for one node's failure,
so it waited for every node, and could report another node's error instead.

**Fix.** The rejection is an answer. It ends the lookup once f+1 members attest it, or when no node has a better one.

**Test.** `TestRejectedLookupDoesNotWaitForAPausedNode`.

**Cost.** None.

# Three answers that could make a backend pay twice

An evaluation of 0e0bb7a with a Python backend found them. `test/clientapi/double_payment_test.go` failed on that commit for the first two.

## An omitted field meant chain 0

`GetPayment {"id": ...}` answered `EXPIRED` with a final effect for a credited payment, because proto3 reads an omitted `sender` as chain 0.
23 request fields select a chain or a partition. Clients and nodes of 0e0bb7a omit each of them in the binary encoding whenever it is 0.

| Option | Why not, or why |
|---|---|
| Declare all 23 `optional`, and refuse their absence | Every released gRPC client and forwarding node would lose partition 0, an eighth of all chains by default, so no rolling upgrade would work. It also adds two allocations to each credit query. |
| Reserve chain 0 | Stored networks have it, and test networks start with it. |
| Refuse the omission in JSON only | It is visible there whatever the declaration says. But a gRPC caller that forgets `sender` still gets the final answer. |
| **Chosen:** that, and `optional` for the two fields whose omission can give a final error | A binary request without them is still answered for chain 0, so released clients find its payments. Only the expiry becomes `INVALID_REQUEST`. |

The cost: a JSON client that is generated from the definitions and omits zeros needs the option that writes them. A request is parsed a second
time only if one of those fields is 0. A binary `Operation` without `chain` can still expire finally, which is true of the operation
that its signature covers.

## `REFUNDED` could be partial

A transfer of 970 to an unopened merchant and 30 to a fee account was `REFUNDED`, and the manual said to pay again. It is now
`PARTIALLY_REFUNDED`. One function derives the status for submissions and receipts. During a rolling upgrade, members differ about the combined status but not about the
legs, so the Go client derives it from the legs before it counts f+1 answers.

## `repeated` did not identify the first caller

Of 10,000 operations that were each submitted to two nodes at once, none of the 20,000 results had it (measured in that evaluation).

Making it true needs one arbiter. The leader could tell the node whose copy it proposed, but that message is not certified: after a change of leader, or a lost
response, no caller would be the first, and a worker that waits for that would never act. No flag in a response can give exactly-once
actions, so the field is removed. Its number remains as `retry_hint`, because clients of 0e0bb7a use it to choose how they verify a result and query its credits.

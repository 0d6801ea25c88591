# With a payer's token, one paused validator stalled each lookup of a payroll

**Found by** an independent model tester of the fixes. `cairn receipt` of a transfer with two legs took 15 to 16 s with the scope `read:1`, and 0 to 1.3 s with `read-all`.

**Cause.** The client proves single legs once whole blocks are denied. `nodepool.CallKeys` reported a failure only after every candidate had ended.
An [earlier fix](one-old-scope-ended-a-read.md) covered only `Call`. Each read that needs several members had the same wait, such as that of a chain's owner in `cairn pay`.

**Fix.** `CallKeys` ends with the denial once more than a third of the validators and archives, and at least two, have denied the permission.

**Test.** `TestDeniedKeyCallDoesNotWaitForAPausedNode`. The tester's case takes 0.3 to 1.0 s (measured).

**Cost** (by reading). While a wider scope has reached fewer than two thirds of the nodes, such a read can be denied. It used to try every node.
A [later fix](two-old-scopes-denied-reads.md) gives the other nodes 1 s to answer.

# One call took all forwarding slots

An independent model tester of the API submitted 2,100 payments with `WAIT_CREDITED` while delivery was paused. The node then refused to forward any other client's payment.

**Cause.** Each operation's wait was one forwarded call, and one counter covered all clients, submissions and waits.

**Fix.** Submissions and waits have a budget each, which is divided among clients. Waits take at most half as many calls as a host with equal memory admits.
Combining the waits of a request was rejected: one blocked channel would delay the other results of a stream.

**Test.** `TestForwardedCreditWaitsLeaveRoomForOtherCalls`.

**Cost** (computed). One client can have 1,536 forwarded submission calls instead of 2,048. It can have 3,072 forwarded waits with 2 GiB or more, and 384 with 256 MiB.

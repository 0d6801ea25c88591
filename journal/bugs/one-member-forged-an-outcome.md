# One member's false outcome of a forwarded submission was passed on

An independent model tester of the clients found this. A faulty member answered a forwarded `Submit` with `REFUNDED` for a credited payment, and
with `CREDITED` for one that it had dropped. The honest forwarder passed on both.

**Cause.** Only refusals and declines were confirmed. A first fix added refunds, and the tester's script passed, but only because the
forwarder then avoided that member for ten seconds. A package test still showed the forged success.

**Fix.** Every status from another validator needs f+1 members, as a [denial](one-member-forged-an-expiry.md) does. The credit of a
confirmed payment can still rest on one member, and is then marked `indirect`.

**Test.** `TestOneMemberCannotForgeAnOutcome`.

**Cost** (estimated). Each group of submissions that is forwarded to another validator takes f more calls and one more round trip.
Forwarding within a validator, and the Go client's own routing, are unchanged.
That remainder was [fixed afterwards](one-member-forged-a-credit.md).

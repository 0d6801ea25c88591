# One member's empty answer denied a credited payment

An independent model tester found this while following leads. A wiped node asked others for a payment's block. One member answered that there
was none, and the node said that the payment "has not been sent".

**Cause.** `forwardBlockSearch` took the first answer that was not an expiry. It also accepted any certified block, even one without the operation.

**Fix.** An empty answer is a [denial](one-member-forged-an-expiry.md). A block or an entry must be certified and match the request.
The public `FindBlock` takes the same path.

**Test.** `TestOneMemberCannotDenyABlock`.

**Cost** (estimated). "Not found yet" from other validators takes at least f+1 calls.
